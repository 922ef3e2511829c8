package granary.protocol.crypto;

import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.ROR;
import static jdk.incubator.vector.VectorOperators.XOR;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.VarHandle;
import java.math.BigInteger;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.IntStream;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Computes SHA-256 (FIPS 180-4) of several tagged inputs at once with SIMD, one input in each lane of a vector. The
 * arrays of words hold word 0 of every lane, then word 1, and so on. An instance is not thread-safe.
 */
final class Sha256Lanes {
    private static final VectorSpecies<Integer> SPECIES = IntVector.SPECIES_PREFERRED;
    static final int LANES = SPECIES.length();

    static final ThreadLocal<Sha256Lanes> OF_THREAD = ThreadLocal.withInitial(Sha256Lanes::new);

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final int BLOCK_WORDS = 16;
    private static final int BLOCK_BYTES = BLOCK_WORDS * Integer.BYTES;
    private static final int MESSAGE_BYTES = 5 * BLOCK_BYTES;
    private static final int STATE_WORDS = 8;
    private static final int ROUNDS = 64;
    private static final int NOT_PADDED = -1;
    private static final int[] FIRST_STATES = Arrays.stream(fractionsOfRoots(2, STATE_WORDS))
            .flatMap(word -> IntStream.generate(() -> word).limit(LANES))
            .toArray();
    private static final int[] ROUND_CONSTANTS = fractionsOfRoots(3, ROUNDS);

    /**
     * The kernels are called through handles that are not constants, so that each is compiled by itself. Inlined into a
     * caller they exceed the compiler's budget, and the vectors that it then leaves as objects make them several times
     * slower.
     */
    private final MethodHandle[] kernels = {kernel("expand"), kernel("compress"), kernel("accumulate")};

    private final int[] working = new int[STATE_WORDS * LANES];
    private final int[] state = new int[STATE_WORDS * LANES];
    private final int[] schedule = new int[ROUNDS * LANES];

    /** Tags and padding stay from one call to the next. */
    private final byte[] messages = new byte[MESSAGE_BYTES * LANES];

    private byte paddedTag;
    private int paddedLength = NOT_PADDED;

    /** As {@link HashDomain#hashEach(int, byte[], int, int, byte[], int)}, for at most {@link #LANES} inputs of a length that {@link #fits}. */
    void hash(byte tag, int count, byte[] source, int offset, int length, byte[] target, int targetOffset) {
        if (tag != paddedTag || length != paddedLength) {
            pad(tag, length);
        }
        for (int lane = 0; lane < count; lane++) {
            System.arraycopy(source, offset + lane * length, messages, lane * MESSAGE_BYTES + 1, length);
        }
        System.arraycopy(FIRST_STATES, 0, state, 0, state.length);
        for (int block = 0, end = withPadding(length); block < end; block += BLOCK_BYTES) {
            load(block);
            runKernels();
        }
        for (int lane = 0; lane < count; lane++) {
            store(lane, target, targetOffset + lane * Hash.BYTES);
        }
    }

    /**
     * Hashes inputs of different lengths, which {@link #allFit}. Every lane runs for as long as the longest needs, and
     * each hash is taken out after its own last block.
     */
    void hash(byte tag, byte[] source, int[] starts, int first, int count, byte[] target) {
        paddedLength = NOT_PADDED;
        int end = 0;
        for (int lane = 0; lane < count; lane++) {
            int length = lengthOf(starts, first + lane);
            pad(lane, tag, length);
            System.arraycopy(source, starts[first + lane], messages, lane * MESSAGE_BYTES + 1, length);
            end = Math.max(end, withPadding(length));
        }
        System.arraycopy(FIRST_STATES, 0, state, 0, state.length);
        for (int block = 0; block < end; block += BLOCK_BYTES) {
            load(block);
            runKernels();
            for (int lane = 0; lane < count; lane++) {
                if (withPadding(lengthOf(starts, first + lane)) == block + BLOCK_BYTES) {
                    store(lane, target, (first + lane) * Hash.BYTES);
                }
            }
        }
    }

    static boolean allFit(int[] starts, int first, int count) {
        for (int index = first; index < first + count; index++) {
            if (!fits(lengthOf(starts, index))) {
                return false;
            }
        }
        return true;
    }

    /**
     * Whether an input, with its tag and padding, takes two to five blocks. Everything that the ledger hashes in bulk
     * is of that size.
     */
    static boolean fits(int length) {
        return withPadding(length) > BLOCK_BYTES && withPadding(length) <= MESSAGE_BYTES;
    }

    private static int withPadding(int length) {
        return Math.ceilDiv(1 + length + 1 + Long.BYTES, BLOCK_BYTES) * BLOCK_BYTES;
    }

    private void pad(byte tag, int length) {
        for (int lane = 0; lane < LANES; lane++) {
            pad(lane, tag, length);
        }
        paddedTag = tag;
        paddedLength = length;
    }

