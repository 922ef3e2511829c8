package granary.protocol.chain;

import granary.protocol.charter.Amendment;
import granary.protocol.charter.Charter;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.CommitteeSignatures;

/**
 * The proof that an epoch has begun: its opening block, with the decision of the old orderers or members, and the signed echoes of the
 * old executors. One block may have several handovers, with other signers or rounds, and any of them will do.
 */
public record Handover(Block block, Decision decision, CommitteeSignatures echoes) implements Encodable {
    public Handover {
        MalformedException.require(block.header().isOpening(), "a handover needs an opening block");
    }

    public Handover(Block block, VoteCertificate finalization, CommitteeSignatures echoes) {
        this(block, new Decision.Ordered(finalization), echoes);
    }

    public static Handover read(LayoutReader in) {
        return new Handover(Block.read(in), Decision.read(in), CommitteeSignatures.read(in));
    }

    /**
     * Returns what is stored and served in place of a finalization, with an opening block that members adopted. It has no voters, and
     * counts only with a reader that has the handover.
     */
    public static VoteCertificate standInFor(BlockHeader opening) {
        return new VoteCertificate(Vote.toFinalize(opening.view() - 1, opening.digest()), CommitteeSignatures.NONE);
    }

    /** What goes with the block in a segment of the chain. */
    public VoteCertificate finalization() {
        return decision instanceof Decision.Ordered(VoteCertificate finalization) ? finalization : standInFor(header());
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
        out.put(block).put(decision).put(echoes);
    }
}
