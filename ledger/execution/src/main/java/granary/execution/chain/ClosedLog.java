package granary.execution.chain;

import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.genesis.Genesis;
import granary.protocol.rows.ClosedChain;
import granary.protocol.rows.VolumeLayout;
import java.util.Optional;
import java.util.function.Supplier;

/** Lets the block log's confirmed volumes be filed, and takes the blocks that a file has lost as the log's gap. */
public final class ClosedLog implements ClosedChain.Owner {
    private final BlockLog log;

    ClosedLog(BlockLog log) {
        this.log = log;
    }

    public static VolumeLayout layout(Genesis genesis) {
        return ClosedChain.layout(
                genesis.network(),
                genesis.volumes(),
                LogTable.BLOCKS.key()[0],
                LogTable.FINALIZATIONS.key()[0]);
    }

    /** The height through which the log keeps no blocks. */
    public long floor() {
        return log.floor();
    }

    /** Returns whether the floor has moved there. Blocks that it uncovers are fetched again. */
    public boolean moveFloor(long height) {
        return log.moveFloor(height);
    }

    /** Returns a task that reads the block of that height, if the log has it and it is confirmed. */
    public Supplier<Optional<Block>> confirmedBlock(long height) {
        StoredLog stored = log.stored();
        return log.isConfirmed(height) ? () -> Optional.ofNullable(stored.block(height)) : Optional::empty;
    }

    public long missingBlocks() {
        return log.gap().blocks();
    }

    @Override
    public long closedHeight() {
        return log.synced().map(LogState::confirmedHeight).orElse(0L);
    }

    @Override
    public boolean holds(ClosedChain.Span heights) {
        return heights.first() > log.floor()
                && highestGap()
                        .filter(gap -> gap.first() <= heights.last() && gap.last() >= heights.first())
                        .isEmpty();
    }

    @Override
    public Optional<ClosedChain.Span> highestGap() {
        return Optional.of(log.gap())
                .filter(gap -> !gap.isClosed())
                .map(gap -> new ClosedChain.Span(gap.fromHeight(), gap.throughHeight()));
    }

    @Override
    public void reopen(long fromHeight, BlockHeader above) {
        if (log.gap().isClosed()) {
            log.reopen(fromHeight, above);
            log.sync();
        }
    }

    @Override
    public void linkDownTo(BlockHeader lowest) {
        log.linkDownTo(lowest);
        log.sync();
    }
}
