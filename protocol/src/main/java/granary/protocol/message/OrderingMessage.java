package granary.protocol.message;

import granary.protocol.chain.Block;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.genesis.Signed;

/** Simplex, among the orderers. */
public sealed interface OrderingMessage extends Message {
    /** The leader's block, with the leader's vote to notarize it. */
    record Proposal(Block block, Signed<Vote> vote) implements OrderingMessage {}

    record Cast(Signed<Vote> vote) implements OrderingMessage {}

    record Certified(VoteCertificate certificate) implements OrderingMessage {}
}
