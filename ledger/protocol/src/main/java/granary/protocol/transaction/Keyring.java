package granary.protocol.transaction;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.PublicKey;
import java.util.List;
import java.util.Set;

/** An account's multi-signature policy: any {@code threshold} of these keys can sign for it. */
public record Keyring(int threshold, List<PublicKey> keys) implements Encodable {
    public static final int MAX_KEYS = 8;

    public Keyring {
        keys = List.copyOf(keys);
        MalformedException.require(!keys.isEmpty() && keys.size() <= MAX_KEYS, "an account has 1 to 8 keys");
        MalformedException.require(keys.size() == 1 || Set.copyOf(keys).size() == keys.size(), "a key is named twice");
        MalformedException.require(
                threshold >= 1 && threshold <= keys.size(), "the threshold lies between 1 and the number of keys");
    }

    public static Keyring of(PublicKey key) {
        return new Keyring(1, List.of(key));
    }

    public static Keyring read(LayoutReader in) {
        return new Keyring(in.u8(), in.each(in.u8(), PublicKey::read));
    }

    /** Passes over what {@link #read} would take, and does not check it. */
    public static void skip(LayoutReader in) {
        in.u8();
        in.skip(in.u8() * PublicKey.BYTES);
    }

    public boolean isSatisfiedBy(List<PublicKey> signers) {
        int found = 0;
        for (PublicKey key : keys) {
            found += signers.contains(key) ? 1 : 0;
        }
        return found >= threshold;
    }

    @Override
    public void write(LayoutWriter out) {
        out.u8(threshold).u8(keys.size()).each(keys);
    }
}
