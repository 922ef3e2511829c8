package granary.ordering.consensus;

import granary.ordering.chain.Ancestry;
import granary.ordering.chain.BlockTree;
import granary.ordering.chain.CertificateStore;
import granary.ordering.proposal.AcknowledgementDemand;
import granary.ordering.proposal.AcknowledgementPool;
import granary.ordering.proposal.BackPressure;
import granary.ordering.proposal.BlockBuilder;
import granary.ordering.proposal.HolderPace;
import granary.ordering.proposal.ProposalSchedule;
import granary.ordering.proposal.ProposalValidator;
import granary.ordering.sync.BackfillClient;
import granary.ordering.sync.BackfillServer;
import granary.ordering.sync.BlockSync;
import granary.ordering.sync.MissingAncestry;
import granary.ordering.sync.NotarizationAnnouncer;
import granary.ordering.sync.ParentRelay;
import granary.ordering.view.ActiveViews;
import granary.ordering.view.DeadlineTimer;
import granary.ordering.view.DelayProbe;
import granary.ordering.view.ViewDeadline;
import granary.ordering.view.ViewState;
import granary.ordering.vote.CodedProposals;
import granary.ordering.vote.CollectedVotes;
import granary.ordering.vote.LatestVotes;
import granary.ordering.vote.RollbackCheck;
import granary.ordering.vote.SignatureCheckQueue;
import granary.ordering.vote.VoteBroadcaster;
import granary.ordering.vote.VoteCollector;
import granary.ordering.vote.VoteSigner;
import granary.protocol.certificate.Acknowledgement;
import granary.protocol.chain.Block;
import granary.protocol.chain.ChainSegment;
import granary.protocol.chain.Vote;
import granary.protocol.chain.Vote.Choice;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.evidence.store.EvidenceStore;
import granary.protocol.follow.serve.ChainServer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.Signed;
import granary.protocol.message.ExecutionMessage.Progress;
import granary.protocol.message.NodeStatus;
import granary.protocol.message.OrderingMessage;
import granary.protocol.message.OrderingMessage.BlockBody;
import granary.protocol.message.OrderingMessage.BlockRequest;
import granary.protocol.message.OrderingMessage.Cast;
import granary.protocol.message.OrderingMessage.CertificatesRequest;
import granary.protocol.message.OrderingMessage.Certified;
import granary.protocol.message.OrderingMessage.Echo;
import granary.protocol.message.OrderingMessage.EchoRequest;
import granary.protocol.message.OrderingMessage.History;
import granary.protocol.message.OrderingMessage.HistoryRequest;
import granary.protocol.message.OrderingMessage.ProposalPiece;
import granary.protocol.message.OrderingMessage.Proposed;
import granary.protocol.message.OrderingMessage.StartAnswer;
import granary.protocol.message.OrderingMessage.StartRequest;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import java.util.List;

/**
 * One replica of the Simplex BFT consensus protocol. It handles the peers' messages, and applies every rule again after
 * each change.
 */
public final class Simplex {
    private final NodeIdentity identity;
    private final Host host;
    private final DeadlineTimer timer;
    private final DelayProbe probe;
    private final ViewDeadline deadline;
    private final BlockTree tree;
    private final CertificateStore certificates;
    private final VoteSigner voteSigner;
    private final ChainServer server;
    private final BackfillServer backfillServer;
    private final SignatureCheckQueue checks;
    private final ActiveViews activeViews;
    private final AcknowledgementPool pool;
    private final AcknowledgementDemand demand;
    private final BackPressure pressure;
    private final HolderPace pace;
    private final ProposalSchedule schedule;
    private final BlockBuilder builder;
    private final ProposalValidator validator;
    private final VoteCollector voteCollector;
    private final VoterActivity voterActivity;
    private final LatestVotes latestVotes = new LatestVotes();
    private final LeaderFailureDetector failureDetector;
    private final BackfillClient backfill;
    private final BlockSync blockSync;
    private final MissingAncestry missing;
    private final ParentRelay relay;
    private final NotarizationAnnouncer announcer;
    private final CollectedVotes collected;
    private final CodedProposals coded;
    private final VoteBroadcaster broadcaster;
    private final Voter voter;
    private final RollbackCheck rollbackCheck;
    private final OrderingReadiness readiness;
    private final EpochEnd end;
    private long enteredView;
    private long settledView;
    private long settledHeight;
    private boolean stopped;

