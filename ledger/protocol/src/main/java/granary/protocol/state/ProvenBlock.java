package granary.protocol.state;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.MerklePath;

/** A block's record, and its Merkle path to the history root at some height that is not below its own. */
public record ProvenBlock(BlockRecord record, MerklePath path) implements Encodable {
    public static ProvenBlock read(LayoutReader in) {
        return new ProvenBlock(BlockRecord.read(in), MerklePath.read(in));
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(record).put(path);
    }
}
