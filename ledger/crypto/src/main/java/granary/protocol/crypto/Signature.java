package granary.protocol.crypto;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** The 64 bytes of an Ed25519 signature. */
public record Signature(Bytes encoding) implements Encodable {
    public static final int BYTES = 64;

    public Signature {
        MalformedException.require(encoding.length() == BYTES, "a signature has 64 bytes");
    }

    public static Signature of(byte[] bytes) {
        return new Signature(Bytes.wrap(bytes));
    }

    public static Signature read(LayoutReader in) {
        return of(in.raw(BYTES));
    }

    public byte[] bytes() {
        return encoding.array();
    }

    /** A record's own methods are slow until the optimising compiler has run. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Signature that && encoding.equals(that.encoding);
    }

    @Override
    public int hashCode() {
        return encoding.hashCode();
    }

    @Override
    public void write(LayoutWriter out) {
        out.raw(bytes());
    }

    @Override
    public String toString() {
        return HexFormat.of().formatHex(bytes());
    }
}
