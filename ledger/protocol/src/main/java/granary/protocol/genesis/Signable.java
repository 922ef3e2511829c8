package granary.protocol.genesis;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;

/**
 * A value that can be signed, with a kind that separates the signing domains. What is signed is
 * {@link Genesis#bytesToSign}, never the bare encoding.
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
        LINK(10),
        /** A claim on payment keys, which grants none of the member's other powers. */
        CLAIMS(11),
        /** This signature is a secret, which never leaves its member's process. */
        JOURNAL_SECRET(16);

        final int tag;

        Kind(int tag) {
            this.tag = tag;
        }
    }

    Kind statementKind();

    /** A signable value whose whole content is one hash. */
    record About(Kind statementKind, Hash subject) implements Signable {
        @Override
        public void write(LayoutWriter out) {
            out.put(subject);
        }
    }
}
