package granary.ordering.sync;

import granary.ordering.chain.BlockTree;
import granary.ordering.chain.CertificateStore;
import granary.ordering.chain.FinalizedChain;
import granary.ordering.view.DeadlineTimer;
import granary.protocol.chain.Block;
import granary.protocol.chain.ChainSegment;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.crypto.Hash;
import granary.protocol.follow.serve.FinalBlocks;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.OrderingMessage.BlockRequest;
import granary.protocol.message.OrderingMessage.HistoryRequest;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.protocol.verify.Fault;
import granary.protocol.verify.OrderingVerifier;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verdict;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Fetches final blocks from peers when this node is behind: up to the tip, then the gaps below, newest first.
 * Executors and leavers can fill a gap too. */
public final class BlockSync {
    /** A peer that sends segments this large is asked again. A peer that sends smaller ones is not. */
    private static final int LARGE_SEGMENT_BYTES = FinalBlocks.MAX_SEGMENT_BYTES / 2;

    /** Even such a peer is replaced after this many turns on average, because it may be slow on purpose. */
    private static final int TURNS_PER_PEER = 8;

    /** Peers can be faster than the disk, and this node's votes wait behind whatever is queued for it. */
    private static final int MAX_UNWRITTEN_SEGMENTS = 2;

    private final Verifier verifier;
    private final Host host;
    private final BlockTree tree;
    private final FinalizedChain chain;
    private final CertificateStore certificates;
    private final BackfillClient backfill;
    private final LogFetcher logs;
    private final Consumer<Verified<VoteCertificate>> certified;
    private final Runnable changed;
    private final boolean votes;
    private final BitSet checking = new BitSet();
    private List<NodeId> preferredPeers = List.of();
    private int unwrittenSegments;
    private boolean readingSalvage;

    /** The last gap whose top block was not among the salvaged ones. */
    private FinalizedChain.@Nullable Gap beyondSalvage;

    public BlockSync(
            NodeIdentity identity,
            Host host,
            DeadlineTimer timer,
            BlockTree tree,
            BackfillClient backfill,
            Consumer<Verified<VoteCertificate>> certified,
            Runnable changed) {
        verifier = identity.verifier();
        logs = new LogFetcher(identity, host, timer);
        this.host = host;
        this.tree = tree;
        chain = tree.chain();
        certificates = tree.certificates();
        this.backfill = backfill;
        this.certified = certified;
        this.changed = changed;
        votes = identity.isSeated();
    }

    /**
     * Byzantine peers may have shown a finalization to this node alone. Its honest peers then hold the blocks without
     * knowing them to be final, and may be unable to finalize another until this node votes again. So it shows them the
     * finalization when they serve no history, and also asks by hash for the blocks that it needs in order to vote.
     */
    public void askForWhatIsMissing() {
        if (certificates.finalizedView() > chain.head().view()) {
            var request = new HistoryRequest(chain.head().height() + 1, Long.MAX_VALUE);
            backfill.want(request, List.of());
            backfill.showIfUnanswered(request, certificates::highest);
        } else {
            chain.highestGap().ifPresentOrElse(this::askFor, logs::wantNothing);
        }
    }

    /** A newcomer hears no votes, so it keeps asking for the blocks above its head once it lacks no others. */
    public void poll() {
        if (chain.missingBlocks() == 0) {
            backfill.want(new HistoryRequest(chain.head().height() + 1, Long.MAX_VALUE), List.of());
        }
    }

    private void askFor(FinalizedChain.Gap gap) {
        if (unwrittenSegments < MAX_UNWRITTEN_SEGMENTS && !triesSalvage(gap)) {
            var request = new HistoryRequest(gap.fromHeight(), gap.throughHeight());
            backfill.wantNow(request, preferredPeers);
            logs.want(gap);
            backfill.showIfUnanswered(request, certificates::highest);
        }
        if (votes && !chain.knowsLiveBatches()) {
            backfill.want(new BlockRequest(gap.above().parent()), List.of());
        }
    }

