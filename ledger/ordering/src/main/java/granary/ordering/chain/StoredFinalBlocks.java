package granary.ordering.chain;

import granary.protocol.chain.Block;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.follow.serve.FinalBlocks;
import granary.protocol.port.Disk;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The final blocks that an orderer has written to disk. A task may read them. */
record StoredFinalBlocks(Disk disk) implements FinalBlocks {
    @Override
    public @Nullable Block block(long height) {
        return OrderingTable.FINAL_BLOCKS.get(disk, height, Block::read);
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
