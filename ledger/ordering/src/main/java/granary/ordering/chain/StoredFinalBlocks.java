package granary.ordering.chain;

import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.follow.serve.FinalBlocks;
import granary.protocol.genesis.Epoch;
import granary.protocol.port.Disk;
import granary.protocol.verify.CharteredEpoch;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The final blocks that an orderer has written to disk. A task may read them. Those that a handover has ruled out read as absent, and
 * so do all through the hidden height.
 */
record StoredFinalBlocks(Disk disk, Epoch epoch, long hiddenHeight) implements FinalBlocks {
    /** Such blocks may lie below a gap, until that has moved down to them. */
    static boolean isRuledOut(BlockHeader block, Epoch epoch) {
        if (block.votingEpoch() >= epoch.number()) {
            return false;
        }
        return block.isOpening()
                ? !block.equals(CharteredEpoch.openingOf(epoch.at(block.epoch())))
                : !epoch.isWithin(block.epoch(), block.height(), block.timeMillis());
    }

    @Override
    public @Nullable Block block(long height) {
        Block block = height <= hiddenHeight ? null : OrderingTable.FINAL_BLOCKS.get(disk, height, Block::read);
        return block == null || isRuledOut(block.header(), epoch) ? null : block;
    }

    @Override
    public @Nullable VoteCertificate finalization(long height) {
        return OrderingTable.FINALIZATIONS.get(disk, height, VoteCertificate::read);
    }

    @Override
    public OptionalLong finalizedHeightFrom(long height) {
        return OrderingTable.FINALIZATIONS.firstNumberFrom(disk, height);
    }
}