    /** Returns whether the node's own salvaged blocks may yet fill the top of the gap, so that no peer need be asked. */
    private boolean triesSalvage(FinalizedChain.Gap gap) {
        if (chain.hasSalvage() && !readingSalvage && !gap.equals(beyondSalvage)) {
            readingSalvage = true;
            host.workers().runInBackground(() -> chain.salvagedIn(gap), run -> {
                readingSalvage = false;
                if (run.blocks().isEmpty()) {
                    beyondSalvage = gap;
                } else if (chain.highestGap().equals(Optional.of(gap))) {
                    unwrittenSegments++;
                    chain.fillFromSalvage(gap, run, this::onWritten);
                }
                changed.run();
            });
        }
        return readingSalvage;
    }

    public void onHistory(NodeId sender, ChainSegment segment) {
        if (checking.get(sender.index())
                || !backfill.acceptsHistoryFrom(sender)
                || !(raisesHead(segment) || chain.reachesGap(segment))) {
            return;
        }
        checking.set(sender.index());
        host.workers().run(checkOf(segment), verdict -> {
            checking.clear(sender.index());
            switch (verdict) {
                case Verified<ChainSegment> verified -> take(sender, verified);
                case Rejected<ChainSegment>(Fault fault) -> host.monitor().blame(sender, fault);
            }
        });
    }

    public void onAncestors(Peer source, ChainSegment segment) {
        Optional<Hash> wanted = chain.highestGap().map(gap -> gap.above().parent());
        if (logs.acceptsAnswerFrom(source)
                && wanted.equals(Optional.of(segment.last().digest()))) {
            host.workers().run(() -> verifier.ordering().segmentEndingOn(wanted.orElseThrow(), segment), verdict -> {
                switch (verdict) {
                    case Verified<ChainSegment> verified -> fill(source, verified);
                    case Rejected<ChainSegment>(Fault fault) -> host.monitor().blame(source, fault);
                }
                changed.run();
            });
        }
    }

    private void fill(Peer source, Verified<ChainSegment> verified) {
        if (chain.canFillWith(verified.value())) {
            logs.onFilledBy(source);
            unwrittenSegments++;
            chain.fill(verified, this::onWritten);
        }
    }

    /** A detached segment can only fill a gap, and the block above the gap proves it. */
    private Supplier<Verdict<ChainSegment>> checkOf(ChainSegment segment) {
        if (!segment.isDetached()) {
            return () -> verifier.ordering().segment(segment);
        }
        FinalizedChain.Gap gap = chain.highestGap().orElseThrow();
        return () ->
                verifier.ordering().segmentEndingOn(gap.above().parent(), segment.detachedThrough(gap.throughHeight()));
    }

    private void onWritten() {
        unwrittenSegments--;
        changed.run();
    }

    private boolean raisesHead(ChainSegment segment) {
        return segment.bridge().isEmpty()
                && segment.last().height() > chain.head().height();
    }

    private void take(NodeId sender, Verified<ChainSegment> verified) {
        ChainSegment segment = verified.value();
        long bytes = segment.blocks().stream().mapToLong(Block::bytes).sum();
        boolean again = bytes >= LARGE_SEGMENT_BYTES && host.random().nextInt(TURNS_PER_PEER) != 0;
        preferredPeers = again ? List.of(sender) : List.of();
        if (raisesHead(segment)) {
            // The finalization is written first, so that the head on disk is never above every certificate.
            certified.accept(OrderingVerifier.finalizationOf(verified));
        }
        if (raisesHead(segment)) {
            long headHeight = chain.head().height();
            var _ = tree.extend(
                    segment.blocks().stream()
                            .filter(block -> block.height() > headHeight)
                            .toList(),
                    segment.finalization());
        } else {
            fill(sender, verified);
        }
        changed.run();
    }
}
