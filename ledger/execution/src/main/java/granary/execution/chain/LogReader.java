package granary.execution.chain;

import granary.execution.supply.ExecutionQueue;
import granary.protocol.chain.Block;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.follow.serve.FinalBlocks;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.Workers;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Feeds a ledger's queue from the block log, in order. The newest blocks come from memory, before they are synced. */
public final class LogReader {
    /** One task reads at most this many blocks, and about a segment's bytes. */
    private static final int MAX_READ_BLOCKS = 128;

    private record Logged(Block block, @Nullable VoteCertificate finalization) {}

    private final BlockLog log;
    private final Workers workers;
    private final ExecutionQueue queue;
    private final LongPredicate wanted;
    private final Runnable fed;
    private long nextHeight;
    private boolean reading;

    LogReader(BlockLog log, Workers workers, ExecutionQueue queue, LongPredicate wanted, Runnable fed) {
        this.log = log;
        this.workers = workers;
        this.queue = queue;
        this.wanted = wanted;
        this.fed = fed;
    }

    /** Empties the queue, and goes on from this height. */
    public void seek(long height) {
        queue.clear();
        nextHeight = height;
    }

    /** Empties the queue, and feeds it nothing until the next {@link #seek}. */
    public void stop() {
        seek(0);
    }

    /** Adds what is in memory at once. Whatever must be read from disk is added later, with a callback. */
    public void feed() {
        while (nextHeight > 0 && !queue.isFull() && wanted.test(nextHeight)) {
            Block block = log.recent().block(nextHeight);
            if (block == null) {
                read();
                return;
            }
            queue.add(block, log.recent().finalization(nextHeight++));
        }
    }

    private void read() {
        StoredLog stored = log.stored();
        long from = nextHeight;
        int restarts = log.restarts();
        if (reading || !stored.holds(from)) {
            return;
        }
        reading = true;
        workers.run(() -> readFrom(stored, from), blocks -> {
            reading = false;
            if (blocks.isEmpty() && log.isClosed(from)) {
                // The block is being repaired, and a later call will find it.
                return;
            }
            if (from == nextHeight && restarts == log.restarts()) {
                add(blocks);
            }
            fed.run();
        });
    }

    private void add(List<Logged> blocks) {
        if (blocks.isEmpty()) {
            throw new UnreadableDataException("block " + nextHeight + " is missing from the block log");
        }
        for (Logged logged : blocks) {
            if (logged.block.height() != nextHeight) {
                throw new UnreadableDataException("block " + logged.block.height() + " is filed under another height");
            }
            if (!wanted.test(nextHeight)) {
                return;
            }
            queue.add(logged.block, logged.finalization);
            nextHeight++;
        }
    }

    /** Runs as a task. */
    private static List<Logged> readFrom(StoredLog stored, long from) {
        var blocks = new ArrayList<Logged>();
        int bytes = 0;
        while (blocks.size() < MAX_READ_BLOCKS && bytes < FinalBlocks.MAX_SEGMENT_BYTES) {
            long height = from + blocks.size();
            Block block = stored.block(height);
            if (block == null) {
                break;
            }
            blocks.add(new Logged(block, stored.finalization(height)));
            bytes += block.bytes();
        }
        return blocks;
    }
}
