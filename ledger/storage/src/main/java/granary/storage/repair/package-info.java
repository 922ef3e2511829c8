/**
 * Keeping the stored pieces complete and correct. The {@code RetentionTracker} follows the finalized chain to learn
 * which pieces must be kept, the {@code PieceRepairer} rebuilds missing ones from other nodes' pieces, and the
 * {@code PieceCheck} checks the stored ones for corruption.
 */
@NullMarked
package granary.storage.repair;

import org.jspecify.annotations.NullMarked;
