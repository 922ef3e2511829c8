package granary.execution.archive;

import granary.execution.ledger.history.PackedResults;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Decision;
import granary.protocol.chain.Handover;
import granary.protocol.port.Disk;
import granary.protocol.rows.LostRowsException;
import granary.protocol.rows.TieredDisk;
import granary.protocol.state.BlockRecord;
import granary.protocol.verify.Verifier;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The blocks that an executor ran and signed, and that a forced recovery then gave up. Its disk may hold the only record of their
 * results, so it must run nothing over them.
 */
public final class GivenUpBlocks {
    private final StoredBlocks blocks;
    private final BlockHeader opening;

    private GivenUpBlocks(StoredBlocks blocks, BlockHeader opening) {
        this.blocks = blocks;
        this.opening = opening;
    }

    /** Reads a stopped executor's database, and its files of closed results. */
    public static Optional<GivenUpBlocks> on(Disk database, Verifier verifier) {
        return in(new StoredBlocks(new TieredDisk(database).with(ClosedResults.layout(verifier.genesis()))), verifier);
    }

    /** Looks for another block at the height of each recovery's opening block. */
    public static Optional<GivenUpBlocks> in(StoredBlocks blocks, Verifier verifier) {
        return verifier.handovers().stream()
                .filter(handover -> handover.decision() instanceof Decision.Adopted)
                .map(Handover::header)
                .filter(opening -> LostRowsException.unlessLost(() -> blocks.findRecord(opening.height()))
                        .flatMap(Function.identity())
                        .filter(own -> !own.block().equals(opening.digest()))
                        .isPresent())
                .findFirst()
                .map(opening -> new GivenUpBlocks(blocks, opening));
    }

    /** The epoch that the recovery began. */
    public long epoch() {
        return opening.epoch();
    }

    public long firstHeight() {
        return opening.height();
    }

    /** Reads the blocks' records one by one, lowest first. */
    public Stream<BlockRecord> records() {
        return LongStream.iterate(firstHeight(), height -> height + 1)
                .mapToObj(blocks::findRecord)
                .takeWhile(Optional::isPresent)
                .map(Optional::orElseThrow);
    }

    public PackedResults resultsOf(BlockRecord record) {
        return blocks.results(record);
    }
}
