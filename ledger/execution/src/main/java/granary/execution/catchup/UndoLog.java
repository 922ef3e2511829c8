package granary.execution.catchup;

import granary.execution.ledger.register.BlockUndo;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Records what the latest blocks overwrote, so that any page of the register can be rolled back to a recent height. A
 * node can thus serve a snapshot while it keeps executing. {@link PinnedHeights} serves a download that outlasts the log.
 */
final class UndoLog {
    /** The memory that is kept for winding the register back to a snapshot's height. */
    private static final long MAX_BYTES = 192L << 20;
    /** The most blocks by which the register can be wound back, unless a peer has pinned the height. */
    private static final int MAX_BLOCKS = 16_384;

    private final Deque<BlockUndo> latestFirst = new ArrayDeque<>();
    private long bytes;

    void add(BlockUndo undo) {
        latestFirst.addFirst(undo);
        bytes += undo.bytes();
        while (bytes > MAX_BYTES || latestFirst.size() > MAX_BLOCKS) {
            bytes -= latestFirst.removeLast().bytes();
        }
    }

    boolean reachesBack(long blocks) {
        return blocks >= 0 && blocks <= latestFirst.size();
    }

    /** Whether so many blocks of this size fill no more than half of a log. */
    static boolean fitsInHalf(int blocks, long bytes) {
        return blocks <= MAX_BLOCKS / 2 && bytes <= MAX_BYTES / 2;
    }

    /** Returns the undo records of the last so many blocks, latest first. */
    List<BlockUndo> last(long blocks) {
        return latestFirst.stream().limit(blocks).toList();
    }
}
