package granary.ordering.vote;

import granary.ordering.chain.BlockTree;
import granary.ordering.chain.CertificateStore;
import granary.ordering.view.ActiveViews;
import granary.ordering.view.DeadlineTimer;
import granary.ordering.view.ViewDeadline;
import granary.ordering.view.ViewState;
import granary.protocol.chain.Block;
import granary.protocol.chain.Vote;
import granary.protocol.chain.Vote.Choice;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.follow.serve.ChainServer;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.genesis.Signed;
import granary.protocol.message.OrderingMessage.Cast;
import granary.protocol.message.OrderingMessage.Certified;
import granary.protocol.message.OrderingMessage.Proposal;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * Lets a view's leader collect its votes and send everybody the certificates, which takes a tenth of the messages. The next
 * leader gets the votes too, since it must know who has the block. Votes are collected only while views succeed, and whatever
 * goes wrong sends them to all. See journal/collected-votes.md.
 */
public final class CollectedVotes {
    /** Votes go to all once so many views in a row have ended without a finalization. */
    private static final int MAX_OPEN_VIEWS = 2;

    /** Links count as short for so many laps after one of this node's blocks was notarized within two thirds of a delay bound. */
    private static final int SHORT_LINK_LAPS = 16;

    private final NodeId self;
    private final Epoch epoch;
    private final Host host;
    private final DeadlineTimer timer;
    private final ViewDeadline deadline;
    private final CertificateStore certificates;
    private final ActiveViews views;
    private final ChainServer server;
    private final List<NodeId> peers;
    private final Predicate<NodeId> isDown;

    /** This node's votes of the near views that only the collectors have. */
    private final List<Signed<Vote>> withheld = new ArrayList<>();

    /** The last view that each peer gave up on, unless a quorum did. */
    private final long[] leftOutViews;

    /** The leaders that have shown that they collect, by sending a finalization of their own view. */
    private final BitSet collectors = new BitSet();

    private long shortLinksUntilView;
    private long lastSentMillis;

    public CollectedVotes(
            NodeIdentity identity,
            Host host,
            DeadlineTimer timer,
            ViewDeadline deadline,
            BlockTree tree,
            ActiveViews views,
            ChainServer server,
            Predicate<NodeId> isDown) {
        this.isDown = isDown;
        self = identity.self();
        epoch = identity.epoch();
        this.host = host;
        this.timer = timer;
        this.deadline = deadline;
        certificates = tree.certificates();
        this.views = views;
        this.server = server;
        peers = epoch.ordering().nodesExcept(self);
        leftOutViews = new long[epoch.ordering().size()];
        Arrays.fill(leftOutViews, Long.MIN_VALUE);
    }

    /** Orderers of earlier releases take a peer whose votes they do not hear for absent. */
    public boolean isActive() {
        return epoch.version() >= ProtocolVersions.THIRD;
    }

    /** Whether this node's vote may go to the collectors alone. The next leader sends its votes to all, to show that it is alive. */
    public boolean mayCollect(ViewState viewState, Choice choice) {
        return choice != Choice.NULLIFY
                && collectors.get(viewState.leader.index())
                && !viewState.votesGoToAll
                && hasFewOpenViews(viewState.view)
                && !leaderAfter(viewState).equals(self)
                && isCollectable(viewState);
    }

    private boolean hasFewOpenViews(long view) {
        return LongStream.range(certificates.finalizedView() + 1, view)
                        .filter(open -> !hasLeaderThatIsDown(open))
                        .limit(MAX_OPEN_VIEWS)
                        .count()
                < MAX_OPEN_VIEWS;
    }

    private boolean isCollectable(ViewState viewState) {
        return isActive()
                && viewState.proposal instanceof Proposal(Block block, var _)
                && LongStream.range(block.header().parentView() + 1, viewState.view)
                        .allMatch(this::hasLeaderThatIsDown)
                && prefersFewMessages(viewState.view);
    }

    /** Whether the links are short or processors scarce, so that messages cost more than message delays do. */
    boolean prefersFewMessages(long view) {
        return view < shortLinksUntilView || host.workers().isCrowded();
    }

    /** Returns whether the sender is the view's collector. One that only seems to collect costs no more than one that stops. */
    public boolean onCertified(NodeId sender, Vote vote) {
        if (views.near(vote.view()).filter(led -> led.leader.equals(sender)).isEmpty()) {
            return false;
        }
        if (vote.choice() == Choice.FINALIZE) {
            collectors.set(sender.index());
        }
        return collectors.get(sender.index());
    }

