package granary.protocol.keys.log;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.crypto.MerkleFrontier;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Consecutive entries of a key log, encoded in one array, as they are hashed, stored and sent. */
public final class PackedUses implements Encodable {
    public static final PackedUses NONE = new PackedUses(Bytes.EMPTY);

    private final Bytes bytes;

    /** Where each entry starts, and then where the last one ends. */
    private final int[] starts;

    /** Throws {@link MalformedException} if the last entry is cut short. The entries are not decoded. */
    public PackedUses(Bytes bytes) {
        var found = new int[bytes.length() / KeyUse.MIN_BYTES + 1];
        var in = new LayoutReader(bytes.array());
        int count = 0;
        while (in.remaining() > 0) {
            KeyUse.skip(in);
            found[++count] = in.position();
        }
        this.bytes = bytes;
        starts = Arrays.copyOf(found, count + 1);
    }

    public static PackedUses of(List<KeyUse> uses) {
        return new PackedUses(Bytes.wrap(new LayoutWriter().each(uses).toArray()));
    }

    public static PackedUses read(LayoutReader in) {
        return new PackedUses(Bytes.wrap(in.sized()));
    }

    public Bytes bytes() {
        return bytes;
    }

    public int count() {
        return starts.length - 1;
    }

    public KeyUse get(int index) {
        int start = starts[Objects.checkIndex(index, count())];
        return KeyUse.read(new LayoutReader(bytes.array(), start, starts[index + 1] - start));
    }

    public List<KeyUse> decode() {
        return new LayoutReader(bytes.array()).each(count(), KeyUse::read);
    }

    public TimedKeys timedKeys() {
        return new TimedKeys(bytes.array(), starts);
    }

    /** Returns a copy of the bytes of the entries from {@code first} up to, but not including, {@code end}. */
    public byte[] copyOfRange(int first, int end) {
        return Arrays.copyOfRange(bytes.array(), starts[first], starts[end]);
    }

    /** Returns the frontier of a log that has had these entries appended. */
    public MerkleFrontier appendTo(MerkleFrontier before) {
        return appendTo(before, Long.SIZE, MerkleFrontier.Listener.NONE);
    }

    /** Appends likewise, and tells the listener of the subtrees of that level and above which the entries complete. */
    public MerkleFrontier appendTo(MerkleFrontier before, int lowestLevel, MerkleFrontier.Listener listener) {
        var hashes = new byte[count() * Hash.BYTES];
        HashDomain.LEAF.hashEach(bytes.array(), starts, 0, count(), hashes);
        return before.withLeaves(hashes, lowestLevel, listener);
    }

    @Override
    public void write(LayoutWriter out) {
        out.sized(bytes.array());
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof PackedUses that && bytes.equals(that.bytes);
    }

    @Override
    public int hashCode() {
        return bytes.hashCode();
    }

    @Override
    public String toString() {
        return count() + " uses of keys";
    }
}
