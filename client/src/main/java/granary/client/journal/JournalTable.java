package granary.client.journal;

import granary.protocol.codec.LayoutWriter;

/** The tables of the payment journal's database, each marked by the first byte of its keys. */
enum JournalTable {
    /** The format number of the database. */
    FORMAT('v'),
    NETWORK('n'),
    FLOOR('f'),
    /** By idempotency key: the hash of the request, and the transactions that were signed for it. */
    SIGNED('s'),
    ANSWER('a'),
    /** A block's record with a seal, shared by the receipts of that block. */
    ANCHOR('b'),
    /** By the caller's key: whatever the caller wrote. */
    NOTE('o'),
    /** The secret that tells this journal, and the ids of its idempotency keys, from the member's others. */
    SALT('t'),
    /** Names one of the {@link JournalMarks}. */
    MARK('m'),
    /** The {@link JournalGap}, while there is one. */
    GAP('g'),
    /** By fingerprint: the entries of the transactions that the ledger has shown to have been forgotten. */
    FORGOTTEN('r'),
    /** By fingerprint: the {@link ForgottenRefusals}. */
    REFUSED('x');

    private final int tag;

    JournalTable(int tag) {
        this.tag = tag;
    }

    LayoutWriter key() {
        return new LayoutWriter().u8(tag);
    }
}
