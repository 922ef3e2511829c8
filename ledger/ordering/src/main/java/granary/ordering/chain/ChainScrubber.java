package granary.ordering.chain;

import granary.protocol.chain.Block;
import granary.protocol.chain.ChainSegment;
import granary.protocol.crypto.Hash;
import granary.protocol.follow.serve.FinalBlocks;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.Writes;
import granary.protocol.verify.Verifier;
import java.util.Optional;

/**
 * Rereads the finalized chain slowly and verifies it as a follower would, to find corruption while peers still have
 * their copies. A block that passes the store's checksum and fails here may show a bug in this code, so the node stops
 * and keeps its data. A block that is simply absent becomes a gap, which is filled from the peers like any other.
 */
public final class ChainScrubber {
    /**
     * The pause between checking one segment of the stored chain and the next. One segment of a megabyte is checked in
     * this time, which is over twice as fast as the chain grows under load.
     */
    private static final long SLICE_MILLIS = 4000;

    /** The pause between complete passes, in batch lifetimes. */
    private static final int REST_LIFETIMES = 10;

    private final Verifier verifier;
    private final Host host;
    private final Disk disk;
    private final FinalizedChain chain;

    /** A task that outlasts its epoch may meet blocks that its verifier cannot judge. */
    private volatile boolean stopped;

    private record Checked(long height, Optional<FinalizedChain.Gap> absent) {}

    public ChainScrubber(Verifier verifier, Host host, Disk disk, FinalizedChain chain) {
        this.verifier = verifier;
        this.host = host;
        this.disk = disk;
        this.chain = chain;
    }

    /** Resumes where the last incarnation stopped, or a node that restarts often would never reach its newer blocks. */
    public void start() {
        scrubAfter(SLICE_MILLIS, OrderingTable.SCRUBBED.number(disk));
    }

    public void stop() {
        stopped = true;
    }

    private void scrubAfter(long delayMillis, long scrubbedHeight) {
        host.clock().after(delayMillis, () -> {
            FinalBlocks stored = chain.onDisk();
            long topHeight = chain.writtenHeight();
            host.workers().runInBackground(() -> checkSlice(stored, scrubbedHeight + 1, topHeight), checked -> {
                checked.absent().ifPresent(this::onAbsent);
                onChecked(Optional.of(checked.height()).filter(height -> height < topHeight));
            });
        });
    }

    /** Runs as a task. It gets no further at a gap, where the pass waits for the blocks. */
    private Checked checkSlice(FinalBlocks stored, long fromHeight, long topHeight) {
        // The gaps are read first, since the write that closes one also replaces the last block of a branch that lost.
        boolean belowGap = OrderingTable.GAPS.all(disk, FinalizedChain.Gap::read).stream()
                .anyMatch(gap -> gap.throughHeight() >= fromHeight);
        Optional<ChainSegment> slice = stored.segmentFrom(fromHeight);
        if (slice.isEmpty()) {
            return new Checked(fromHeight - 1, AbsentBlocks.from(disk, fromHeight, topHeight));
        }

        if (holds(stored, slice.get())) {
            return new Checked(slice.get().last().height(), Optional.empty());
        }
        if (belowGap || stopped) {
            return new Checked(fromHeight - 1, Optional.empty());
        }
        throw new UnreadableDataException("the blocks from height " + fromHeight + " do not verify as finalized");
    }

    private void onAbsent(FinalizedChain.Gap absent) {
        host.monitor().count("disk_losses", 1);
        chain.reopen(absent);
    }

    /** A detached slice is checked against the block above it, so the pass links every block to a finalization. */
    private boolean holds(FinalBlocks stored, ChainSegment slice) {
        if (!slice.isDetached()) {
            return verifier.ordering().segment(slice).holds();
        }
        Block above = stored.block(slice.last().height() + 1);
        Hash top = above == null ? slice.last().digest() : above.header().parent();
        return verifier.ordering().segmentEndingOn(top, slice).holds();
    }

    private void onChecked(Optional<Long> scrubbedHeight) {
        long restMillis = REST_LIFETIMES * verifier.epoch().timing().batchLifetimeMillis();
        long height = scrubbedHeight.orElse(0L);
        if (scrubbedHeight.isEmpty()) {
            host.monitor().count("scrub_passes", 1);
        }
        disk.write(
                OrderingTable.SCRUBBED.putNumber(new Writes(), height),
                () -> scrubAfter(scrubbedHeight.isEmpty() ? restMillis : SLICE_MILLIS, height));
    }
}
