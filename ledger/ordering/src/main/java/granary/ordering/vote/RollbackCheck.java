package granary.ordering.vote;

import granary.ordering.chain.CertificateStore;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.Signed;
import granary.protocol.message.OrderingMessage.StartAnswer;
import granary.protocol.message.OrderingMessage.StartRequest;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.protocol.verify.Fault;
import granary.protocol.verify.OrderingVerifier;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verdict;
import granary.protocol.verify.Verified;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/**
 * Detects, at every start and in every new epoch, whether this node's disk has lost any vote that it signed, and fences the node if so. The
 * vote signer stays closed until the check has passed. {@code testing/spec/fence.pml} is a model of these rules.
 */
public final class RollbackCheck {
    /** How often a starting orderer asks its peers again. */
    private static final long RETRY_MILLIS = 250;

    /**
     * How far the fence lies above the highest certificate. Safety depends on this value, as {@code testing/spec/fence.pml}
     * shows. A lost vote in view V means that some honest, intact peer among any quorum has a certificate of V - 2.
     */
    private static final int FENCE_MARGIN_VIEWS = 2;

    private final NodeIdentity identity;
    private final Host host;
    private final VoteSigner voteSigner;
    private final CertificateStore certificates;
    private final Consumer<Verified<VoteCertificate>> certified;
    private final Runnable passed;
    private final Committee orderers;
    private final long nonce;
    private final BitSet answered = new BitSet();
    private final BitSet answeredIntact = new BitSet();
    private final BitSet checking = new BitSet();
    private Stage stage = Stage.ASKING;
    private long highestLostView;

    /**
     * How far the check has come. It begins in {@code ASKING}.
     *
     * <ul>
     *   <li>{@code ASKING} to {@code PASSING}, once enough peers have answered to make a quorum, with this node if it has a seat.
     *   <li>Any stage to {@code LOST}, when the disk is empty or records a loss, when the vote mark does not vouch for
     *       it, or when a peer shows a vote of this node's, above its fence, that the disk lacks.
     *   <li>{@code LOST} to {@code PASSING}, once a quorum of peers that have lost nothing have answered.
     *   <li>{@code PASSING} to {@code PASSED}, once the fence is on disk.
     * </ul>
     */
    public enum Stage {
        /** Nothing seems lost, but too few peers have answered. */
        ASKING,
        LOST,
        /** The fence is being synced to disk. */
        PASSING,
        PASSED
    }

    private record Findings(List<Verdict<VoteCertificate>> certificates, List<Verdict<Signed<Vote>>> votes) {}

    public RollbackCheck(
            NodeIdentity identity,
            Host host,
            VoteSigner voteSigner,
            CertificateStore certificates,
            Consumer<Verified<VoteCertificate>> certified,
            Runnable passed) {
        this.identity = identity;
        this.host = host;
        this.voteSigner = voteSigner;
        this.certificates = certificates;
        this.certified = certified;
        this.passed = passed;
        orderers = identity.epoch().ordering();
        nonce = host.random().nextLong();
    }

    /** This call must precede any other write, or a crash could leave an emptied disk that looks whole. */
    public void start() {
        if (voteSigner.findsLossOnDisk()) {
            onLoss("its disk is empty, or records a loss");
        } else if (!voteSigner.markVouchesForDisk()) {
            // The next start would find the same, so nothing is recorded, and the right disk or mark can still be put
            // back.
            stage = Stage.LOST;
            reportLoss("its vote mark does not vouch for its data, as when either was restored from a copy");
        }
        askUntilPassed();
    }

    public Stage stage() {
        return stage;
    }

    /** A newcomer has no seat, so it is no part of the quorum. */
    public int answersMissing() {
        return stage == Stage.LOST
                ? orderers.quorum() - answeredIntact.cardinality()
                : orderers.quorum() - (identity.isSeated() ? 1 : 0) - answered.cardinality();
    }

    /** A node that knows its fence but has not reached it could answer too low, and let a peer vote twice. */
    boolean isIntact() {
        return stage == Stage.PASSED && certificates.highestView() >= voteSigner.fence();
    }

    public void ask(NodeId peer) {
        BitSet done = stage == Stage.LOST ? answeredIntact : answered;
        if (isWaiting() && !done.get(peer.index())) {
            host.network().send(peer, new StartRequest(nonce));
        }
    }

