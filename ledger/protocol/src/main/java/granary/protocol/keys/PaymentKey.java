package granary.protocol.keys;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import java.util.HexFormat;

/** The name of one payment in a member's key log. To the ledger it is any 16 bytes. */
public record PaymentKey(long high, long low) implements Encodable {
    public static final int BYTES = 16;

    public static PaymentKey read(LayoutReader in) {
        return new PaymentKey(in.i64(), in.i64());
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
