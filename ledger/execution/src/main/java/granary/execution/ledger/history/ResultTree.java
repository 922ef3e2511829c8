package granary.execution.ledger.history;

import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerklePath;
import granary.protocol.state.ProvenResult;
import granary.protocol.state.Result;
import java.util.ArrayList;
import java.util.List;

/** The Merkle tree of one block's results. It never changes, so tasks may share it. */
public final class ResultTree {
    private final PackedResults results;
    private final FlatMerkleTree tree;

    public ResultTree(PackedResults results) {
        this(
                results,
                new FlatMerkleTree.Builder(results.count())
                        .addValues(results.bytes().array(), Result.BYTES)
                        .build());
    }

    /** The tree must be that of these results. */
    public ResultTree(PackedResults results, FlatMerkleTree tree) {
        this.results = results;
        this.tree = tree;
    }

    public PackedResults packed() {
        return results;
    }

    public Hash root() {
        return tree.root();
    }

    public List<ProvenResult> proveEach(List<Integer> positions) {
        List<MerklePath> paths = tree.paths(positions);
        var proven = new ArrayList<ProvenResult>(positions.size());
        for (int position : positions) {
            proven.add(new ProvenResult(results.get(position), position, paths.get(proven.size())));
        }
        return proven;
    }

    public ProvenResult prove(int position) {
        return new ProvenResult(results.get(position), position, tree.path(0, position));
    }
}
