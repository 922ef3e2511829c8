package granary.protocol.crypto;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import java.util.Arrays;
import java.util.HexFormat;

/** The 32 bytes of an Ed25519 public key. Whether they name a usable point is for the signature rule to say. */
public record PublicKey(Bytes encoding) implements Encodable, Comparable<PublicKey> {
    public static final int BYTES = 32;

    /** Stands where a charter has no key. It is of small order, so no signature is valid under it. */
    public static final PublicKey NONE = of(new byte[BYTES]);

    public PublicKey {
        MalformedException.require(encoding.length() == BYTES, "a public key has 32 bytes");
    }

    public static PublicKey of(byte[] bytes) {
        return new PublicKey(Bytes.wrap(bytes));
    }

    public static PublicKey read(LayoutReader in) {
        return of(in.raw(BYTES));
    }

    public byte[] bytes() {
        return encoding.array();
    }

    /** Whether the key is canonically encoded and not of small order, as the signature rule demands. */
    public boolean isAcceptable() {
        return Ed25519Encoding.startsWithAcceptablePoint(bytes());
    }

    @Override
    public void write(LayoutWriter out) {
        out.raw(bytes());
    }

    /** A hash table falls back on this order when peers craft keys that share a hash code. */
    @Override
    public int compareTo(PublicKey other) {
        return Arrays.compareUnsigned(bytes(), other.bytes());
    }

    @Override
    public String toString() {
        return HexFormat.of().formatHex(bytes());
    }
}
