package granary.execution.ledger.history;

import granary.protocol.crypto.Hash;
import granary.protocol.state.ProvenResult;
import granary.protocol.state.Result;

/** The Merkle tree of one block's results. It never changes, so tasks may share it. */
public final class ResultTree {
    private final PackedResults results;
    private final FlatMerkleTree tree;

    public ResultTree(PackedResults results) {
        this.results = results;
        tree = new FlatMerkleTree(results.count());
        tree.setLeaves(0, results.bytes().array(), Result.BYTES);
        tree.rehashAll();
    }

    public PackedResults packed() {
        return results;
    }

    public Hash root() {
        return tree.root();
    }

    public ProvenResult prove(int position) {
        return new ProvenResult(results.get(position), position, tree.path(0, position));
    }
}
