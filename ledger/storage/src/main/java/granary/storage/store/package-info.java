/**
 * What a storage node keeps on disk: its pieces, and the queues of the pieces that it lacks. {@code PieceStore} has the
 * only rule by which a piece is deleted.
 */
@NullMarked
package granary.storage.store;

import org.jspecify.annotations.NullMarked;
