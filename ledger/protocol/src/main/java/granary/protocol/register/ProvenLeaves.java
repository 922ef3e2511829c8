package granary.protocol.register;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerkleMultiPath;
import granary.protocol.state.StateSummary;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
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
        return placesCovering(keys).isPresent();
    }

    /** Returns the records that those keys have, in the order of the keys. */
    public List<RegisterRecord> recordsOf(List<RecordKey> keys) {
        NavigableMap<RecordKey, Integer> places = placesByKey();
        return keys.stream()
                .map(places::get)
                .filter(Objects::nonNull)
                .map(place -> leaves.get(place).leaf.record())
                .toList();
    }

    public boolean areIn(StateSummary state) {
        return path.proves(slots(), hashes(), state.records(), state.registerRoot());
    }

    /** Returns the proof that each key would have got alone. The result is empty unless the leaves answer all keys, and are in this state. */
    public Optional<List<ProvenRecords>> split(List<RecordKey> keys, StateSummary state) {
        return placesCovering(keys)
                .flatMap(places -> path.split(slots(), hashes(), state.records(), state.registerRoot())
                        .map(paths -> places.stream()
                                .map(place -> new ProvenRecords(
                                        LeafRange.of(leaves.get(place).slot),
                                        List.of(leaves.get(place).leaf),
                                        paths.get(place)))
                                .toList()));
    }

    @Override
    public void write(LayoutWriter out) {
        out.u16(leaves.size()).each(leaves).put(path);
    }

    private long[] slots() {
        return leaves.stream().mapToLong(InSlot::slot).toArray();
    }

    private List<Hash> hashes() {
        return leaves.stream().map(each -> each.leaf.hash()).toList();
    }

    private Optional<List<Integer>> placesCovering(List<RecordKey> keys) {
        NavigableMap<RecordKey, Integer> places = placesByKey();
        var covering = new ArrayList<Integer>(keys.size());
        for (RecordKey key : keys) {
            Map.Entry<RecordKey, Integer> nearest = places.floorEntry(key);
            nearest = nearest == null ? places.lastEntry() : nearest;
            if (nearest == null || !leaves.get(nearest.getValue()).leaf.covers(key)) {
                return Optional.empty();
            }
            covering.add(nearest.getValue());
        }
        return Optional.of(covering);
    }

    private NavigableMap<RecordKey, Integer> placesByKey() {
        var places = new TreeMap<RecordKey, Integer>();
        for (int place = 0; place < leaves.size(); place++) {
            places.put(leaves.get(place).leaf.record().key(), place);
        }
        return places;
    }
}
