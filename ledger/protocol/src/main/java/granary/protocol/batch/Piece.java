package granary.protocol.batch;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.MerklePath;

/** One erasure-coded piece of a batch, with its Merkle path to the root in the batch's header. */
public record Piece(int index, Bytes data, MerklePath path) implements Encodable {
    public static Piece read(LayoutReader in) {
        return new Piece(in.u16(), Bytes.wrap(in.sized()), MerklePath.read(in));
    }

    @Override
    public void write(LayoutWriter out) {
        out.u16(index).sized(data.array()).put(path);
    }
}
