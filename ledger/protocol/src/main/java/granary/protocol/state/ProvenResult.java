package granary.protocol.state;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.MerklePath;

/** A result with its position among its block's results, and the Merkle path from there to their root. */
public record ProvenResult(Result result, int position, MerklePath path) implements Encodable {
    public static ProvenResult read(LayoutReader in) {
        return new ProvenResult(Result.read(in), in.i32(), MerklePath.read(in));
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(result).i32(position).put(path);
    }
}
