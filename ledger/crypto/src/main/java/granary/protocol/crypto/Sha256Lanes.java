package granary.protocol.crypto;

import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.REVERSE_BYTES;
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
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Computes SHA-256 (FIPS 180-4) of several tagged inputs at once with SIMD, one input in each lane of a vector. The
 * arrays of words hold word 0 of every lane, then word 1, and so on. An instance is not thread-safe.
 */
final class Sha256Lanes {
    private static final VectorSpecies<Integer> SPECIES = IntVector.SPECIES_PREFERRED;
    static final int LANES = SPECIES.length();

    private static final ThreadLocal<Sha256Lanes> OF_THREAD = ThreadLocal.withInitial(Sha256Lanes::new);

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final int BLOCK_WORDS = 16;
    private static final int BLOCK_BYTES = BLOCK_WORDS * Integer.BYTES;

    /** Inputs are copied this much at a time. An odd number of blocks keeps the lanes in different sets of the cache. */
    private static final int WINDOW_BYTES = 17 * BLOCK_BYTES;

    private static final int STATE_WORDS = 8;
    private static final int ROUNDS = 64;
    private static final int[] FIRST_STATES = inEveryLane(fractionsOfRoots(2, STATE_WORDS));
    private static final int[] ROUND_CONSTANTS = inEveryLane(fractionsOfRoots(3, ROUNDS));
    private static final int[] INTERLEAVING =
            IntStream.range(0, 2 * LANES).map(i -> i / 2 + i % 2 * LANES).toArray();

    /**
     * The kernels are called through handles that are not constants, so that each is compiled by itself. Inlined into a
     * caller they exceed the compiler's budget, and the vectors that it then leaves as objects make them several times
     * slower.
     */
    private final MethodHandle[] kernels = {
        kernel("load"), kernel("transpose"), kernel("compress"), kernel("accumulate")
    };

    private final byte[][] sources = new byte[LANES][];
    private final int[] offsets = new int[LANES];
    private final int[] lengths = new int[LANES];
    private int count;

    private final byte[] windows = new byte[WINDOW_BYTES * LANES];

    /** Where each window's padding begins, if it holds a whole message. An input of the same length reuses that. */
    private final int[] paddedEnds = new int[LANES];

    private int blockInWindow;
    private final int[] working = new int[STATE_WORDS * LANES];
    private final int[] state = new int[STATE_WORDS * LANES];
    private int[] schedule = new int[ROUNDS * LANES];
    private int[] spare = new int[ROUNDS * LANES];

    /** Returns this thread's instance, with every lane free. */
    static Sha256Lanes empty() {
        Sha256Lanes lanes = OF_THREAD.get();
        lanes.count = 0;
        return lanes;
    }

    /** How many of so many inputs to hash in lanes. A vector costs the same however few of its lanes are used. */
    static int worthwhile(int inputs) {
        return 2 * (inputs % LANES) > LANES ? inputs : inputs - inputs % LANES;
    }

    /** Puts an input in the next free lane, and returns how many lanes are in use. */
    int add(byte[] source, int offset, int length) {
        sources[count] = source;
        offsets[count] = offset;
        lengths[count] = length;
        return ++count;
    }

    /**
     * Hashes the added inputs, lays their hashes back to back, and frees the lanes. Every lane runs for as long as the
     * longest needs, and each hash is taken out after its own last block.
     */
    void hash(byte tag, byte[] target, int targetOffset) {
        int shortest = Integer.MAX_VALUE;
        int longest = 0;
        for (int lane = 0; lane < count; lane++) {
            shortest = Math.min(shortest, withPadding(lengths[lane]));
            longest = Math.max(longest, withPadding(lengths[lane]));
        }
        int used = count;
        count = 0;
        System.arraycopy(FIRST_STATES, 0, state, 0, state.length);
        for (int block = 0; block < longest; block += BLOCK_BYTES) {
            blockInWindow = block % WINDOW_BYTES;
            for (int lane = 0; blockInWindow == 0 && lane < used; lane++) {
                fillWindow(lane, tag, block);
            }
            runKernels();
            for (int lane = 0; block + BLOCK_BYTES >= shortest && lane < used; lane++) {
                if (withPadding(lengths[lane]) == block + BLOCK_BYTES) {
                    store(lane, target, targetOffset + lane * Hash.BYTES);
                }
            }
        }
        Arrays.fill(sources, null);
    }

    private static int withPadding(int length) {
        return (1 + length + 1 + Long.BYTES + BLOCK_BYTES - 1) & -BLOCK_BYTES;
    }

