package granary.testbed.sim;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** A fast 64-bit hash that is the same on every JVM. It withstands accidents, and is not meant to withstand attack. */
final class TraceHash {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private TraceHash() {}

    /** For a given state no two words give the same result, so a change to one word always shows. */
    static long word(long state, long word) {
        long mixed = (state ^ word) * 0x9e3779b97f4a7c15L + 1;
        mixed = (mixed ^ mixed >>> 32) * 0xd6e8feb86659fd93L;
        return mixed ^ mixed >>> 29;
    }

    static long bytes(long state, byte[] bytes) {
        long mixed = word(state, bytes.length);
        int at = 0;
        for (; at + Long.BYTES <= bytes.length; at += Long.BYTES) {
            mixed = word(mixed, get(bytes, at));
        }
        long tail = 0;
        for (; at < bytes.length; at++) {
            tail = tail << 8 | Byte.toUnsignedInt(bytes[at]);
        }
        return word(mixed, tail);
    }

    static long get(byte[] bytes, int offset) {
        return (long) WORDS.get(bytes, offset);
    }

    static void set(byte[] bytes, int offset, long word) {
        WORDS.set(bytes, offset, word);
    }
}
