package granary.execution.ledger.history;

import granary.protocol.codec.LayoutReader;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerklePath;
import granary.protocol.state.PackedEntries;
import java.util.List;
import java.util.Objects;

/** The Merkle tree of one block's entries. It never changes, so tasks may share it. */
public final class EntryTree {
    private final PackedEntries entries;
    private final FlatMerkleTree tree;

    public EntryTree(PackedEntries entries) {
        this(
                entries,
                new FlatMerkleTree.Builder(entries.count())
                        .addHashesUntil(entries.count(), entries.hashes())
                        .build());
    }

    /** The tree must be that of these entries. */
    public EntryTree(PackedEntries entries, FlatMerkleTree tree) {
        this.entries = entries;
        this.tree = tree;
    }

    public PackedEntries packed() {
        return entries;
    }

    public int count() {
        return entries.count();
    }

    public Hash root() {
        return tree.root();
    }

    public MerklePath path(int index) {
        return tree.path(0, Objects.checkIndex(index, count()));
    }

    /** Returns the path to the root from the node over {@code 2^level} entries that has that index in its level. */
    public MerklePath pathFrom(int level, int index) {
        return tree.path(level, index);
    }

    /** Returns the nodes over {@code 2^level} entries each, from left to right. */
    public List<Hash> level(int level) {
        byte[] hashes = tree.copyOfLevel(level);
        return new LayoutReader(hashes).each(hashes.length / Hash.BYTES, Hash::read);
    }
}
