/**
 * What an executor keeps on disk. All of it can be recomputed or fetched from peers, so nothing that it signs waits for
 * a write.
 *
 * <p>Each block's record, results and uses of payment keys are written as it runs. A checkpoint follows every few seconds, in one write, with
 * the changes to the register and the index of the ids that ran. A crash loses only a tail of writes, so a checkpoint that
 * survives has all its blocks under it. The id window is never stored: it is rebuilt from the results, and the key window from the key logs.
 */
@NullMarked
package granary.execution.archive;

import org.jspecify.annotations.NullMarked;
