package granary.testbed.sim.check;

import granary.protocol.chain.BlockHeader;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerkleTree;
import granary.protocol.register.LeafRange;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RegisterLeaf;
import granary.protocol.register.RegisterRecord;
import granary.protocol.state.BlockRecord;
import granary.protocol.state.Entry;
import granary.protocol.state.StateSummary;
import granary.testbed.model.ModelState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** The model's state after each block, laid out and hashed from scratch as {@code docs/formats.md} says. */
final class StateRoots {
    private static final Comparator<RecordKey> BY_BYTES =
            Comparator.comparing(RecordKey::encode, Arrays::compareUnsigned);

    private final ModelState records;
    private final List<StateSummary> states = new ArrayList<>();
    private final List<Layout> layouts = new ArrayList<>();

    /** The roots of history's whole subtrees, largest first. */
    private final List<Hash> peaks = new ArrayList<>();

    /** The key in each slot, and the key that follows each. */
    private record Layout(List<RecordKey> slots, Map<RecordKey, RecordKey> next) {
        static Layout of(List<RecordKey> slots) {
            List<RecordKey> sorted = slots.stream().sorted(BY_BYTES).toList();
            var next = new HashMap<RecordKey, RecordKey>();
            for (int i = 0; i < sorted.size(); i++) {
                next.put(sorted.get(i), sorted.get((i + 1) % sorted.size()));
            }
            return new Layout(slots, next);
        }
    }

    StateRoots(ModelState records) {
        this.records = records;
        layouts.add(after(Layout.of(List.of()), 0));
        states.add(new StateSummary(layouts.getLast().slots.size(), registerRoot(0), Hash.ZERO));
    }

    StateSummary at(long height) {
        return states.get(Math.toIntExact(height));
    }

    /** Those of the range that exist. */
    List<RegisterLeaf> leaves(LeafRange range, long height) {
        return leaves(range.first(), 1 << range.level(), height);
    }

    void add(BlockHeader block, int results, Hash resultsRoot) {
        long height = block.height();
        List<Hash> entries =
                records.entriesOfBlock(height).stream().map(Entry::hash).toList();
        Hash history = historyRootWith(new BlockRecord(
                height,
                block.digest(),
                block.timeMillis(),
                results,
                resultsRoot,
                entries.size(),
                new MerkleTree(entries).root()));
        boolean changed = records.changedHeight() == height;
        layouts.add(changed ? after(layouts.getLast(), height) : layouts.getLast());
        states.add(new StateSummary(
                layouts.getLast().slots.size(),
                changed ? registerRoot(height) : states.getLast().registerRoot(),
                history));
    }

    private Layout after(Layout before, long height) {
        Set<RecordKey> now =
                records.all(height).stream().map(RegisterRecord::key).collect(Collectors.toSet());
        if (now.equals(before.next.keySet())) {
            return before;
        }
        var slots = new ArrayList<>(before.slots);
        before.slots.stream().filter(key -> !now.contains(key)).sorted(BY_BYTES).forEach(removed -> {
            slots.set(slots.indexOf(removed), slots.getLast());
            slots.removeLast();
        });
        now.stream()
                .filter(key -> !before.next.containsKey(key))
                .sorted(BY_BYTES)
                .forEach(slots::add);
        return Layout.of(slots);
    }

    private List<RegisterLeaf> leaves(int first, int most, long height) {
        Layout layout = layouts.get(Math.toIntExact(height));
        return layout.slots.stream()
                .skip(first)
                .limit(most)
                .map(key -> new RegisterLeaf(
                        Objects.requireNonNull(layout.next.get(key)),
                        records.at(key, height).orElseThrow()))
                .toList();
    }

    private Hash registerRoot(long height) {
        return new MerkleTree(leaves(0, Integer.MAX_VALUE, height).stream()
                        .map(RegisterLeaf::hash)
                        .toList())
                .root();
    }

    private Hash historyRootWith(BlockRecord record) {
        Hash peak = record.leaf();
        for (long leaves = record.height(); leaves % 2 == 0; leaves /= 2) {
            peak = MerkleTree.join(peaks.removeLast(), peak);
        }
        peaks.add(peak);
        return peaks.reversed().stream()
                .reduce((right, left) -> MerkleTree.join(left, right))
                .orElseThrow();
    }
}
