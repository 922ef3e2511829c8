package granary.protocol.genesis;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;

/**
 * A value that can be signed, with a kind that separates the signing domains. What is signed is
 * {@link Epoch#bytesToSign}, never the bare encoding.
 */
public interface Signable extends Encodable {
    /** The first byte signed. No kind is 0x20 or 0x30, with which TLS handshakes and certificates begin. */
    enum Kind {
        TRANSACTIONS(1),
        BATCH_CUT(2),
        PIECE_HELD(3),
        VOTE(4),
        ATTESTATION(5),
        ABSENCE(6),
        GENESIS(7),
        DESCRIPTION(8),
        DISPLACEMENT(9),
        /** An executor's answer to a search for the keys of a list. */
        LIST(25),
        LINK(10),
        /** A claim on payment keys, which grants none of the member's other powers. */
        CLAIMS(11),
        CHARTER(12),
        /** An auditor's note in its own checkpoint. */
        AUDITED(24),
        READY(13),
        ADDRESS(14),
        OPENING_ECHO(15),
        /** This signature is a secret, which never leaves its member's process. */
        JOURNAL_SECRET(16),
        STOP(17),
        REPORT(18),
        ADOPTION(19),
        /** A member's word to its own caller on how one of its idempotency keys ended. No node ever sees it. */
        KEY_VOUCHER(20);

        final int tag;

        Kind(int tag) {
            this.tag = tag;
        }

        /** Whether a signature counts only in the epoch in which it was made. The other kinds are signed under genesis. */
        boolean isOfOneEpoch() {
            return switch (this) {
                case BATCH_CUT, PIECE_HELD, VOTE, ATTESTATION, ABSENCE, DISPLACEMENT, LIST -> true;
                case TRANSACTIONS,
                        GENESIS,
                        DESCRIPTION,
                        LINK,
                        AUDITED,
                        CLAIMS,
                        CHARTER,
                        READY,
                        ADDRESS,
                        OPENING_ECHO,
                        JOURNAL_SECRET,
                        STOP,
                        REPORT,
                        ADOPTION,
                        KEY_VOUCHER -> false;
            };
        }
    }

    Kind statementKind();

    /** A signable value about one block in one round of a recovery. */
    record InRound(Kind statementKind, int round, Hash block) implements Signable {
        @Override
        public void write(LayoutWriter out) {
            out.i32(round).put(block);
        }
    }

    /** A signable value whose whole content is one hash. */
    record About(Kind statementKind, Hash subject) implements Signable {
        @Override
        public void write(LayoutWriter out) {
            out.put(subject);
        }
    }
}
