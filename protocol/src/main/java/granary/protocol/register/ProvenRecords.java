package granary.protocol.register;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.Reader;
import granary.protocol.codec.Writer;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerklePath;
import granary.protocol.crypto.MerkleTree;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Every record of one subtree of the register, from left to right, and the path from there to the root. The subtree lies
 * as deep as the path is long, on the way to whichever slot was asked for. What belongs in it and is not here does not
 * exist.
 */
public record ProvenRecords(List<Filed> records, MerklePath path) implements Encodable {
    public ProvenRecords {
        records = List.copyOf(records);
    }

    public static ProvenRecords read(Reader in) {
        return new ProvenRecords(in.each(in.u16(), Filed::read), MerklePath.read(in));
    }

    public int depth() {
        return path.siblings().size();
    }

    public Optional<Filed> find(RecordKey key) {
        return records.stream().filter(record -> record.key().equals(key)).findFirst();
    }

    /** The root that this leads to, or null if the records are out of order or do not all lie on the way to the slot. */
    public @Nullable Hash rootAround(Slot asked) {
        List<Slot> slots = records.stream().map(record -> record.key().slot()).toList();
        for (int i = 0; i < slots.size(); i++) {
            if (slots.get(i).sharedDepth(asked) < depth()
                    || (i > 0 && slots.get(i - 1).compareTo(slots.get(i)) >= 0)) {
                return null;
            }
        }
        Hash node = subtree(slots, 0, slots.size(), depth());
        int depth = depth();
        for (Hash sibling : path.siblings()) {
            node = asked.goesRightAt(--depth) ? MerkleTree.join(sibling, node) : MerkleTree.join(node, sibling);
        }
        return node;
    }

    @Override
    public void write(Writer out) {
        out.u16(records.size()).each(records).put(path);
    }

    private Hash subtree(List<Slot> slots, int from, int to, int depth) {
        if (to - from <= 1) {
            return from == to ? Hash.ZERO : records.get(from).leaf();
        }
        int split = from;
        while (split < to && !slots.get(split).goesRightAt(depth)) {
            split++;
        }
        return MerkleTree.join(subtree(slots, from, split, depth + 1), subtree(slots, split, to, depth + 1));
    }
}
