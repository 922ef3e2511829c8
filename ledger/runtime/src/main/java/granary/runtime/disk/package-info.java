/**
 * A node's disk: RocksDB, in a folder that only one process can hold.
 *
 * <p>Three things can go wrong, and they are kept apart. A disk that <em>fails</em> (it is full, or a sync is refused)
 * has lost nothing that was confirmed, so the node stops and tries the same data again later. Data that is
 * <em>damaged</em> may have lost confirmed writes, so none of it is trusted: it is set aside, and the node starts as
 * one that has lost its disk. Data that is <em>unreadable</em> failed no checksum, so the release may be at fault: the
 * node stops, and the data waits for its operator.
 *
 * <h2>Invariants</h2>
 *
 * <ol>
 *   <li>Only the folder that was locked is changed ({@code PinnedFolder}), and a write is confirmed only while that
 *       folder is still at its path, and the log and the mark are still in it. Every second the store also looks for its
 *       folder and its files, whether or not it is written to.
 *   <li>A write is confirmed only when the log and then the {@code SyncWatermark} are synced. Whatever lies beyond the
 *       mark was promised to nobody, and may be torn in any way.
 *   <li>A store is opened to write only if it has every commit up to the mark, without a gap ({@code OpeningCheck}).
 *       The check itself writes nothing.
 * </ol>
 */
@NullMarked
package granary.runtime.disk;

import org.jspecify.annotations.NullMarked;
