package granary.protocol.keys;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import java.util.HexFormat;

/** A digest of what a key was used for, by which a payer tells a retry from another payment. The ledger only keeps it. */
public record Fingerprint(long high, long low) implements Encodable {
    public static final int BYTES = 16;

    public static Fingerprint read(LayoutReader in) {
        return new Fingerprint(in.i64(), in.i64());
    }

    @Override
    public void write(LayoutWriter out) {
        out.i64(high).i64(low);
    }

    @Override
    public String toString() {
        return HexFormat.of().formatHex(encode());
    }
}
