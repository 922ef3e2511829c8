/**
 * Syncing under a mark, by which an orderer or an executor notices that its disk is an older copy. The mark lies outside the
 * disk, and names the last sync that a vote or an echo has relied on.
 */
@NullMarked
package granary.protocol.mark;

import org.jspecify.annotations.NullMarked;
