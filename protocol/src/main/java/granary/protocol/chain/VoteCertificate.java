package granary.protocol.chain;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.Reader;
import granary.protocol.codec.Writer;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.Signatures;

/** A quorum of one vote: a notarization, a nullification or a finalization. */
public record VoteCertificate(Vote vote, Signatures voters) implements Encodable {
    public static VoteCertificate read(Reader in) {
        return new VoteCertificate(Vote.read(in), Signatures.read(in));
    }

    public long view() {
        return vote.view();
    }

    public boolean finalizes(Hash block) {
        return vote.choice() == Vote.Choice.FINALIZE && vote.block().equals(block);
    }

    @Override
    public void write(Writer out) {
        out.put(vote).put(voters);
    }
}
