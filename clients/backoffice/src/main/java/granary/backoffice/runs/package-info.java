/**
 * Runs, within which each row of a file of payments is paid once, by any number of processes and with no state but the
 * member's key log. A row is known by what it says, and rows that are alike are told apart only by counting.
 *
 * <ul>
 *   <li>A run has numbered <i>versions</i>. A note opens each, and fixes its <i>items</i>: the rows that earlier versions
 *       left unpaid, sorted. An item's key follows from its version and position, so every process pays it under one key.
 *   <li>An edited file opens the next version, but only once every item of the last has been used, by a payment or by a
 *       note that withdraws it. So what earlier versions paid is final, and it must all still be in the file.
 *       An edit must name the version that it replaces, so no repeated command can undo a later edit.
 *   <li>A cancellation takes the next version's key, and then the unused items.
 *   <li>Before a run pays, it <i>marks</i> each payer and payee that it will pay. A file without a name is the run of
 *       exactly its rows, and pays only while no other run has marked those. Otherwise its user must name the run.
 * </ul>
 *
 * <p>Start from {@link granary.backoffice.runs.PaymentRuns}.
 */
@NullMarked
package granary.backoffice.runs;

import org.jspecify.annotations.NullMarked;
