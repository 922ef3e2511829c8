package granary.ordering.chain;

import granary.protocol.chain.Block;
import granary.protocol.chain.Branch;
import granary.protocol.chain.ChainSegment;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.evidence.Evidence;
import granary.protocol.follow.serve.FinalBlocks;
import java.util.List;
import java.util.Optional;

/** Sets the final blocks of another branch against an orderer's own. */
public final class ForkEvidence {
    private ForkEvidence() {}

    /** Returns evidence that is still to be verified, if the blocks at hand make any. This may read the disk. */
    public static Optional<Evidence> of(FinalizedChain chain, List<Block> rivals, VoteCertificate finalization) {
        if (rivals.isEmpty()) {
            return Optional.empty();
        }
        long height = Math.min(rivals.getFirst().height(), chain.head().height());
        FinalBlocks own = chain.recent().reachesBackTo(height) ? chain.recent() : chain.onDisk();
        return Branch.of(new ChainSegment(rivals, List.of(), finalization))
                .flatMap(theirs -> own.segmentThrough(height, height)
                        .flatMap(Branch::of)
                        .map(ours -> new Evidence.Fork(ours, theirs)));
    }
}
