package granary.client.journal;

import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Signable;
import granary.protocol.transaction.TransactionId;
import granary.protocol.transaction.TransactionKey;
import granary.runtime.SetupException;
import java.util.Arrays;

/**
 * Makes transaction ids by which the ledger can remind a journal of what it has forgotten. In place of random bits an id
 * has a 48-bit fingerprint of what was paid (an idempotency key, a run or an end-to-end id), a 14-bit serial number, and
 * 12 bits that tell most of a journal's own ids from all others. Anybody can copy an id to an origin of their own, so
 * the fingerprint and those 12 bits both depend on the origin.
 *
 * @param salt is hashed with everything, so that one journal's fingerprints mean nothing to another
 */
public record TaggedIds(Hash salt) {
    public static final int SERIALS = 1 << 14;

    private static final int SERIAL_BITS = 14;
    private static final int FINGERPRINT_BITS = 48;

    /**
     * Returns the ids that all of a member's journals of one kind make, even a journal that is yet to be created. Their
     * secret is a signature by the member's key, which genesis fixes, so nobody else can make or recognise them.
     */
    public static TaggedIds ofMember(Genesis genesis, Signer memberKey, String kind) {
        byte[] message = genesis.bytesToSign(
                new Signable.About(Signable.Kind.JOURNAL_SECRET, HashDomain.LEAF.hash(out -> out.text(kind))));
        byte[] secret = memberKey.sign(message).bytes();
        if (!Arrays.equals(secret, memberKey.sign(message).bytes())) {
            throw new SetupException("the member's key gives one message different signatures, against RFC 8032,"
                    + " so a restored journal could not recognise its payments");
        }
        return new TaggedIds(HashDomain.LEAF.hash(secret));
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
                origin,
                timeMillis,
                (1L << 63) | ((fingerprint ^ mask(origin)) << SERIAL_BITS) | Math.floorMod(serial, SERIALS));
    }

    /** This is also true of one in 4,096 other ids, whose fingerprints are then random. */
    boolean mayHaveMade(TransactionKey key) {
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
