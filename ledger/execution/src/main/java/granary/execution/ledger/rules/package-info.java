/**
 * What each operation does, and why it may be refused. A {@code TransactionContext} runs one transaction's operations
 * by the {@code TransferRules}, {@code AccountRules}, {@code AssetRules} and {@code HoldRules}. Unless all of them pass, it
 * leaves the {@code WorkingState} of the running block as it was.
 */
@NullMarked
package granary.execution.ledger.rules;

import org.jspecify.annotations.NullMarked;
