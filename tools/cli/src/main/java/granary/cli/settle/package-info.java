/**
 * The commands that change the ledger. Those with one operation all go through {@code OperationSubmitter}, and
 * {@code TradeCommand} is for transactions that several parties sign.
 */
@NullMarked
package granary.cli.settle;

import org.jspecify.annotations.NullMarked;
