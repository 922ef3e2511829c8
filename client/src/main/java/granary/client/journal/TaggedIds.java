package granary.client.journal;

import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.genesis.Genesis;
import granary.protocol.transaction.TransactionId;
import granary.protocol.transaction.TransactionKey;

/**
 * Makes transaction ids by which the ledger can remind a journal of what it has forgotten. In place of random bits an id
 * has a 48-bit fingerprint of what was paid (an idempotency key, a run or an end-to-end id), a 14-bit serial number, and
 * 12 bits that tell most of a journal's own ids from all others. Anybody can copy an id to an origin of their own, so
 * the fingerprint is masked by a hash of the origin.
 *
 * @param salt is hashed with everything, so that one journal's fingerprints mean nothing to another
 */
public record TaggedIds(Hash salt) {
    public static final int SERIALS = 1 << 14;

    private static final int SERIAL_BITS = 14;
    private static final int FINGERPRINT_BITS = 48;

    /**
     * Returns the ids that all of a member's journals of one kind make, even a journal that is yet to be created. Anybody
     * can make these, so a transaction that has one counts only for its own origin.
     */
    public static TaggedIds ofMember(Genesis genesis, int member, String kind) {
        return new TaggedIds(HashDomain.LEAF.hash(
                out -> out.put(genesis.network()).i32(member).text(kind)));
    }

    public static int serialIn(TransactionId id) {
        return (int) (id.low() & (SERIALS - 1));
    }

    public long fingerprint(String subject) {
        return HashDomain.LEAF.hash(out -> out.put(salt).u8(0).text(subject)).word0()
                >>> (Long.SIZE - FINGERPRINT_BITS);
    }

    public long fingerprintIn(TransactionKey key) {
        return ((key.id().low() >>> SERIAL_BITS) & ((1L << FINGERPRINT_BITS) - 1)) ^ mask(key.origin());
    }

    /** The same arguments give the same id. The serial number is taken modulo {@link #SERIALS}. */
    public TransactionId id(long origin, long timeMillis, long fingerprint, long serial) {
        return withCheck(
                timeMillis,
                (1L << 63) | ((fingerprint ^ mask(origin)) << SERIAL_BITS) | Math.floorMod(serial, SERIALS));
    }

    /** This is also true of one in 4,096 other ids, whose fingerprints are then random. */
    boolean mayHaveMade(TransactionId id) {
        return id.equals(withCheck(id.timeMillis(), id.low()));
    }

    private long mask(long origin) {
        return HashDomain.LEAF.hash(out -> out.put(salt).u8(2).i64(origin)).word0() >>> (Long.SIZE - FINGERPRINT_BITS);
    }

    private TransactionId withCheck(long timeMillis, long low) {
        long check = HashDomain.LEAF
                .hash(out -> out.put(salt).u8(1).i64(timeMillis).i64(low))
                .word0();
        return new TransactionId((timeMillis << 16) | 0x7000 | (check & 0xfff), low);
    }
}
