package granary.ordering.chain;

import granary.protocol.chain.Block;
import granary.protocol.chain.ChainSegment;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;
import granary.protocol.follow.serve.FinalBlocks;
import granary.protocol.port.Disk;
import granary.protocol.port.Monitor;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.verify.Verifier;
import granary.protocol.volume.BackgroundPace.Tally;
import granary.protocol.volume.DatabaseScrubber;
import granary.protocol.volume.DatabaseScrubber.Checked;
import java.util.Optional;
import java.util.function.Function;

/**
 * Rereads the finalized chain slowly and verifies it as a follower would, to find corruption while peers still have
 * their copies. A block that passes the store's checksum and fails here may show a bug in this code, so the node stops
 * and keeps its data. A block that is simply absent becomes a gap, which is filled from the peers like any other.
 */
public final class ChainCheck implements DatabaseScrubber.Check {
    /**
     * The pause between checking one segment of the stored chain and the next. One segment of a megabyte is checked in
     * this time, which is over twice as fast as the chain grows under load.
     */
    private static final long SLICE_MILLIS = 4000;

    /** The pause between complete passes, in batch lifetimes. */
    private static final int REST_LIFETIMES = 10;

    private final Verifier verifier;
    private final Monitor monitor;
    private final Disk disk;
    private final FinalizedChain chain;

    /** A task that outlasts its epoch may meet blocks that its verifier cannot judge. */
    private volatile boolean stopped;

    public ChainCheck(Verifier verifier, Monitor monitor, Disk disk, FinalizedChain chain) {
        this.verifier = verifier;
        this.monitor = monitor;
        this.disk = disk;
        this.chain = chain;
    }

    public void stop() {
        stopped = true;
    }

    @Override
    public byte[] placeKey() {
        return OrderingTable.SCRUBBED.key();
    }

    @Override
    public String metric() {
        return "scrub_passes";
    }

    @Override
    public byte[] firstPlace() {
        return placeAfter(0);
    }

    @Override
    public long pauseMillis(byte[] place, boolean followsPass) {
        return followsPass ? REST_LIFETIMES * verifier.epoch().timing().batchLifetimeMillis() : SLICE_MILLIS;
    }

    @Override
    public Function<Tally, Checked> sliceFrom(byte[] place) {
        long fromHeight =
                Math.max(chain.oldestHeight(), UnreadableDataException.decodeStored(place, LayoutReader::i64) + 1);
        FinalBlocks stored = chain.onDisk();
        long topHeight = chain.writtenHeight();
        return tally -> checkSlice(stored, fromHeight, topHeight, tally);
    }

    private static byte[] placeAfter(long height) {
        return new LayoutWriter(Long.BYTES).i64(height).toArray();
    }

    private static Checked through(long height, long topHeight) {
        return height < topHeight ? Checked.upTo(placeAfter(height)) : Checked.endOfPass();
    }

    /** Runs as a task. It gets no further at a gap, where the pass waits for the blocks. */
    private Checked checkSlice(FinalBlocks stored, long fromHeight, long topHeight, Tally tally) {
        // The gaps are read first, since the write that closes one also replaces the last block of a branch that lost.
        boolean belowGap = OrderingTable.GAPS.all(disk, FinalizedChain.Gap::read).stream()
                .anyMatch(gap -> gap.throughHeight() >= fromHeight);
        Optional<ChainSegment> slice = stored.segmentFrom(fromHeight);
        if (slice.isEmpty()) {
            Optional<FinalizedChain.Gap> absent = AbsentBlocks.from(disk, fromHeight, topHeight);
            return through(fromHeight - 1, topHeight).then(() -> absent.ifPresent(this::onAbsent));
        }
        tally.addRows(slice.get().blocks().size(), 0);
        if (holds(stored, slice.get())) {
            return through(slice.get().last().height(), topHeight);
        }
        if (belowGap || stopped) {
            return through(fromHeight - 1, topHeight);
        }
        throw new UnreadableDataException("the blocks from height " + fromHeight + " do not verify as finalized");
    }

    private void onAbsent(FinalizedChain.Gap absent) {
        // The blocks may have been pruned while the slice was read.
        if (absent.throughHeight() >= chain.oldestHeight()) {
            monitor.count("disk_losses", 1);
            chain.reopen(absent);
        }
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
}
