/**
 * The ledger as a function from blocks to results and state roots. It lives in memory and uses no clock, disk or network, so a node, an
 * audit and the simulator all run the same code. Start at {@code Ledger}, and at {@code BlockExecution}, which runs one
 * block and leaves an {@code ExecutedBlock}.
 *
 * <ul>
 *   <li>{@code rules} decides what each operation does to accounts, assets and holds.
 *   <li>{@code register} stores those records in a Merkle tree, which changes only when a block ends.
 *   <li>{@code dedup} remembers which transaction ids have been used, so that none runs twice.
 *   <li>{@code keys} remembers which payment keys have been used, and logs each use.
 *   <li>{@code history} commits to each block's results and entries, and to all the blocks so far.
 * </ul>
 */
@NullMarked
package granary.execution.ledger;

import org.jspecify.annotations.NullMarked;
