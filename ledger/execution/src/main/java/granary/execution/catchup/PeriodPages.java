package granary.execution.catchup;

import granary.execution.archive.ArchiveGap;
import granary.execution.archive.StoredBlocks;
import granary.execution.ledger.history.HistoryFrontier;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.message.ChunkQuery;
import granary.protocol.state.BlockRecord;
import granary.protocol.state.ProvenBlock;
import java.util.HashMap;
import java.util.List;

/** Makes and checks the answers to {@link ChunkQuery.Period}. Both run as tasks. */
final class PeriodPages {
    /** The blocks in one answer, unless history ends sooner. */
    private static final int BLOCKS = 128;

    private PeriodPages() {}

    /** Returns no bytes unless the blocks above the gap begin early enough. */
    static byte[] answer(StoredBlocks blocks, ArchiveGap gap, ChunkQuery.Period wanted) {
        long first = gap.heldFrom();
        if (first > 1 && blocks.record(first).timeMillis() >= wanted.fromMillis()) {
            return new byte[0];
        }
        for (long high = wanted.size(); first < high; ) {
            long middle = (first + high + 1) / 2;
            if (blocks.record(middle).timeMillis() < wanted.fromMillis()) {
                first = middle;
            } else {
                high = middle - 1;
            }
        }
        HistoryFrontier history = blocks.frontier(wanted.size());
        var subtrees = new HashMap<HistoryFrontier.Subtree, Hash>();
        var out = new LayoutWriter();
        for (BlockRecord record : blocks.records(first, first + lengthFrom(first, wanted) - 1)) {
            out.put(new ProvenBlock(
                    record, history.path(record.height(), node -> subtrees.computeIfAbsent(node, blocks::subtree))));
        }
        return out.toArray();
    }

    /** Ledger time rises with every block, so the first two show that the page starts in the right place. */
    static List<ProvenBlock> check(byte[] answer, ChunkQuery.Period wanted, HistoryFrontier history) {
        long first = ProvenBlock.read(new LayoutReader(answer)).record().height();
        MalformedException.require(first >= 1 && first <= history.size(), "there is no such block");
        List<ProvenBlock> page =
                LayoutReader.decode(answer, in -> in.each(lengthFrom(first, wanted), ProvenBlock::read));
        Hash root = history.root();
        for (int place = 0; place < page.size(); place++) {
            BlockRecord record = page.get(place).record();
            MalformedException.require(
                    record.height() == first + place
                            && page.get(place).path().proves(record.leaf(), record.height() - 1, history.size(), root),
                    "the records are not those of history");
            MalformedException.require(
                    record.height() == 1 || (record.timeMillis() < wanted.fromMillis()) == (place == 0),
                    "the records are of another period");
        }
        return page;
    }

    private static int lengthFrom(long first, ChunkQuery.Period wanted) {
        return (int) Math.min(BLOCKS, wanted.size() - first + 1);
    }
}
