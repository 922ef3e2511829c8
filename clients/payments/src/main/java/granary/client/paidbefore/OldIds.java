package granary.client.paidbefore;

import granary.client.keys.PaymentSecret;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.transaction.TransactionId;
import granary.protocol.transaction.TransactionKey;

/**
 * The ids that payers of release 0.2 made. In place of random bits an id has a 48-bit fingerprint of what was paid (an
 * idempotency key, a run or an end-to-end id), a 14-bit serial number, and 12 bits that tell most of a member's ids from
 * all others. Anybody can copy an id to an origin of their own, so the fingerprint and those 12 bits both depend on the
 * origin.
 *
 * @param salt is hashed with everything, so that one journal's fingerprints mean nothing to another
 */
public record OldIds(Hash salt) {
    public static final int SERIALS = 1 << 14;

    private static final int SERIAL_BITS = 14;
    private static final int FINGERPRINT_BITS = 48;

    /** Returns the ids that all of a member's journals of one kind made. */
    public static OldIds ofMember(PaymentSecret secret, String kind) {
        return new OldIds(HashDomain.LEAF.hash(secret.bytesFor(kind)));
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

    /** This is also true of one in 4,096 other ids, whose fingerprints are then random. */
    public boolean mayHaveMade(TransactionKey key) {
        return key.id()
                .equals(withCheck(key.origin(), key.id().timeMillis(), key.id().low()));
    }

    private long mask(long origin) {
        return HashDomain.LEAF.hash(out -> out.put(salt).u8(2).i64(origin)).word0() >>> (Long.SIZE - FINGERPRINT_BITS);
    }

    private TransactionId withCheck(long origin, long timeMillis, long low) {
        long check = HashDomain.LEAF
                .hash(out -> out.put(salt).u8(1).i64(origin).i64(timeMillis).i64(low))
                .word0();
        return new TransactionId((timeMillis << 16) | 0x7000 | (check & 0xfff), low);
    }
}
