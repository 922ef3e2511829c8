package granary.client.journal;

import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.genesis.Genesis;
import granary.protocol.transaction.TransactionId;

/**
 * Makes transaction ids by which the ledger can remind a journal of what it has forgotten. In place of random bits an id
 * has a 48-bit fingerprint of what was paid (an idempotency key, a run or an end-to-end id), a 14-bit serial number, and
 * 12 bits that tell most of a journal's own ids from all others.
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

    public static long fingerprintIn(TransactionId id) {
        return (id.low() >>> SERIAL_BITS) & ((1L << FINGERPRINT_BITS) - 1);
    }

    public static int serialIn(TransactionId id) {
        return (int) (id.low() & (SERIALS - 1));
    }

    public long fingerprint(String subject) {
        return HashDomain.LEAF.hash(out -> out.put(salt).u8(0).text(subject)).word0()
                >>> (Long.SIZE - FINGERPRINT_BITS);
    }

    /** The same arguments give the same id. The serial number is taken modulo {@link #SERIALS}. */
    public TransactionId id(long timeMillis, long fingerprint, long serial) {
        long low = (1L << 63) | (fingerprint << SERIAL_BITS) | Math.floorMod(serial, SERIALS);
        long check = HashDomain.LEAF
                .hash(out -> out.put(salt).u8(1).i64(timeMillis).i64(low))
                .word0();
        return new TransactionId((timeMillis << 16) | 0x7000 | (check & 0xfff), low);
    }

    /** This is also true of one in 4,096 other ids, whose fingerprints then match nothing. */
    boolean mayHaveMade(TransactionId id) {
        return id.equals(id(id.timeMillis(), fingerprintIn(id), serialIn(id)));
    }
}