    /** Nodes that are themselves starting answer too, or a cluster that lost power could never start again. */
    public void onRequest(Peer peer, StartRequest request, List<Signed<Vote>> itsVotes) {
        host.network().send(peer, new StartAnswer(request.nonce(), isIntact(), certificates.highest(), itsVotes));
    }

    /** An answer that comes after the check has passed may still show a loss. */
    public void onAnswer(NodeId peer, StartAnswer answer) {
        if (answer.nonce() != nonce || checking.get(peer.index()) || answeredIntact.get(peer.index())) {
            return;
        }
        List<VoteCertificate> news = answer.certificates().stream()
                .filter(shown -> certificates.lacks(shown.vote()))
                .toList();
        List<Signed<Vote>> unknownVotes = answer.yourVotes().stream()
                .filter(vote -> identity.isSeated()
                        && vote.signer() == identity.self().index()
                        && voteSigner.wouldHaveKept(vote.statement()))
                .toList();
        OrderingVerifier verifier = identity.verifier().ordering();
        checking.set(peer.index());
        host.workers()
                .run(
                        () -> new Findings(
                                news.stream().map(verifier::certificate).toList(),
                                unknownVotes.stream().map(verifier::vote).toList()),
                        findings -> {
                            checking.clear(peer.index());
                            onAnswerChecked(peer, answer.intact(), findings);
                        });
    }

    private void onAnswerChecked(NodeId peer, boolean intact, Findings findings) {
        for (Verdict<Signed<Vote>> verdict : findings.votes()) {
            switch (verdict) {
                case Verified<Signed<Vote>> vote -> onUnknownVote(vote.value().statement());
                case Rejected<Signed<Vote>>(Fault fault) -> host.monitor().blame(peer, fault);
            }
        }
        for (Verdict<VoteCertificate> verdict : findings.certificates()) {
            switch (verdict) {
                case Verified<VoteCertificate> certificate -> certified.accept(certificate);
                case Rejected<VoteCertificate>(Fault fault) -> host.monitor().blame(peer, fault);
            }
        }
        // A node that wrongly rejects its peers' certificates must not take their answers to mean that it has caught
        // up.
        if (findings.certificates().stream().allMatch(Verdict::holds)) {
            answered.set(peer.index());
            answeredIntact.set(peer.index(), intact);
        }
        passIfAnswered();
    }

    private void onUnknownVote(Vote vote) {
        if (vote.view() > voteSigner.fence()) {
            highestLostView = Math.max(highestLostView, vote.view());
            if (stage != Stage.LOST) {
                onLoss("a peer has shown it a vote of its own that its disk lacks");
            }
        }
    }

    private void onLoss(String cause) {
        boolean wasWaiting = isWaiting();
        stage = Stage.LOST;
        voteSigner.recordLoss();
        reportLoss(cause);
        if (!wasWaiting) {
            askUntilPassed();
        }
    }

    /** A newcomer always starts with an empty disk. */
    private void reportLoss(String cause) {
        if (!identity.isSeated()) {
            return;
        }
        host.monitor().count("disk_losses", 1);
        host.monitor()
                .warn(
                        "this orderer fences itself, because " + cause
                                + ". It votes again once a quorum of intact orderers has answered and their views have passed the fence");
    }

    private void passIfAnswered() {
        if (isWaiting() && answersMissing() <= 0) {
            long fence = stage == Stage.LOST
                    ? Math.max(certificates.highestView() + FENCE_MARGIN_VIEWS, highestLostView)
                    : 0;
            stage = Stage.PASSING;

            voteSigner.raiseFence(fence, () -> {
                if (stage == Stage.PASSING) {
                    stage = Stage.PASSED;
                    host.monitor().gauge("fence", voteSigner.fence());
                    passed.run();
                }
            });
        }
    }

    private boolean isWaiting() {
        return stage == Stage.ASKING || stage == Stage.LOST;
    }

    private void askUntilPassed() {
        if (isWaiting()) {
            identity.others(Layer.ORDERING).forEach(this::ask);
            host.clock().after(RETRY_MILLIS, this::askUntilPassed);
        }
    }
}