    private void pad(int lane, byte tag, int length) {
        int start = lane * MESSAGE_BYTES;
        int lengthField = start + withPadding(length) - Long.BYTES;
        messages[start] = tag;
        messages[start + 1 + length] = (byte) 0x80;
        Arrays.fill(messages, start + 1 + length + 1, lengthField, (byte) 0);
        LONGS.set(messages, lengthField, (1L + length) * Byte.SIZE);
    }

    private static int lengthOf(int[] starts, int index) {
        return starts[index + 1] - starts[index];
    }

    private void store(int lane, byte[] target, int targetOffset) {
        for (int word = 0; word < STATE_WORDS; word += 2) {
            long pair =
                    (long) state[word * LANES + lane] << 32 | Integer.toUnsignedLong(state[(word + 1) * LANES + lane]);
            LONGS.set(target, targetOffset + word * Integer.BYTES, pair);
        }
    }

    private void load(int blockOffset) {
        for (int lane = 0; lane < LANES; lane++) {
            for (int word = 0; word < BLOCK_WORDS; word += 2) {
                long pair = (long) LONGS.get(messages, lane * MESSAGE_BYTES + blockOffset + word * Integer.BYTES);
                schedule[word * LANES + lane] = (int) (pair >>> 32);
                schedule[(word + 1) * LANES + lane] = (int) pair;
            }
        }
    }

    private void runKernels() {
        try {
            for (MethodHandle kernel : kernels) {
                kernel.invokeExact(this);
            }
        } catch (Throwable e) {
            throw new IllegalStateException("a kernel of SHA-256 failed", e);
        }
    }

    void expand() {
        for (int t = BLOCK_WORDS; t < ROUNDS; t++) {
            IntVector far = at(schedule, t - 15);
            IntVector near = at(schedule, t - 2);
            IntVector sigma0 = xor(far.lanewise(ROR, 7), far.lanewise(ROR, 18), far.lanewise(LSHR, 3));
            IntVector sigma1 = xor(near.lanewise(ROR, 17), near.lanewise(ROR, 19), near.lanewise(LSHR, 10));
            sigma0.add(at(schedule, t - 16))
                    .add(at(schedule, t - 7))
                    .add(sigma1)
                    .intoArray(schedule, t * LANES);
        }
    }

    void compress() {
        IntVector a = at(state, 0);
        IntVector b = at(state, 1);
        IntVector c = at(state, 2);
        IntVector d = at(state, 3);
        IntVector e = at(state, 4);
        IntVector f = at(state, 5);
        IntVector g = at(state, 6);
        IntVector h = at(state, 7);
        for (int t = 0; t < ROUNDS; t++) {
            IntVector choice = f.lanewise(XOR, g).and(e).lanewise(XOR, g);
            IntVector majority = a.and(b).or(c.and(a.or(b)));
            IntVector sum0 = xor(a.lanewise(ROR, 2), a.lanewise(ROR, 13), a.lanewise(ROR, 22));
            IntVector sum1 = xor(e.lanewise(ROR, 6), e.lanewise(ROR, 11), e.lanewise(ROR, 25));
            IntVector mixed =
                    at(schedule, t).add(ROUND_CONSTANTS[t]).add(h).add(choice).add(sum1);
            h = g;
            g = f;
            f = e;
            e = d.add(mixed);
            d = c;
            c = b;
            b = a;
            a = mixed.add(sum0.add(majority));
        }
        a.intoArray(working, 0);
        b.intoArray(working, LANES);
        c.intoArray(working, 2 * LANES);
        d.intoArray(working, 3 * LANES);
        e.intoArray(working, 4 * LANES);
        f.intoArray(working, 5 * LANES);
        g.intoArray(working, 6 * LANES);
        h.intoArray(working, 7 * LANES);
    }

    void accumulate() {
        for (int word = 0; word < STATE_WORDS; word++) {
            at(state, word).add(at(working, word)).intoArray(state, word * LANES);
        }
    }

    private static MethodHandle kernel(String name) {
        try {
            return MethodHandles.lookup().findVirtual(Sha256Lanes.class, name, MethodType.methodType(void.class));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("there is no kernel named " + name, e);
        }
    }

    private static IntVector xor(IntVector x, IntVector y, IntVector z) {
        return x.lanewise(XOR, y).lanewise(XOR, z);
    }

    private static IntVector at(int[] words, int word) {
        return IntVector.fromArray(SPECIES, words, word * LANES);
    }

    /** The standard's constants: the first 32 bits after the point, of the square or cube roots of the first primes. */
    private static int[] fractionsOfRoots(int degree, int count) {
        return IntStream.iterate(2, number -> number + 1)
                .filter(number -> IntStream.range(2, number).allMatch(factor -> number % factor != 0))
                .limit(count)
                .map(prime -> (int) rootOf(BigInteger.valueOf(prime).shiftLeft(degree * Integer.SIZE), degree))
                .toArray();
    }

    private static long rootOf(BigInteger power, int degree) {
        long root = 0;
        for (long bit = 1L << 40; bit > 0; bit /= 2) {
            root |= BigInteger.valueOf(root | bit).pow(degree).compareTo(power) <= 0 ? bit : 0;
        }
        return root;
    }
}
