/**
 * What each operation does, and why it may be refused. A {@code TransactionContext} tries one transaction's operations
 * on copies, by the {@code TransferRules}, {@code AccountRules}, {@code AssetRules} and {@code HoldRules}. Only if all
 * of them pass does the {@code WorkingState} of the running block change.
 */
@NullMarked
package granary.execution.ledger.rules;

import org.jspecify.annotations.NullMarked;