    public Simplex(
            NodeIdentity identity,
            Host host,
            Disk disk,
            BlockTree tree,
            VoteSigner voteSigner,
            EvidenceStore evidenceStore,
            ChainServer server) {
        this.identity = identity;
        this.host = host;
        this.tree = tree;
        this.server = server;
        this.voteSigner = voteSigner;
        settledHeight = tree.chain().head().height();
        certificates = tree.certificates();
        Verifier verifier = identity.verifier();
        timer = new DeadlineTimer(host.clock(), this::step);
        probe = new DelayProbe(identity.epoch(), identity.self(), host);
        deadline = new ViewDeadline(identity.epoch(), identity.self(), host, probe);

        checks = new SignatureCheckQueue(host.workers());
        activeViews = new ActiveViews(identity.epoch(), certificates);
        pool = new AcknowledgementPool(identity.verifier(), host, tree.chain());
        pace = new HolderPace(identity.epoch());
        pressure = new BackPressure(identity.epoch(), host.clock(), tree.chain(), activeViews, pace);
        demand = new AcknowledgementDemand(identity, host, activeViews, tree.chain());
        schedule = new ProposalSchedule(identity.epoch(), pace, host.clock(), pool, demand);
        builder = new BlockBuilder(verifier, host, pool, pressure, demand);
        validator = new ProposalValidator(verifier, host, tree, pressure, timer, probe, this::step);
        voteCollector = new VoteCollector(identity, host, checks, certificates, probe, this::onGathered, evidence -> {
            evidenceStore.keep(evidence);
            step();
        });
        voterActivity = new VoterActivity(identity.epoch().ordering());
        failureDetector =
                new LeaderFailureDetector(identity, host, timer, schedule, deadline, voterActivity, voteCollector);
        backfill = new BackfillClient(identity, host, timer, deadline);
        blockSync = new BlockSync(identity, host, timer, tree, backfill, this::adopt, this::step);
        missing = new MissingAncestry(identity, certificates, backfill, blockSync);
        relay = new ParentRelay(identity, host, timer, deadline, activeViews, tree, voteCollector);
        announcer = new NotarizationAnnouncer(identity, host, timer, deadline, tree);
        collected =
                new CollectedVotes(identity, host, timer, deadline, tree, activeViews, server, failureDetector::isDown);
        coded = new CodedProposals(
                identity, host, tree, activeViews, deadline, collected, this::onProposal, this::step);
        broadcaster = new VoteBroadcaster(
                identity, host.network(), voteSigner, tree, activeViews, collected, coded, this::onOwnVote);
        voter = new Voter(
                identity.self(),
                timer,
                voteSigner,
                tree,
                validator,
                schedule,
                failureDetector,
                new DeadlineGrace(identity.epoch(), timer, voteCollector, coded),
                probe,
                backfill,
                broadcaster,
                collected,
                builder);
        rollbackCheck = new RollbackCheck(identity, host, voteSigner, certificates, this::adopt, this::step);
        readiness = new OrderingReadiness(
                identity.epoch().ordering(), host.clock(), disk, rollbackCheck, voteSigner, tree, deadline);
        backfillServer = new BackfillServer(host, tree);
        end = new EpochEnd(host, tree.chain(), server, broadcaster);
    }

    public void start() {
        rollbackCheck.start();
        activeViews.follow(tree.chain());
        enterCurrentView();
        certificates.downFrom(Long.MAX_VALUE).limit(ActiveViews.WINDOW_VIEWS).forEach(this::noteVoters);
        step();
    }

    /** Ends this epoch's replica. The disk's callbacks still come, and must leave the chain and the signer to the next one. */
    public void stop() {
        stopped = true;
    }

    public boolean holdsWholeChain() {
        return readiness.holdsWholeChain();
    }

    public NodeStatus status() {
        readiness.report(host.monitor());
        return readiness.status();
    }

    /**
     * Whether this node may report the chain's tip, because it has ruled out or recovered from a rollback. The peers
     * that it has heard may all be as far behind as it is, and only its fence tells how far the chain came.
     */
    public boolean hasCaughtUp() {
        return voteSigner.isOpen() && tree.chain().head().view() >= voteSigner.fence();
    }

    public void onAcknowledged(Acknowledgement acknowledgement, boolean atHalfPace) {
        pace.report(acknowledgement.holder(), atHalfPace);
        ViewState viewState = activeViews.current();
        if (pool.add(acknowledgement, viewState.leader.equals(identity.self()))
                && viewState.proposal == null
                && !voteSigner.hasCast(Choice.NOTARIZE, viewState.view)) {
            step();
        }
    }

