package granary.protocol.chain;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Hash;

/** A quorum certificate for one vote: a notarization, a nullification or a finalization. */
public record VoteCertificate(Vote vote, CommitteeSignatures voters) implements Encodable {
    public static VoteCertificate read(LayoutReader in) {
        return new VoteCertificate(Vote.read(in), CommitteeSignatures.read(in));
    }

    public long view() {
        return vote.view();
    }

    public long epoch() {
        return vote.epoch();
    }

    public boolean finalizes(Hash block) {
        return vote.choice() == Vote.Choice.FINALIZE && vote.block().equals(block);
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(vote).put(voters);
    }
}
