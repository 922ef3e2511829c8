package granary.protocol.transaction;

import granary.protocol.codec.LayoutReader;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerkleJoinCache;
import granary.protocol.crypto.MerklePath;
import granary.protocol.crypto.Signature;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads an {@link Authorisation} in place. Every node checks each of them once, and decoding one takes a dozen objects. */
public final class EncodedAuthorisation {
    private static final int INDEX = Signature.BYTES;
    private static final int BODIES = INDEX + 1;
    private static final int PATH_LENGTH = BODIES + 1;
    private static final int PATH = PATH_LENGTH + 1;

    private final byte[] array;
    private final int start;

    private EncodedAuthorisation(byte[] array, int start) {
        this.array = array;
        this.start = start;
    }

    /** Passes over an authorisation in the reader's array, and refuses whatever {@link Authorisation#read} would. */
    static EncodedAuthorisation read(byte[] array, LayoutReader in) {
        var encoded = new EncodedAuthorisation(array, in.skip(Signature.BYTES));
        Authorisation.requirePlace(in.u8(), in.u8());
        in.skip(in.u8() * Hash.BYTES);
        return encoded;
    }

    int start() {
        return start;
    }

    Authorisation decode() {
        return Authorisation.read(new LayoutReader(array, start, PATH + u8(PATH_LENGTH) * Hash.BYTES));
    }

    public Signature signature() {
        return Signature.of(Arrays.copyOfRange(array, start, start + Signature.BYTES));
    }

    public boolean hasSignature(Signature signature) {
        return Arrays.equals(array, start, start + Signature.BYTES, signature.bytes(), 0, Signature.BYTES);
    }

    public int firstByteOfSignature() {
        return u8(0);
    }

    /** Returns the root that must have been signed for this to authorise the body, or null if the path has the wrong length. */
    public @Nullable Hash rootFrom(Hash bodyHash, MerkleJoinCache joins) {
        return MerklePath.rootFrom(
                bodyHash,
                u8(INDEX),
                u8(BODIES),
                u8(PATH_LENGTH),
                level -> Hash.at(array, start + PATH + level * Hash.BYTES),
                joins);
    }

    private int u8(int offset) {
        return Byte.toUnsignedInt(array[start + offset]);
    }
}
