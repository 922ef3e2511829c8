package granary.gateway.api;

import granary.client.journal.TaggedIds;
import granary.protocol.state.RefusalPage;

/**
 * What an idempotency key puts in its ids. The fingerprint's last bits, and the serial number at which its transactions
 * begin, come from the journal's own secret. Where two journals' fingerprints agree by chance, their ids thus still
 * differ, and one's payment does not pass for the other's.
 */
record KeyMark(long fingerprint, int firstSerial) {
    static final long JOURNAL_BITS = (1 << 12) - 1;

    /** The largest request must end below the serial number that asks to be listed. */
    private static final int FIRST_SERIALS = RefusalPage.LISTED_BITS - PaymentRoutes.MAX_IN_BULK + 1;

    static KeyMark of(String key, TaggedIds member, TaggedIds journal) {
        long own = journal.fingerprint(key);
        int firstSerial = (int) (own / (JOURNAL_BITS + 1) % FIRST_SERIALS);
        return new KeyMark((member.fingerprint(key) & ~JOURNAL_BITS) | (own & JOURNAL_BITS), firstSerial);
    }
}
