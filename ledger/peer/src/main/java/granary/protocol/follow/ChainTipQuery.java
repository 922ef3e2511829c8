package granary.protocol.follow;

import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ChainMessage.Tip;
import granary.protocol.message.ChainMessage.TipRequest;
import granary.protocol.port.Clock;
import granary.protocol.port.Host;
import granary.protocol.verify.Fault;
import granary.protocol.verify.OrderingVerifier;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import java.util.BitSet;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Asks the orderers for the tip of the finalized chain. A Byzantine orderer can only understate it, since a tip counts
 * only with its finalization. So the highest of a quorum of fresh answers is at least as high as what several honest
 * orderers knew when we started.
 *
 * <p>A block may have been final all the same, if few heard of it. But a quorum voted to finalize it, each with a
 * certificate of its view on disk, and an honest one of them is among any quorum that answers. So the highest view that
 * the answers prove is at or above that of every block that was final when we started. A Byzantine orderer can prove no
 * view that has not ended, and later answers do not move the bound.
 */
final class ChainTipQuery {
    /** How often the orderers are asked again until a quorum has named the tip. */
    private static final long RETRY_MILLIS = 500;

    private final Host host;

    private final Runnable rose;
    private final BitSet answered = new BitSet();
    private final BitSet awaited = new BitSet();
    private final BitSet checking = new BitSet();
    private Verifier verifier;
    private Committee orderers;
    private Clock.Timer retry = Clock.Timer.NONE;
    private long nonce;
    private BlockHeader tip;

    /** The latest tip that has come with its finalization. */
    private @Nullable Tip proven;

    private long heightAtStart = Long.MAX_VALUE;
    private long highestView;
    private long viewAtStart = Long.MAX_VALUE;

    ChainTipQuery(Verifier verifier, Host host, Committee orderers, Runnable rose) {
        this.verifier = verifier;
        this.host = host;
        this.orderers = orderers;
        this.rose = rose;
        this.nonce = host.random().nextLong();
        tip = verifier.opening();
    }

    BlockHeader tip() {
        return tip;
    }

    Optional<Tip> proven() {
        return Optional.ofNullable(proven)
                .filter(known -> known.header().epoch() == verifier.epoch().number());
    }

    boolean isReachedAt(long height) {
        return height >= heightAtStart;
    }

    boolean coversStartAt(long view) {
        return view >= viewAtStart;
    }

    /** What a quorum said at the start still holds. A tip of an ended epoch does not, since it may be on a branch that lost. */
    void enter(Verifier next) {
        verifier = next;
        orderers = next.epoch().committee(orderers.layer());
        tip = next.opening();
        if (heightAtStart != Long.MAX_VALUE) {
            heightAtStart = Math.min(heightAtStart, tip.height());
        }
        nonce = host.random().nextLong();
        answered.clear();
    }

    void askUntilQuorumAnswers() {
        retry.cancel();
        if (!hasQuorum()) {
            orderers.nodes().stream()
                    .filter(node -> !answered.get(node.index()))
                    .forEach(this::ask);
            retry = host.clock().after(RETRY_MILLIS, this::askUntilQuorumAnswers);
        }
    }

    /** Forgets the view at the start, and takes a new one from answers that are given from now on. */
    void renewStart() {
        boolean wasAsking = !hasQuorum();
        nonce = host.random().nextLong();
        answered.clear();
        viewAtStart = Long.MAX_VALUE;
        if (!wasAsking) {
            askUntilQuorumAnswers();
        }
    }

    void ask(NodeId orderer) {
        awaited.set(orderer.index());
        host.network().send(orderer, new TipRequest(nonce));
    }

    /** Takes note of a header that is known to be final. */
    void raiseTo(BlockHeader finalized) {
        if (isLater(finalized)) {
            tip = finalized;
        }
    }

    void receive(NodeId orderer, Tip answer) {
        if (answer.nonce() != nonce || !awaited.get(orderer.index()) || checking.get(orderer.index())) {
            return;
        }
        awaited.clear(orderer.index());
        VoteCertificate finalization = answer.finalization();
        // A tip that is only higher moves nothing, but is checked so that a forger is named.
        if (finalization == null
                || answer.header().epoch() < verifier.epoch().number()
                || !(isLater(answer.header()) || answer.header().height() > tip.height())) {
            checkLatest(orderer, answer);
            return;
        }
        checking.set(orderer.index());
        // The epoch may end before the task runs, and an answer is judged by the one in which it was given.
        OrderingVerifier ordering = verifier.ordering();
        host.workers().run(() -> ordering.finalized(answer.header(), finalization), verdict -> {
            checking.clear(orderer.index());
            switch (verdict) {
                case Rejected<BlockHeader>(Fault fault) -> host.monitor().blame(orderer, fault);
                case Verified<BlockHeader> header -> {
                    if (isLater(header.value())) {
                        proven = answer;
                    }
                    raiseTo(header.value());
                    checkLatest(orderer, answer);
                    rose.run();
                }
            }
        });
    }

    private void checkLatest(NodeId orderer, Tip answer) {
        VoteCertificate latest = answer.latest();
        if (hasQuorum() || latest == null || latest.view() <= Math.max(highestView, tip.view())) {
            count(orderer, answer);
            return;
        }
        checking.set(orderer.index());
        OrderingVerifier ordering = verifier.ordering();
        host.workers().run(() -> ordering.certificate(latest), verdict -> {
            checking.clear(orderer.index());
            switch (verdict) {
                case Rejected<VoteCertificate>(Fault fault) -> host.monitor().blame(orderer, fault);
                case Verified<VoteCertificate> certificate -> {
                    highestView = Math.max(highestView, certificate.value().view());
                    count(orderer, answer);
                }
            }
        });
    }

    private void count(NodeId orderer, Tip answer) {
        if (answer.nonce() != nonce) {
            return;
        }
        answered.set(orderer.index());
        if (hasQuorum()) {
            heightAtStart = Math.min(heightAtStart, tip.height());
            viewAtStart = Math.min(viewAtStart, Math.max(highestView, tip.view()));
        }
    }

    /**
     * Along one chain, time and height rise together. But a branch that a recovery gave up may be the higher for long, and
     * retired keys can finalize a block of any time in their own epoch.
     */
    private boolean isLater(BlockHeader block) {
        return block.epoch() >= verifier.epoch().number() && block.timeMillis() > tip.timeMillis();
    }

    boolean hasQuorum() {
        return answered.cardinality() >= orderers.quorum();
    }
}
