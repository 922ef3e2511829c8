/**
 * Keeps the disk of an executor that is no archiver from growing, once the charter allows that.
 *
 * <p>Each verified archiver says how many volumes it has filed and read back. Another executor deletes a volume only while more than f
 * archivers say that they hold it. Age alone only excuses a node from <i>fetching</i> old history that it lacks.
 *
 * <p>What is pruned is a gap like the one that a snapshot leaves, so no reader takes it for an absence. An executor that becomes an
 * archiver fills that gap as it would any other, before it signs for the charter.
 */
@NullMarked
package granary.execution.prune;

import org.jspecify.annotations.NullMarked;