    /** Records an executor's progress, which may lift the backpressure that holds back a vote for the proposal. */
    public void onProgress(NodeId executor, Progress progress) {
        pressure.report(executor, progress);
        ViewState viewState = activeViews.current();
        if (viewState.certified && !voteSigner.hasCast(Choice.NOTARIZE, viewState.view)) {
            step();
        }
    }

    public void onAncestors(Peer source, ChainSegment segment) {
        blockSync.onAncestors(source, segment);
    }

    public void onNewcomerStart(Peer newcomer, StartRequest request) {
        rollbackCheck.onRequest(newcomer, request, List.of());
    }

    public void receive(NodeId sender, OrderingMessage message) {
        switch (message) {
            case Proposed proposal -> onProposal(sender, proposal);
            case ProposalPiece piece -> coded.onPiece(sender, piece);
            case Cast(var vote) -> onCast(sender, vote);
            case Certified(var certificate) -> onCertified(sender, certificate);
            case BlockBody(var block) -> onBlockBody(sender, block);
            case History(var segment) -> blockSync.onHistory(sender, segment);
            case CertificatesRequest request -> backfillServer.onCertificatesRequest(sender, request);
            case BlockRequest request -> backfillServer.onBlockRequest(sender, request);
            case HistoryRequest request -> server.onHistoryRequest(sender, request);
            case StartRequest request -> {
                voterActivity.onStarted(sender);
                rollbackCheck.onRequest(sender, request, latestVotes.of(sender));
            }
            case StartAnswer answer -> rollbackCheck.onAnswer(sender, answer);
            case EchoRequest request -> probe.onRequest(sender, request);
            case Echo echo -> onEcho(sender, echo);
        }
    }

    public void onConnected(NodeId peer) {
        rollbackCheck.ask(peer);
        deadline.onConnected(peer);
        if (voteSigner.isOpen()) {
            broadcaster.resendTo(peer);
        }
    }

    public void step() {
        if (stopped) {
            return;
        }
        timer.clear();
        relay.holdIfNeeded();
        tree.commit(this::step);
        settle();
        activeViews.follow(tree.chain());
        enterCurrentView();
        readiness.update();
        if (!voteSigner.isOpen() && readiness.hasCaughtUp()) {
            voteSigner.open();
            broadcaster.resendToAll();
        }
        if (tree.chain().hasEnded()) {
            end.announce();
            blockSync.askForWhatIsMissing();
            backfill.forgetTheRest();
            return;
        }
        ViewState viewState = activeViews.current();
        Ancestry tip = tree.tip();
        voter.step(viewState, tip, activeViews.sinceLastNotarized());
        failureDetector.watch(viewState);
        collected.watch(viewState);
        demand.watch(viewState, tip, timer);
        relay.sendToLeaders(viewState, tip);
        announcer.step();
        missing.askFor(viewState, tip);
    }

    private void onOwnVote(OrderingMessage vote) {
        if (!stopped) {
            receive(identity.self(), vote);
        }
    }

    private void onEcho(NodeId sender, Echo echo) {
        probe.onEcho(sender, echo);
        if (failureDetector.onEcho(sender, echo)) {
            step();
        }
    }

    private void onProposal(NodeId sender, Proposed proposal) {
        if (proposal.vote().signer() != sender.index()) {
            host.monitor().blame(sender, Fault.BAD_PROPOSAL);
            return;
        }
        probe.onProposal(sender, proposal.vote().statement().view());
        activeViews.near(proposal.vote().statement().view()).ifPresent(viewState -> {
            if (sender.equals(viewState.leader)) {
                validator.onProposal(viewState, proposal);
            } else if (activeViews.order().isPublic(viewState.view)) {
                host.monitor().blame(sender, Fault.BAD_PROPOSAL);
            } else if (!activeViews.order().isSettled(viewState.view)) {
                viewState.rivalProposers.add(sender);
            }
        });
        if (sender.equals(identity.self())) {
            relay.sendToVoters(proposal);
        }
        onCast(sender, proposal.vote());
        step();
    }

