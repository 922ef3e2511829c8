package granary.protocol.state;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.MerklePath;

/** An entry with its index among its block's entries, and the Merkle path from there to their root. */
public record ProvenEntry(Entry entry, int index, MerklePath path) implements Encodable {
    public static ProvenEntry read(LayoutReader in) {
        return new ProvenEntry(Entry.read(in), in.i32(), MerklePath.read(in));
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(entry).i32(index).put(path);
    }
}
