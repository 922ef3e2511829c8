package granary.protocol.crypto;

import granary.protocol.curve.VectorSupport;
import java.util.Arrays;
import java.util.Optional;
import java.util.SplittableRandom;

/**
 * Synthetic inputs for the JIT warm-up of {@link Sha256Lanes}, which is far slower than the JDK until it is compiled,
 * and on some processors even then. The runtime times both implementations and decides when to switch. The switch
 * changes no hash.
 */
public final class HashWarmUpWorkload {
    /** The lengths of a result, a pair of nodes, an account, an entry and a piece. */
    private static final int[] LENGTHS = {57, 64, 82, 169, 1200};

    /** These counts leave a last vector that is nearly empty, and one that is nearly full. */
    private static final int[] COUNTS = {33, 47};

    /** Eight lanes take twice as long as a processor's SHA instructions, and finding that out costs seconds at each start. */
    private static final int MIN_LANES = 16;

    private final byte[] inputs = new byte[8192];

    private HashWarmUpWorkload() {
        new SplittableRandom(1).nextBytes(inputs);
    }

    /** Returns empty if this JVM was started without the Vector API, or the processor lacks AVX-512. */
    public static Optional<HashWarmUpWorkload> begin() {
        return VectorSupport.areWide() && Sha256Lanes.LANES >= MIN_LANES ? Optional.of(new HashWarmUpWorkload()) : Optional.empty();
    }

    public byte[] hashOneByOne() {
        return hashAll(false);
    }

    public byte[] hashTogether() {
        return hashAll(true);
    }

    /** Lets {@link HashDomain#hashEach} use the lanes, if they agree with the JDK now that they are compiled. */
    public void approve() {
        if (!Arrays.equals(hashOneByOne(), hashTogether())) {
            throw new IllegalStateException("two ways to compute SHA-256 disagree");
        }
        HashDomain.approveLanes();
    }

    private byte[] hashAll(boolean inLanes) {
        var hashes = new byte[LENGTHS.length * Arrays.stream(COUNTS).sum() * Hash.BYTES];
        int offset = 0;
        for (int length : LENGTHS) {
            for (int count : COUNTS) {
                HashDomain.Row row = HashDomain.INNER_NODE.new Row(count, hashes, offset, inLanes);
                for (int i = 0; i < count; i++) {
                    row.add(inputs, i, length);
                }
                offset += count * Hash.BYTES;
            }
        }
        return hashes;
    }
}
