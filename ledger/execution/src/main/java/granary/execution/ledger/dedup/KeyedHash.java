package granary.execution.ledger.dedup;

import granary.protocol.crypto.Hash;
import granary.protocol.transaction.TransactionKey;
import java.util.SplittableRandom;

/**
 * A keyed hash that resists hash flooding by members, which choose their ids freely. The inputs are cut into 32-bit
 * halves and summed under secret multipliers, so that any two of them collide for at most one seed in 2^32. The hashes
 * decide only where things are kept, never an outcome, so each node has its own seed.
 */
public final class KeyedHash {
    private final long[] multipliers;

    public KeyedHash(long seed) {
        multipliers = new SplittableRandom(seed).longs(8).toArray();
    }

    public long ofId(TransactionKey key) {
        return of(key.origin(), key.id().high(), key.id().low(), 0);
    }

    public long ofBody(TransactionKey key) {
        Hash hash = key.bodyHash();
        return of(hash.word0(), hash.word1(), hash.word2(), hash.word3());
    }

    public long of(long word) {
        return mix(weigh(word, 0));
    }

    public long of(long a, long b, long c, long d) {
        return mix(weigh(a, 0) + weigh(b, 2) + weigh(c, 4) + weigh(d, 6));
    }

    /** The sum alone would send evenly spaced ids to evenly spaced slots. */
    private static long mix(long weighed) {
        long sum = weighed;
        sum = (sum ^ sum >>> 32) * 0x9e3779b97f4a7c15L;
        sum = (sum ^ sum >>> 29) * 0xbf58476d1ce4e5b9L;
        return sum ^ sum >>> 32;
    }

    private long weigh(long word, int multiplier) {
        return (word >>> 32) * multipliers[multiplier] + (word & 0xffffffffL) * multipliers[multiplier + 1];
    }
}
