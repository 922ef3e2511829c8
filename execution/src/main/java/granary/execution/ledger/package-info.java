/**
 * The rules of the ledger, as a function from blocks to results and roots. It lives in memory and knows no port, so that
 * a node, an audit and the simulator all run the same code. Start at {@link granary.execution.ledger.Ledger}, and find
 * the rules themselves from {@link granary.execution.ledger.BlockRun} and {@link granary.execution.ledger.Attempt}.
 */
@NullMarked
package granary.execution.ledger;

import org.jspecify.annotations.NullMarked;
