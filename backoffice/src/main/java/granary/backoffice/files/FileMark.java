package granary.backoffice.files;

import granary.client.journal.TaggedIds;
import granary.protocol.transaction.TransactionKey;

/**
 * The 32 bits of a file's message id that each of its transactions' ids carries, in three places.
 *
 * @param prefix the highest bits of the id's fingerprint
 * @param serial the id's serial number
 * @param phase the lowest bits of the id's time
 */
record FileMark(long prefix, int serial, int phase) {
    /** The bits of a fingerprint that come after the prefix. */
    static final int PAYMENT_BITS = 40;

    private static final int PHASES = 1024;

    static FileMark of(TaggedIds ids, String messageId) {
        long hash = ids.fingerprint("file/" + messageId);
        return new FileMark(
                hash >>> PAYMENT_BITS,
                Math.floorMod(hash, TaggedIds.SERIALS),
                Math.floorMod(hash / TaggedIds.SERIALS, PHASES));
    }

    static FileMark in(TaggedIds ids, TransactionKey key) {
        return new FileMark(
                ids.fingerprintIn(key) >>> PAYMENT_BITS,
                TaggedIds.serialIn(key.id()),
                Math.floorMod(key.id().timeMillis(), PHASES));
    }

    /** Returns the latest time that has the phase and is not after this one. */
    long timeUpTo(long nowMillis) {
        return nowMillis - Math.floorMod(nowMillis - phase, PHASES);
    }

    long lowestFingerprint() {
        return prefix << PAYMENT_BITS;
    }

    long endOfFingerprints() {
        return (prefix + 1) << PAYMENT_BITS;
    }
}
