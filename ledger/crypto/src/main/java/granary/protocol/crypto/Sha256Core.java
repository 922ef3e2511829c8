package granary.protocol.crypto;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The JDK's own compression function of SHA-256, with one state. It uses the processor's SHA instructions. A
 * {@link java.security.MessageDigest} buffers, pads and resets around it, which for a pair of nodes takes nearly as long again. See
 * journal/hashing-in-groups.md.
 */
public final class Sha256Core {
    /** A JVM without this flag hashes through {@link java.security.MessageDigest}, with the same results. */
    public static final String OPEN_FLAG = "--add-opens=java.base/sun.security.provider=ALL-UNNAMED";

    static final boolean IS_OPEN =
            Object.class.getModule().isOpen("sun.security.provider", Sha256Core.class.getModule());
    static final int BLOCK_BYTES = 64;

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private final Object digest;
    private final int[] state;

    /** These are looked up at the first use, which never comes unless the package is open. */
    private record Internals(MethodHandle create, MethodHandle state, MethodHandle compress) {
        static final Internals FOUND = find();

        private static Internals find() {
            try {
                Class<?> sha2 = Class.forName("sun.security.provider.SHA2");
                MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(sha2, MethodHandles.lookup());
                return new Internals(
                        lookup.findConstructor(Class.forName(sha2.getName() + "$SHA256"), methodType(void.class)),
                        lookup.findGetter(sha2, "state", int[].class),
                        lookup.findVirtual(sha2, "implCompress", methodType(void.class, byte[].class, int.class))
                                .asType(methodType(void.class, Object.class, byte[].class, int.class)));
            } catch (ReflectiveOperationException e) {
                throw new IllegalStateException("this Java's SHA-256 is not that of JDK 25", e);
            }
        }
    }

    Sha256Core() {
        try {
            digest = Internals.FOUND.create.invoke();
            state = (int[]) Internals.FOUND.state.invoke(digest);
        } catch (Throwable e) {
            throw unchecked(e);
        }
    }

    void reset() {
        // These are the constants of FIPS 180-4. Copying them from an array takes a call.
        int[] words = state;
        words[7] = 0x5be0cd19;
        words[6] = 0x1f83d9ab;
        words[5] = 0x9b05688c;
        words[4] = 0x510e527f;
        words[3] = 0xa54ff53a;
        words[2] = 0x3c6ef372;
        words[1] = 0xbb67ae85;
        words[0] = 0x6a09e667;
    }

    void compress(byte[] block, int offset) {
        try {
            Internals.FOUND.compress.invokeExact(digest, block, offset);
        } catch (Throwable e) {
            throw unchecked(e);
        }
    }

    void copyHashTo(byte[] target, int offset) {
        int[] words = state;
        WORDS.set(target, offset, (long) words[0] << Integer.SIZE | Integer.toUnsignedLong(words[1]));
        WORDS.set(target, offset + 8, (long) words[2] << Integer.SIZE | Integer.toUnsignedLong(words[3]));
        WORDS.set(target, offset + 16, (long) words[4] << Integer.SIZE | Integer.toUnsignedLong(words[5]));
        WORDS.set(target, offset + 24, (long) words[6] << Integer.SIZE | Integer.toUnsignedLong(words[7]));
    }

    private static RuntimeException unchecked(Throwable thrown) {
        if (thrown instanceof Error error) {
            throw error;
        }
        return thrown instanceof RuntimeException exception ? exception : new IllegalStateException(thrown);
    }
}
