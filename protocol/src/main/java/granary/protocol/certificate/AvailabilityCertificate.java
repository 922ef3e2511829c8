package granary.protocol.certificate;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.Reader;
import granary.protocol.codec.Writer;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.Signatures;
import granary.protocol.genesis.Statement;

/** Proof that a batch can be rebuilt: a quorum of storage nodes signed that their pieces are on disk. */
public record AvailabilityCertificate(SignedHeader signedHeader, Signatures holders) implements Encodable {
    /** What each holder signs. */
    public static Statement held(Hash batch) {
        return new Statement.About(Statement.Kind.PIECE_HELD, batch);
    }

    public static AvailabilityCertificate read(Reader in) {
        return new AvailabilityCertificate(SignedHeader.read(in), Signatures.read(in));
    }

    public BatchHeader header() {
        return signedHeader.header();
    }

    public Hash batch() {
        return header().id();
    }

    @Override
    public void write(Writer out) {
        out.put(signedHeader).put(holders);
    }
}
