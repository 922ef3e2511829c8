package granary.protocol.crypto;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Comparator;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** A SHA-256 digest. */
public record Hash(long word0, long word1, long word2, long word3) implements Encodable, Comparable<Hash> {
    public static final int BYTES = 32;
    public static final Hash ZERO = new Hash(0, 0, 0, 0);

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final Comparator<Hash> ORDER = Comparator.comparingLong(Hash::word0)
            .thenComparingLong(Hash::word1)
            .thenComparingLong(Hash::word2)
            .thenComparingLong(Hash::word3);

    public static Hash at(byte[] bytes, int offset) {
        return new Hash(
                (long) WORDS.get(bytes, offset),
                (long) WORDS.get(bytes, offset + 8),
                (long) WORDS.get(bytes, offset + 16),
                (long) WORDS.get(bytes, offset + 24));
    }

    public static Hash read(LayoutReader in) {
        return new Hash(in.i64(), in.i64(), in.i64(), in.i64());
    }

    public void copyTo(byte[] bytes, int offset) {
        WORDS.set(bytes, offset, word0);
        WORDS.set(bytes, offset + 8, word1);
        WORDS.set(bytes, offset + 16, word2);
        WORDS.set(bytes, offset + 24, word3);
    }

    @Override
    public void write(LayoutWriter out) {
        out.i64(word0).i64(word1).i64(word2).i64(word3);
    }

    /** A digest needs no mixing. The generated methods are slow until the optimising compiler has seen them. */
    @Override
    public int hashCode() {
        return Long.hashCode(word0 ^ word1 ^ word2 ^ word3);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Hash that
                && word0 == that.word0
                && word1 == that.word1
                && word2 == that.word2
                && word3 == that.word3;
    }

    @Override
    public int compareTo(Hash other) {
        return ORDER.compare(this, other);
    }

    @Override
    public String toString() {
        return HexFormat.of().formatHex(encode());
    }
}
