/**
 * What a storage node keeps in its database: its pieces, and the queues of the pieces that it lacks. {@code PieceStore} has the
 * only rule by which a piece is deleted before its volume is packed.
 */
@NullMarked
package granary.storage.store;

import org.jspecify.annotations.NullMarked;
