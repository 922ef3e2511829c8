package granary.execution.chain;

import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Branch;
import granary.protocol.chain.ChainSegment;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Hash;
import granary.protocol.evidence.Evidence;
import granary.protocol.evidence.store.EvidenceStore;
import granary.protocol.follow.serve.FinalBlocks;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Signed;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.ChainMessage.AncestorsRequest;
import granary.protocol.port.Host;
import granary.protocol.verify.Fault;
import granary.protocol.verify.OrderingVerifier;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raises the alarm, and keeps evidence, when a final block conflicts with the log. Such a block may come from an orderer,
 * from a peer whose echo differs, or from the branch that the log itself has left. Safety does not depend on this class.
 */
final class ForkDetector {
    private static final Logger LOG = LoggerFactory.getLogger(ForkDetector.class);

    /** Every peer may have an answer in a task, so larger blocks than honest orderers vote for are ignored. */
    private static final int MAX_BLOCK_BYTES = 128 << 10;

    private final Host host;
    private final EvidenceStore evidenceStore;
    private final BlockLog log;

    /** The height that each peer was asked about, until it answers. */
    private final Map<NodeId, Long> asked = new HashMap<>();

    private final Set<NodeId> heardThisTick = new HashSet<>();

    /** The tip from before the log's last restart, until the log has its own block of that height. */
    private @Nullable ChainSegment left;

    private Verifier verifier;
    private long forkHeight;

    ForkDetector(Verifier verifier, Host host, EvidenceStore evidenceStore, BlockLog log) {
        this.verifier = verifier;
        this.host = host;
        this.evidenceStore = evidenceStore;
        this.log = log;
        if (hasEvidence()) {
            host.monitor().warn("Ordering has forked in this epoch, and this executor keeps the evidence.");
            host.monitor().count("alarm.fork", 1);
        }
    }

    void enter(Verifier next) {
        verifier = next;
        forkHeight = 0;
    }

    /** The greatest height at which two final blocks have been seen since this start and in this epoch, or zero. */
    long forkHeight() {
        return forkHeight;
    }

    /** An echo proves nothing, so the peer is asked for the block and its finalization. */
    void onConflictingEcho(NodeId peer, long height) {
        if (isNews(height) && heardThisTick.add(peer)) {
            asked.put(peer, height);
            host.network().send(peer, new AncestorsRequest(height, height));
        }
    }

    void receive(NodeId peer, ChainSegment segment) {
        if (isSmall(segment) && asked.remove(peer, segment.last().height()) && !segment.isDetached()) {
            OrderingVerifier ordering = verifier.ordering();
            host.workers().run(() -> ordering.segment(segment), verdict -> {
                switch (verdict) {
                    case Verified<ChainSegment> verified -> compare(verified.value());
                    case Rejected<ChainSegment>(Fault fault) -> host.monitor().blame(peer, fault);
                }
            });
        }
    }

    /** A branch that is no higher than the log never comes as its next block, and shows only in the tips that orderers name. */
    void onTip(NodeId orderer, ChainMessage.Tip tip) {
        BlockHeader header = tip.header();
        VoteCertificate finalization = tip.finalization();
        if (finalization == null
                || !heardThisTick.add(orderer)
                || newConflict(header).isEmpty()) {
            return;
        }
        OrderingVerifier ordering = verifier.ordering();
        host.workers().run(() -> ordering.branch(new Branch(List.of(header), finalization)), verdict -> {
            switch (verdict) {
                case Verified<Branch> verified -> compare(header, Optional.of(verified.value()));
                case Rejected<Branch>(Fault fault) -> host.monitor().blame(orderer, fault);
            }
        });
    }

    void beforeRestart() {
        log.proof(log.head().height()).ifPresent(tip -> left = tip);
    }

    void tick() {
        heardThisTick.clear();
        if (left != null && log.proof(left.last().height()).isPresent()) {
            compare(left);
            left = null;
        }
    }

    /** Compares the first block of a verified segment with the log. */
    void compare(ChainSegment other) {
        compare(other.blocks().getFirst().header(), Branch.of(other));
    }

    private void compare(BlockHeader other, Optional<Branch> proof) {
        newConflict(other).ifPresent(height -> {
            if (height > forkHeight) {
                raiseAlarm(height);
            }
            proof.ifPresent(theirs -> log.proof(height).flatMap(Branch::of).ifPresent(ours -> keep(ours, theirs)));
        });
    }

    /**
     * Returns the height of the log's block that this one excludes, unless that would tell nothing new. A block of an
     * ended epoch tells nothing, since retired keys can finalize any.
     */
    private OptionalLong newConflict(BlockHeader other) {
        long height = Math.min(other.height(), log.top().height());
        if (height < other.height() - 1
                || !isNews(height)
                || other.votingEpoch() != verifier.epoch().number()) {
            return OptionalLong.empty();
        }
        Hash own = log.digest(height);
        return own == null || own.equals(height == other.height() ? other.digest() : other.parent())
                ? OptionalLong.empty()
                : OptionalLong.of(height);
    }

    private static boolean isSmall(ChainSegment segment) {
        return segment.blocks().size() == 1
                && segment.blocks().getFirst().bytes() <= MAX_BLOCK_BYTES
                && segment.bridge().size() <= FinalBlocks.MAX_BRIDGE_HEADERS;
    }

    private boolean isNews(long height) {
        return height > forkHeight || (height > 0 && !hasEvidence());
    }

    private boolean hasEvidence() {
        return evidenceStore.has(null, Evidence.Fork.class);
    }

    private void raiseAlarm(long height) {
        if (forkHeight == 0) {
            LOG.error(
                    "Ordering has forked: two different blocks are final at height {}. Executors save at most one branch. Too many orderers are faulty or have lost votes: tell all members.",
                    height);
        }
        forkHeight = height;
        host.monitor().count("alarm.fork", 1);
    }

    private void keep(Branch ours, Branch theirs) {
        if (!hasEvidence()) {
            keep(new Evidence.Fork(ours, theirs));
            if (ours.finalization().view() == theirs.finalization().view()) {
                keepDoubleVotes(ours.finalization(), theirs.finalization());
            }
        }
    }

    /** Whoever signed both finalizations of one view is convicted by name. */
    private void keepDoubleVotes(VoteCertificate ours, VoteCertificate theirs) {
        for (CommitteeSignatures.Entry one : ours.voters().entries()) {
            for (CommitteeSignatures.Entry other : theirs.voters().entries()) {
                if (one.signer() == other.signer()) {
                    keep(new Evidence.ConflictingVotes(
                            new Signed<>(ours.vote(), one.signer(), one.signature()),
                            new Signed<>(theirs.vote(), other.signer(), other.signature())));
                }
            }
        }
    }

    private void keep(Evidence evidence) {
        if (verifier.evidence(evidence) instanceof Verified<Evidence> verified) {
            evidenceStore.keep(verified);
        }
    }
}
