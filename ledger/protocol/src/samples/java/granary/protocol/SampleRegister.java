package granary.protocol;

import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerklePath;
import granary.protocol.crypto.MerkleTree;
import granary.protocol.register.LeafRange;
import granary.protocol.register.ProvenRecords;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RecordProof;
import granary.protocol.register.RegisterLeaf;
import granary.protocol.register.RegisterRecord;
import granary.protocol.state.Seal;
import granary.protocol.state.StateSummary;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** A register that holds these records in these slots, and proves them as an executor would. */
public final class SampleRegister {
    private final List<RegisterLeaf> leaves;

    public SampleRegister(List<? extends RegisterRecord> records) {
        List<RecordKey> keys =
                records.stream().map(RegisterRecord::key).sorted().toList();
        leaves = records.stream()
                .map(record -> new RegisterLeaf(keys.get((keys.indexOf(record.key()) + 1) % keys.size()), record))
                .toList();
    }

    public List<RegisterLeaf> leaves() {
        return leaves;
    }

    public StateSummary summary(Hash historyRoot) {
        return new StateSummary(leaves.size(), root(leaves), historyRoot);
    }

    public ProvenRecords prove(LeafRange range) {
        if (range.size(leaves.size()) == 0) {
            return new ProvenRecords(range, List.of(), MerklePath.EMPTY);
        }
        List<Hash> subtrees = IntStream.range(0, range.rangesAtLevel(leaves.size()))
                .mapToObj(index -> root(leavesIn(new LeafRange(range.level(), index))))
                .toList();
        return new ProvenRecords(range, leavesIn(range), new MerkleTree(subtrees).path(range.index()));
    }

    /** The leaf with the highest key that is not above this one, or else the highest of all. */
    public ProvenRecords prove(RecordKey key) {
        var slots = new TreeMap<RecordKey, Integer>();
        leaves.forEach(leaf -> slots.put(leaf.record().key(), slots.size()));
        return prove(LeafRange.of(Optional.ofNullable(slots.floorEntry(key))
                .orElse(slots.lastEntry())
                .getValue()));
    }

    public RecordProof prove(RecordKey key, Seal seal) {
        return new RecordProof(key, prove(key), seal);
    }

    private List<RegisterLeaf> leavesIn(LeafRange range) {
        return leaves.subList(range.first(), range.first() + range.size(leaves.size()));
    }

    private static Hash root(List<RegisterLeaf> leaves) {
        return new MerkleTree(leaves.stream().map(RegisterLeaf::hash).toList()).root();
    }
}