    /** A peer that was lately left out gets the vote too, so a run of Byzantine collectors can leave it behind only once. */
    void send(ViewState viewState, Signed<Vote> vote) {
        long oldestView = viewState.view - ActiveViews.WINDOW_VIEWS;
        NodeId next = leaderAfter(viewState);
        var audience = new ArrayList<NodeId>();
        for (NodeId peer : peers) {
            if (peer.equals(viewState.leader) || peer.equals(next) || leftOutViews[peer.index()] >= oldestView) {
                audience.add(peer);
            }
        }
        host.network().sendToAll(audience, new Cast(vote));
        withheld.removeIf(earlier -> earlier.statement().view() < oldestView);
        withheld.add(vote);
        lastSentMillis = timer.nowMillis();
        timer.wakeBy(lastSentMillis + patienceMillis());
        host.monitor().count("votes.collected", 1);
    }

    /**
     * Gives up on a collector that is late. Votes that go to all one message delay before the deadline still arrive in time,
     * whatever the leader does with those that it has.
     */
    public void watch(ViewState current) {
        if (!current.votesGoToAll
                && current.proposal != null
                && current.dueMillis != ViewState.NEVER
                && timer.hasCome(current.dueMillis + 2 * deadline.delayMillis())) {
            giveUpOn(current);
        }
        Vote last = withheld.isEmpty() ? null : withheld.getLast().statement();
        if (last != null && certificates.lacks(last) && timer.hasCome(lastSentMillis + patienceMillis())) {
            views.near(last.view()).ifPresent(late -> {
                // The next leaders may be Byzantine too. But on a crowded machine honest ones are often late.
                if (host.workers().isCrowded()) {
                    collectors.clear(late.leader.index());
                } else {
                    collectors.clear();
                    shortLinksUntilView = 0;
                }
                giveUpOn(late);
            });
        }
    }

    /** Sends all peers this view's votes and its parent's. Later leaders can then tell who holds the block that they build on. */
    public void giveUpOn(ViewState viewState) {
        viewState.votesGoToAll = true;
        while (!hasLeaderThatIsDown(viewState.view)
                && !withheld.isEmpty()
                && withheld.getLast().statement().view() >= viewState.view - 1) {
            Signed<Vote> vote = withheld.removeLast();
            if (vote.statement().choice() == Choice.NOTARIZE || certificates.lacks(vote.statement())) {
                host.network().sendToAll(peers, new Cast(vote));
            }
        }
    }

    public void onNullified(ViewState viewState) {
        giveUpOn(viewState);
        Arrays.setAll(leftOutViews, peer -> leftOutViews[peer] == viewState.view ? Long.MIN_VALUE : leftOutViews[peer]);
    }

    /** A Byzantine collector can keep its certificates from some peers, who then see no vote that tells them to ask. */
    public void onVoteToNullify(NodeId peer, long view) {
        if (peer.equals(self) || certificates.isNullified(view)) {
            return;
        }
        leftOutViews[peer.index()] = Math.max(leftOutViews[peer.index()], view);
        List<Signed<Vote>> unseen = withheld.stream()
                .filter(vote -> vote.statement().view() == view)
                .toList();
        unseen.forEach(vote -> host.network().send(peer, new Cast(vote)));
        if (!unseen.isEmpty() && view < certificates.currentView()) {
            certificates.highest().forEach(certificate -> host.network().send(peer, new Certified(certificate)));
        }
    }

    /**
     * Passes on a certificate that this node has made in its own view. Executors get the final block unasked, so they do not
     * wait for the orderers whom they follow to hear of it. This must come before the block is committed.
     */
    public void onGathered(VoteCertificate certificate) {
        Choice choice = certificate.vote().choice();
        ViewState led = views.near(certificate.view()).orElse(null);
        if (led == null || !led.leader.equals(self) || led.proposal == null || choice == Choice.NULLIFY) {
            return;
        }
        if (timer.nowMillis() - led.proposedMillis <= 2 * epoch.timing().delayMillis() / 3) {
            shortLinksUntilView =
                    led.view + (long) SHORT_LINK_LAPS * epoch.ordering().size();
        }
        if (isCollectable(led)) {
            collectors.set(self.index());
            host.network().sendToAll(peers, new Certified(certificate));
            if (choice == Choice.FINALIZE) {
                epoch.execution().nodes().forEach(server::offerNextBlocks);
            }
        }
    }

    /** On a crowded machine the links may be long. */
    private long patienceMillis() {
        return (host.workers().isCrowded() ? 2 : 1) * deadline.delayMillis();
    }

    private NodeId leaderAfter(ViewState viewState) {
        long view = viewState.view + 1;
        while (hasLeaderThatIsDown(view)) {
            view++;
        }
        return views.near(view).orElse(viewState).leader;
    }

    /** Such a view is skipped at once, so the votes around it are collected as if it were not there. */
    private boolean hasLeaderThatIsDown(long view) {
        return views.near(view)
                .filter(viewState -> viewState.proposal == null && isDown.test(viewState.leader))
                .isPresent();
    }
}
