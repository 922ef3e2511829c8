package granary.testbed.byzantine.support;

import granary.protocol.dispersal.ProposalCode;
import granary.protocol.genesis.Epoch;
import granary.protocol.message.OrderingMessage.Proposal;
import granary.protocol.message.OrderingMessage.ProposalPiece;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Rebuilds the proposals whose pieces pass an onlooker, each once. */
public final class SeenProposals {
    private static final int KEPT_VIEWS = 64;

    private @Nullable ProposalCode code;
    private long codeEpoch;

    public Optional<Proposal> add(Epoch epoch, ProposalPiece piece) {
        if (code == null || codeEpoch != epoch.number()) {
            code = new ProposalCode(epoch);
            codeEpoch = epoch.number();
        }
        code.forgetBelow(piece.view() - KEPT_VIEWS);
        return code.isWellFormed(piece) ? code.add(piece).stream().findFirst() : Optional.empty();
    }
}
