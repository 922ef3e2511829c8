package granary.protocol.chain;

import granary.protocol.charter.Amendment;
import granary.protocol.charter.Charter;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.CommitteeSignatures;

/**
 * The proof that an epoch has begun: its opening block, with the finalization of the old orderers and the signed echoes of the
 * old executors. One block may have several handovers, with other signers, and any of them will do.
 */
public record Handover(Block block, VoteCertificate finalization, CommitteeSignatures echoes) implements Encodable {
    /** The kind of a handover whose block the orderers decided. Other kinds are kept for recoveries. */
    private static final int ORDERED = 1;

    public Handover {
        MalformedException.require(block.header().isOpening(), "a handover needs an opening block");
    }

    public static Handover read(LayoutReader in) {
        Block block = Block.read(in);
        MalformedException.require(in.u8() == ORDERED, "a handover is of a kind that this release cannot check");
        return new Handover(block, VoteCertificate.read(in), CommitteeSignatures.read(in));
    }

    /** The number of the epoch that it begins. */
    public long epoch() {
        return header().epoch();
    }

    public BlockHeader header() {
        return block.header();
    }

    public Amendment amendment() {
        return block.amendment().orElseThrow();
    }

    public Charter charter() {
        return amendment().charter();
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(block).u8(ORDERED).put(finalization).put(echoes);
    }
}
