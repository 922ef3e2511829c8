package granary.execution.ledger.register;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Copies a hash in four moves that the compiler inlines, which avoids the overhead of {@code System.arraycopy}. */
public final class HashCopier {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

    private HashCopier() {}

    private static void copyOne(byte[] source, int offset, byte[] target, int targetOffset) {
        LONGS.set(target, targetOffset, (long) LONGS.get(source, offset));
    }

    public static void copyHash(byte[] source, int offset, byte[] target, int targetOffset) {
        copyOne(source, offset, target, targetOffset);
        copyOne(source, offset + 8, target, targetOffset + 8);
        copyOne(source, offset + 16, target, targetOffset + 16);
        copyOne(source, offset + 24, target, targetOffset + 24);
    }
}
