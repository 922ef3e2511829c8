package granary.protocol.message;

import granary.protocol.batch.Piece;
import granary.protocol.chain.Block;
import granary.protocol.chain.ChainSegment;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.charter.ReadySignatures;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Signed;
import java.util.List;

/** The messages of Simplex BFT consensus, which only orderers exchange. */
public sealed interface OrderingMessage extends Message {
    /** A leader's block, with the leader's vote to notarize it. */
    sealed interface Proposed extends OrderingMessage {
        Block block();

        Signed<Vote> vote();

        /** The view that votes on the block. An opening block's header has another. */
        default long view() {
            return vote().statement().view();
        }

        /** The view of the notarization on which the proposal builds. Every view since must have been nullified. */
        default long baseView() {
            return block().header().parentView();
        }

        /** The block of that notarization. */
        default Hash base() {
            return block().header().parent();
        }
    }

    record Proposal(Block block, Signed<Vote> vote) implements Proposed {}

    /** The first proposal of a block that would open the next epoch. */
    record OpeningProposal(Block block, Signed<Vote> vote, ReadySignatures ready) implements Proposed {}

    /** An opening block that an earlier view notarized. It can have no descendant in this epoch, so it is proposed again. */
    record RepeatedProposal(Block block, Signed<Vote> vote, long baseView) implements Proposed {
        @Override
        public Hash base() {
            return block.digest();
        }
    }

    /**
     * One orderer's erasure-coded piece of a large {@link Proposal}, from the leader or passed on by that orderer.
     *
     * @param vote the leader's vote. It is not coded, since a leader could give each voter another signature
     * @param root the root of the Merkle tree over all the pieces
     * @param length the bytes of the block
     */
    record ProposalPiece(Signed<Vote> vote, Hash root, int length, Piece piece) implements OrderingMessage {
        public ProposalPiece {
            MalformedException.require(length > 0, "a piece is of no proposal");
        }

        public long view() {
            return vote.statement().view();
        }

        public boolean isCutLike(ProposalPiece other) {
            return root.equals(other.root) && length == other.length;
        }

        /** Returns the index of the orderer whose piece this is. */
        public int orderer() {
            return piece.index();
        }
    }

    /** The sender's own vote. Another node's vote is never counted, and is passed on only to expose an equivocation. */
    record Cast(Signed<Vote> vote) implements OrderingMessage {}

    record Certified(VoteCertificate certificate) implements OrderingMessage {}

    /**
     * Asks for the certificates of a few views, from {@code throughView} down, and for the highest certificate and the
     * highest finalization. None is wanted at or below {@code afterView}.
     */
    record CertificatesRequest(long afterView, long throughView) implements OrderingMessage {}

    /** Asks for a block that is not yet final, or only just. */
    record BlockRequest(Hash digest) implements OrderingMessage {}

    record BlockBody(Block block) implements OrderingMessage {}

    /** Asks for final blocks between these heights. If they do not all fit, the highest come first. */
    record HistoryRequest(long fromHeight, long throughHeight) implements OrderingMessage {}

    record History(ChainSegment segment) implements OrderingMessage {}

    /** Asks for an {@link Echo}, to measure the delay to a peer. */
    record EchoRequest(long number) implements OrderingMessage {}

    /**
     * Answers an {@link EchoRequest} at once.
     *
     * @param handlingMillis how long the sender has lately taken to check a block and to sync its vote
     * @param proposedView the view of the last proposal that the sender has sent since it started, or zero
     * @param findsDelay whether more than f of the sender's own peers were late with their echoes
     */
    record Echo(long number, long handlingMillis, long proposedView, boolean findsDelay) implements OrderingMessage {}

    /** Begins the rollback check of a node that has just started. The nonce is new in each incarnation. */
    record StartRequest(long nonce) implements OrderingMessage {}

    /**
     * Answers a rollback check with what the peer knows that bears on whether the node may sign.
     *
     * @param intact whether the sender has lost nothing, or has since passed its fence. Only then does it count toward
     *     another node's fence
     * @param certificates the sender's highest certificate and highest finalization, if it has any
     * @param yourVotes the latest vote of each kind that the sender holds from the node that asked
     */
    record StartAnswer(long nonce, boolean intact, List<VoteCertificate> certificates, List<Signed<Vote>> yourVotes)
            implements OrderingMessage {
        public StartAnswer {
            certificates = List.copyOf(certificates);
            yourVotes = List.copyOf(yourVotes);
            MalformedException.require(
                    certificates.size() <= 2 && yourVotes.size() <= Vote.Choice.values().length,
                    "an answer to a rollback check shows too much");
        }
    }
}
