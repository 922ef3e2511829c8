package granary.execution.chain;

import granary.protocol.chain.Block;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.follow.serve.FinalBlocks;
import granary.protocol.port.Disk;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The blocks of the log that were on disk at one moment. A task may read them. */
record StoredLog(Disk disk, long floor, LogGap gap, long topHeight) implements FinalBlocks {
    boolean holds(long height) {
        return height > floor && height <= topHeight && !gap.contains(height);
    }

    @Override
    public @Nullable Block block(long height) {
        return holds(height) ? LogTable.BLOCKS.get(disk, height, Block::read) : null;
    }

    @Override
    public @Nullable VoteCertificate finalization(long height) {
        return holds(height) ? LogTable.FINALIZATIONS.get(disk, height, VoteCertificate::read) : null;
    }

    @Override
    public OptionalLong finalizedHeightFrom(long height) {
        return LogTable.FINALIZATIONS.firstHeightFrom(disk, height);
    }
}
