package granary.execution.ledger;

import granary.execution.ledger.history.FlatMerkleTree;
import granary.execution.ledger.history.PackedResults;
import granary.execution.ledger.history.ResultTree;
import granary.execution.ledger.rules.EntryChains;
import granary.execution.ledger.rules.EntryRun;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.port.Parallel;
import granary.protocol.state.Result;

/**
 * Hashes a block's results and entries, a stretch at a time, on other cores than the one that runs the rules. While the rules
 * make one stretch, the one before it is hashed, and the entries of the one before that go into their tree.
 */
final class BlockHasher {
    /** What some consecutive transactions have made. */
    record Stretch(Bytes results, EntryRun entries) {}

    private final LayoutWriter results;
    private final FlatMerkleTree.Builder resultTree;
    private final EntryChains chains;
    private final FlatMerkleTree.Builder entryTree;
    private int chainedEntries;

    BlockHasher(int expectedResults, int expectedEntries) {
        results = new LayoutWriter(expectedResults * Result.BYTES);
        resultTree = new FlatMerkleTree.Builder(expectedResults);
        chains = new EntryChains(expectedEntries);
        entryTree = new FlatMerkleTree.Builder(expectedEntries);
    }

    /** Takes the next stretch. The other work runs meanwhile, and must use nothing that this class holds. */
    void addBeside(Runnable otherWork, Stretch stretch, Parallel parallel) {
        byte[] chained = chains.hashes();
        parallel.all(otherWork, () -> chains.add(stretch.entries), () -> {
            results.raw(stretch.results.array());
            resultTree.addValues(stretch.results.array(), Result.BYTES);
            entryTree.addHashesUntil(chainedEntries, chained);
        });
        chainedEntries = stretch.entries.end();
    }

    EntryChains chains() {
        return chains;
    }

    ResultTree endResults(long height) {
        return new ResultTree(new PackedResults(height, Bytes.wrap(results.toArray())), resultTree.build());
    }

    FlatMerkleTree endEntries() {
        return entryTree.addHashesUntil(chainedEntries, chains.hashes()).build();
    }
}
