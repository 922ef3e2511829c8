package granary.execution.serve;

import granary.execution.archive.Gap;
import granary.execution.archive.IdIndex;
import granary.execution.archive.StoredBlocks;
import granary.execution.ledger.ResultTree;
import granary.execution.ledger.SealedHead;
import granary.execution.ledger.Trace;
import granary.protocol.crypto.MerklePath;
import granary.protocol.message.ClientMessage;
import granary.protocol.port.Identity;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.state.Absence;
import granary.protocol.state.BlockRecord;
import granary.protocol.state.Displacement;
import granary.protocol.state.ProvenBlock;
import granary.protocol.transaction.TransactionKey;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;

/**
 * One bounded helping of the slow work for a watcher, done as a background task: searching the disk for old ids,
 * proving results that have left memory, and signing absences and displacements.
 */
record Errand(
        List<TransactionKey> unsearched,
        SortedMap<Long, List<Integer>> unproven,
        List<TransactionKey> absent,
        List<TransactionKey> displaced,
        SealedHead sealed,
        Gap gap,
        long ranHeight) {
    private static final int MAX_SEARCHES = 64;
    private static final int MAX_BLOCKS = 8;
    private static final int MAX_SIGNATURES = 256;

    record Found(TransactionKey key, Trace trace) {}

    record Done(List<Found> found, List<ClientMessage> answers) {}

    static Errand takeFrom(Watcher watcher, Vantage vantage, SealedHead sealed, Gap gap) {
        long lastOnDiskOnly = Math.min(sealed.height(), vantage.firstRecentHeight() - 1);
        return new Errand(
                Watcher.take(watcher.unsearched, MAX_SEARCHES),
                watcher.takeDue(0, lastOnDiskOnly, MAX_BLOCKS),
                Watcher.take(watcher.absent, MAX_SIGNATURES),
                Watcher.take(watcher.displaced, MAX_SEARCHES),
                sealed,
                gap,
                vantage.ledger().head().height());
    }

    boolean isEmpty() {
        return unsearched.isEmpty() && unproven.isEmpty() && absent.isEmpty() && displaced.isEmpty();
    }

    Done run(Identity identity, StoredBlocks blocks, IdIndex index) {
        var found = new ArrayList<Found>();
        unsearched.forEach(
                key -> index.trace(key, gap, ranHeight).ifPresent(trace -> found.add(new Found(key, trace))));
        var answers = new ArrayList<ClientMessage>();
        if (!unproven.isEmpty()) {
            answers.add(new ClientMessage.Outcomes(
                    sealed.seal(),
                    unproven.entrySet().stream()
                            .map(block -> prove(blocks, block.getKey(), block.getValue()))
                            .toList()));
        }
        absent.forEach(key -> answers.add(new ClientMessage.Absent(identity.signed(new Absence(key)))));
        displaced.forEach(key -> answers.add(new ClientMessage.Displaced(identity.signed(new Displacement(key)))));
        return new Done(found, answers);
    }

    private ClientMessage.BlockResults prove(StoredBlocks blocks, long height, List<Integer> positions) {
        BlockRecord record = blocks.record(height);
        var tree = new ResultTree(blocks.results(record));
        if (!tree.root().equals(record.resultsRoot())) {
            throw new UnreadableDataException("the results of height " + height + " do not match their root");
        }
        MerklePath path = sealed.head().history().path(height, blocks::subtree);
        return new ClientMessage.BlockResults(
                new ProvenBlock(record, path),
                positions.stream().map(tree::prove).toList());
    }
}