    private void onCast(NodeId sender, Signed<Vote> signed) {
        if (signed.signer() != sender.index()) {
            voteCollector.compare(sender, signed);
            return;
        }
        Vote vote = signed.statement();
        voterActivity.heard(sender.index(), vote.view());
        latestVotes.note(signed);
        boolean counted = voteCollector.add(signed);
        if (counted && vote.choice() == Choice.NOTARIZE) {
            broadcaster.exposeSecondProposal(sender, vote);
        } else if (counted && vote.choice() == Choice.NULLIFY) {
            collected.onVoteToNullify(sender, vote.view());
        }
        ViewState viewState = activeViews.current();
        boolean isAhead =
                vote.view() > viewState.view || (vote.view() == viewState.view && vote.choice() == Choice.FINALIZE);
        int faults = identity.epoch().ordering().faults();
        boolean worthAsking = isAhead
                && viewState.peersAhead.add(sender)
                && (viewState.peersAhead.size() == 1 || viewState.peersAhead.size() == faults + 1);
        boolean mayEndWait = sender.equals(viewState.leader) || viewState.graceEndMillis != ViewState.NEVER;
        if (worthAsking || (counted && vote.choice() == Choice.NULLIFY && mayEndWait)) {
            step();
        }
    }

    /** The requested digest came from a certificate, or from a block under one, so the block needs no other check. */
    private void onBlockBody(NodeId sender, Block block) {
        if (backfill.isRequesting(new BlockRequest(block.digest()))) {
            tree.pending().hold(block);
            step();
        } else if (!validator.isOversized(block)) {
            relay.onUnasked(sender, block);
        }
    }

    /** A collector may keep its certificate from the next leader. */
    private void onCertified(NodeId sender, VoteCertificate certificate) {
        boolean isCollected = collected.onCertified(sender, certificate.vote());
        voteCollector.check(sender, certificate, isCollected ? this::adoptAndShowLeader : this::adopt);
    }

    private void onGathered(Verified<VoteCertificate> verified) {
        collected.onGathered(verified.value());
        adoptAndShowLeader(verified);
    }

    private void adoptAndShowLeader(Verified<VoteCertificate> verified) {
        boolean opensView = verified.value().view() >= certificates.currentView();
        adopt(verified);
        if (opensView) {
            broadcaster.showLeader(activeViews.current(), verified.value());
        }
    }

    private void adopt(Verified<VoteCertificate> verified) {
        Vote vote = verified.value().vote();
        if (certificates.lacks(vote)) {
            if (vote.choice() == Choice.NULLIFY) {
                activeViews.near(vote.view()).ifPresent(collected::onNullified);
            }
            if (vote.view() == certificates.currentView()) {
                failureDetector.onEnded(activeViews.current(), vote);
                voter.onViewEnded(vote);
            } else if (vote.choice() == Choice.NOTARIZE && certificates.isNullified(vote.view())) {
                activeViews.near(vote.view()).ifPresent(failureDetector::onNotarizedLate);
            }
            certificates.add(verified);
            enterCurrentView();
            noteVoters(verified.value());
            if (vote.choice() != Choice.NULLIFY) {
                activeViews.near(vote.view()).ifPresent(schedule::onNotarized);
            }
            step();
        }
    }

    private void noteVoters(VoteCertificate certificate) {
        for (Signed<Vote> vote : LatestVotes.in(certificate)) {
            voterActivity.heard(vote.signer(), certificate.view());
            latestVotes.note(vote);
        }
    }

    private void enterCurrentView() {
        ViewState viewState = activeViews.current();
        if (viewState.view > enteredView) {
            enteredView = viewState.view;
            boolean allWereHeard = !collected.isActive() || certificates.isNullified(viewState.view - 1);
            voterActivity.enter(viewState, allWereHeard, host.clock().steadyMillis());
            activeViews.prune();
            demand.onNewView();
            voteCollector.prune();
            host.monitor().gauge("view", viewState.view);
            host.monitor().gauge("leader", viewState.leader.index());
        }
    }

    /** Prunes what the newly final blocks have made needless, and passes them to the parts that wait for them. */
    private void settle() {
        long view = tree.chain().head().view();
        if (view > settledView && !tree.chain().hasEnded()) {
            settledView = view;
            deadline.onFinalized();
            server.serveParked();
            tree.prune();
            voteSigner.pruneThrough(view);
            for (Block block : tree.chain().recent().above(settledHeight)) {
                pressure.onFinal(block);
                builder.onFinal(block);
            }
            pool.prune();
            settledHeight = tree.chain().head().height();
            host.monitor().gauge("pool", pool.size());
        }
    }
}