    /** A message is the tag, the input and the padding. This copies the part of it that begins at {@code from}. */
    private void fillWindow(int lane, byte tag, int from) {
        int origin = lane * WINDOW_BYTES - from;
        int inputEnd = 1 + lengths[lane];
        int messageEnd = withPadding(lengths[lane]);
        int to = Math.min(from + WINDOW_BYTES, messageEnd);
        boolean padded = paddedEnds[lane] == inputEnd;
        paddedEnds[lane] = messageEnd <= WINDOW_BYTES ? inputEnd : 0;
        int at = from;
        if (at == 0) {
            windows[origin + at++] = tag;
        }
        if (at < inputEnd) {
            int end = Math.min(inputEnd, to);
            System.arraycopy(sources[lane], offsets[lane] + at - 1, windows, origin + at, end - at);
            at = end;
        }
        if (at < to && !padded) {
            Arrays.fill(windows, origin + at, origin + to, (byte) 0);
            if (at == inputEnd) {
                windows[origin + at] = (byte) 0x80;
            }
            if (to == messageEnd) {
                LONGS.set(windows, origin + to - Long.BYTES, (long) inputEnd * Byte.SIZE);
            }
        }
    }

    private void store(int lane, byte[] target, int targetOffset) {
        for (int word = 0; word < STATE_WORDS; word += 2) {
            long pair =
                    (long) state[word * LANES + lane] << 32 | Integer.toUnsignedLong(state[(word + 1) * LANES + lane]);
            LONGS.set(target, targetOffset + word * Integer.BYTES, pair);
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

    /** Reads each lane's block as words, one lane after another. */
    void load() {
        for (int word = 0; word < BLOCK_WORDS * LANES; word += LANES) {
            int offset = word / BLOCK_WORDS * WINDOW_BYTES + blockInWindow + word % BLOCK_WORDS * Integer.BYTES;
            ByteVector.fromArray(ByteVector.SPECIES_PREFERRED, windows, offset)
                    .reinterpretAsInts()
                    .lanewise(REVERSE_BYTES)
                    .intoArray(schedule, word);
        }
    }

    /** Each perfect shuffle of the words moves one bit of the lane's number from the top of an index to its bottom. */
    void transpose() {
        IntVector low = at(INTERLEAVING, 0);
        IntVector high = at(INTERLEAVING, 1);
        for (int lanes = 1; lanes < LANES; lanes *= 2) {
            int[] shuffled = spare;
            for (int row = 0; row < BLOCK_WORDS / 2; row++) {
                IntVector first = at(schedule, row);
                IntVector second = at(schedule, row + BLOCK_WORDS / 2);
                low.selectFrom(first, second).intoArray(shuffled, 2 * row * LANES);
                high.selectFrom(first, second).intoArray(shuffled, (2 * row + 1) * LANES);
            }
            spare = schedule;
            schedule = shuffled;
        }
    }

    /** The schedule is extended between the rounds, where it fills the time that each waits for the last. */
    void compress() {
        int[] words = schedule;
        IntVector a = at(state, 0);
        IntVector b = at(state, 1);
        IntVector c = at(state, 2);
        IntVector d = at(state, 3);
        IntVector e = at(state, 4);
        IntVector f = at(state, 5);
        IntVector g = at(state, 6);
        IntVector h = at(state, 7);
        for (int t = 0; t < ROUNDS; t++) {
            IntVector word = at(words, t);
            if (t < ROUNDS - BLOCK_WORDS) {
                IntVector far = at(words, t + 1);
                IntVector near = at(words, t + 14);
                IntVector sigma0 = xor(far.lanewise(ROR, 7), far.lanewise(ROR, 18), far.lanewise(LSHR, 3));
                IntVector sigma1 = xor(near.lanewise(ROR, 17), near.lanewise(ROR, 19), near.lanewise(LSHR, 10));
                word.add(at(words, t + 9)).add(sigma0).add(sigma1).intoArray(words, (t + BLOCK_WORDS) * LANES);
            }
            IntVector choice = f.lanewise(XOR, g).and(e).lanewise(XOR, g);
            IntVector majority = a.and(b).or(c.and(a.or(b)));
            IntVector sum0 = xor(a.lanewise(ROR, 2), a.lanewise(ROR, 13), a.lanewise(ROR, 22));
            IntVector sum1 = xor(e.lanewise(ROR, 6), e.lanewise(ROR, 11), e.lanewise(ROR, 25));
            IntVector mixed =
                    word.add(at(ROUND_CONSTANTS, t)).add(h).add(choice).add(sum1);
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

    private static int[] inEveryLane(int[] words) {
        return IntStream.range(0, words.length * LANES)
                .map(i -> words[i / LANES])
                .toArray();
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
