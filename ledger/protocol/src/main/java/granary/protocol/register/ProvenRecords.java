package granary.protocol.register;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerklePath;
import granary.protocol.crypto.MerkleTree;
import granary.protocol.state.StateSummary;
import java.util.List;

/**
 * A Merkle range proof: the leaves of a range, and the path from their subtree to the register's root. Past the last
 * leaf, both are empty.
 */
public record ProvenRecords(LeafRange range, List<RegisterLeaf> leaves, MerklePath path) implements Encodable {
    public ProvenRecords {
        leaves = List.copyOf(leaves);
    }

    public static ProvenRecords read(LayoutReader in) {
        return new ProvenRecords(LeafRange.read(in), in.each(in.u16(), RegisterLeaf::read), MerklePath.read(in));
    }

    public List<RegisterRecord> records() {
        return leaves.stream().map(RegisterLeaf::record).toList();
    }

    /** Whether it has the form of the answer for one key: the single leaf that covers it. */
    public boolean answers(RecordKey key) {
        return range.level() == 0 && leaves.size() == 1 && leaves.getFirst().covers(key);
    }

    /** Whether these are exactly the leaves that this state has in their range. */
    public boolean areIn(StateSummary state) {
        if (leaves.size() != range.size(state.records())) {
            return false;
        }
        if (leaves.isEmpty()) {
            return path.siblings().isEmpty();
        }
        Hash subtree = new MerkleTree(leaves.stream().map(RegisterLeaf::hash).toList()).root();
        return path.proves(subtree, range.index(), range.rangesAtLevel(state.records()), state.registerRoot());
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(range).u16(leaves.size()).each(leaves).put(path);
    }
}
