package granary.protocol.register;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.MerkleMultiPath;
import granary.protocol.state.StateSummary;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** Leaves from anywhere in the register, in rising order of slot, with one Merkle proof for them all. */
public record ProvenLeaves(List<InSlot> leaves, MerkleMultiPath path) implements Encodable {
    /** The most keys that one proof answers. */
    public static final int MAX_KEYS = 1024;

    public record InSlot(int slot, RegisterLeaf leaf) implements Encodable {
        @Override
        public void write(LayoutWriter out) {
            out.i32(slot).put(leaf);
        }
    }

    public ProvenLeaves {
        leaves = List.copyOf(leaves);
        MalformedException.require(leaves.size() <= MAX_KEYS, "a proof has too many leaves");
    }

    public static ProvenLeaves read(LayoutReader in) {
        return new ProvenLeaves(
                in.each(in.u16(), item -> new InSlot(item.i32(), RegisterLeaf.read(item))), MerkleMultiPath.read(in));
    }

    /** Whether each key is covered by one of the leaves, which then shows its record or that it has none. */
    public boolean answers(List<RecordKey> keys) {
        NavigableMap<RecordKey, RegisterLeaf> byKey = byKey();
        return keys.stream()
                .allMatch(key -> !byKey.isEmpty()
                        && Objects.requireNonNullElseGet(byKey.floorEntry(key), byKey::lastEntry)
                                .getValue()
                                .covers(key));
    }

    /** Returns the records that those keys have, in the order of the keys. */
    public List<RegisterRecord> recordsOf(List<RecordKey> keys) {
        NavigableMap<RecordKey, RegisterLeaf> byKey = byKey();
        return keys.stream()
                .map(byKey::get)
                .filter(Objects::nonNull)
                .map(RegisterLeaf::record)
                .toList();
    }

    public boolean areIn(StateSummary state) {
        return path.proves(
                leaves.stream().mapToLong(InSlot::slot).toArray(),
                leaves.stream().map(each -> each.leaf.hash()).toList(),
                state.records(),
                state.registerRoot());
    }

    @Override
    public void write(LayoutWriter out) {
        out.u16(leaves.size()).each(leaves).put(path);
    }

    private NavigableMap<RecordKey, RegisterLeaf> byKey() {
        var byKey = new TreeMap<RecordKey, RegisterLeaf>();
        leaves.forEach(each -> byKey.put(each.leaf.record().key(), each.leaf));
        return byKey;
    }
}
