package granary.ordering;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.chain.Block;
import granary.protocol.chain.Vote;
import granary.protocol.chain.Vote.Choice;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.follow.ExecutionLag;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Signed;
import granary.protocol.locker.EvidenceLocker;
import granary.protocol.message.NodeStatus;
import granary.protocol.message.OrderingMessage;
import granary.protocol.message.OrderingMessage.BlockBody;
import granary.protocol.message.OrderingMessage.BlockRequest;
import granary.protocol.message.OrderingMessage.Cast;
import granary.protocol.message.OrderingMessage.CertificatesRequest;
import granary.protocol.message.OrderingMessage.Certified;
import granary.protocol.message.OrderingMessage.History;
import granary.protocol.message.OrderingMessage.HistoryRequest;
import granary.protocol.message.OrderingMessage.Proposal;
import granary.protocol.message.OrderingMessage.StartAnswer;
import granary.protocol.message.OrderingMessage.StartRequest;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.port.Identity;
import granary.protocol.verify.Fault;
import granary.protocol.verify.OrderingVerifier;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import java.util.List;

/** One orderer's part in Simplex: it takes in what the peers say, and after each change applies every rule again. */
final class Simplex {
    private final Identity identity;
    private final Host host;
    private final Alarm alarm;
    private final BlockTree tree;
    private final Certificates certificates;
    private final Guard guard;
    private final ChainServer server;
    private final Helpdesk helpdesk;
    private final Checks checks;
    private final Rounds rounds;
    private final Pool pool;
    private final Admission admission;
    private final Tally tally;
    private final Attendance attendance;
    private final LatestVotes latestVotes = new LatestVotes();
    private final LeaderWatch watch;
    private final Backfill backfill;
    private final Refill refill;
    private final Routes routes;
    private final Outbox outbox;
    private final Voter voter;
    private final StartCheck startCheck;
    private final Readiness readiness;
    private long enteredView;
    private long settledView;

    Simplex(
            Identity identity,
            Host host,
            Disk disk,
            BlockTree tree,
            ExecutionLag lag,
            EvidenceLocker locker,
            ChainServer server) {
        this.identity = identity;
        this.host = host;
        this.tree = tree;
        this.server = server;
        certificates = tree.certificates();
        Verifier verifier = identity.verifier();
        alarm = new Alarm(host.clock(), this::step);
        var timeouts = new Timeouts(identity.genesis().ordering());
        guard = new Guard(identity, disk, certificates);
        checks = new Checks(host.workers());
        rounds = new Rounds(identity.genesis(), certificates);
        pool = new Pool(identity.genesis(), host, tree.chain());
        var pace = new Pace(host.clock(), tree.chain(), pool, lag, timeouts);
        admission = new Admission(verifier, host, checks, tree, pool, pace, alarm, this::step);
        tally = new Tally(verifier, host, checks, certificates, this::onGathered, evidence -> {
            locker.keep(evidence);
            step();
        });
        attendance = new Attendance(identity.genesis().ordering());
        watch = new LeaderWatch(identity, host, alarm, pace, timeouts, attendance, tally);
        backfill = new Backfill(identity, host, alarm, timeouts);
        refill = new Refill(verifier, host, tree, backfill, this::adopt, this::step);
        routes = new Routes(identity, host, alarm, certificates, rounds, timeouts);
        outbox = new Outbox(
                identity, host.network(), guard, tree, rounds, routes, message -> receive(identity.self(), message));
        voter = new Voter(identity.self(), alarm, guard, tree, admission, pace, watch, backfill, outbox, timeouts);
        startCheck = new StartCheck(identity, host, guard, certificates, this::adopt, this::step);
        readiness = new Readiness(host.clock(), disk, startCheck, guard, tree);
        helpdesk = new Helpdesk(host, tree);
    }

    void start() {
        startCheck.start();
        enterCurrentView();
        certificates.downFrom(Long.MAX_VALUE).limit(Rounds.WINDOW_VIEWS).forEach(this::noteVoters);
        step();
    }

    NodeStatus status() {
        readiness.report(host.monitor());
        return readiness.status();
    }

    /** Whether its word on the tip of the chain can no longer be that of an old or empty disk. */
    boolean hasCaughtUp() {
        return guard.isOpen();
    }

    void onAvailable(NodeId sender, AvailabilityCertificate certificate) {
        admission.onAvailable(sender, certificate, rounds.current().leader.equals(identity.self()));
    }

    void receive(NodeId sender, OrderingMessage message) {
        switch (message) {
            case Proposal proposal -> onProposal(sender, proposal);
            case Cast(var vote) -> onCast(sender, vote);
            case Certified(var certificate) -> onCertified(sender, certificate);
            case BlockBody(var block) -> onBlockBody(block);
            case History(var segment) -> refill.onHistory(sender, segment);
            case CertificatesRequest request -> helpdesk.onCertificatesRequest(sender, request);
            case BlockRequest request -> helpdesk.onBlockRequest(sender, request);
            case HistoryRequest request -> server.onHistoryRequest(sender, request);
            case StartRequest request -> onStartRequest(sender, request);
            case StartAnswer answer -> startCheck.onAnswer(sender, answer);
        }
    }

    void onConnected(NodeId peer) {
        startCheck.ask(peer);
        if (guard.isOpen()) {
            outbox.resendTo(peer);
        }
    }

    void step() {
        alarm.clear();
        tree.commit();
        settle();
        enterCurrentView();
        readiness.update();
        if (!guard.isOpen() && readiness.hasCaughtUp()) {
            guard.open();
            outbox.resendToAll();
        }
        Round round = rounds.current();
        Ancestry tip = tree.tip();
        voter.step(round, tip);
        askForWhatIsMissing(round, tip);
    }

    private void onStartRequest(NodeId sender, StartRequest request) {
        watch.onStarting(sender);
        startCheck.onRequest(sender, request, latestVotes.of(sender));
    }

    private void onProposal(NodeId sender, Proposal proposal) {
        if (proposal.vote().signer() != sender.index()) {
            host.monitor().blame(sender, Fault.BAD_PROPOSAL);
            return;
        }
        rounds.near(proposal.vote().statement().view())
                .ifPresent(round -> admission.onProposal(sender, round, proposal));
        onCast(sender, proposal.vote());
        step();
    }

    private void onCast(NodeId sender, Signed<Vote> signed) {
        if (signed.signer() != sender.index()) {
            tally.compare(sender, signed);
            return;
        }
        Vote vote = signed.statement();
        attendance.heard(sender.index(), vote.view());
        latestVotes.note(signed);
        boolean counted = tally.add(signed);
        if (counted && vote.choice() == Choice.NOTARIZE) {
            exposeSecondProposal(sender, vote);
        }
        Round round = rounds.current();
        boolean isAhead = vote.view() > round.view || (vote.view() == round.view && vote.choice() == Choice.FINALIZE);
        boolean firstAhead = isAhead && round.peersAhead.add(sender) && round.peersAhead.size() == 1;
        if (firstAhead || (counted && vote.choice() == Choice.NULLIFY && sender.equals(round.leader))) {
            step();
        }
    }

    /** A peer that votes for another block was sent another proposal. With ours it has both halves of the evidence. */
    private void exposeSecondProposal(NodeId peer, Vote vote) {
        rounds.near(vote.view())
                .filter(round -> !round.leader.equals(peer))
                .map(round -> round.proposal)
                .filter(ours -> ours.vote().statement().conflictsWith(vote))
                .ifPresent(ours -> host.network().send(peer, new Cast(ours.vote())));
    }

    private void onCertified(NodeId sender, VoteCertificate certificate) {
        if (certificate.voters().count() > identity.genesis().ordering().size()) {
            host.monitor().blame(sender, Fault.UNKNOWN_SIGNER);
            return;
        }
        OrderingVerifier verifier = identity.verifier().ordering();
        checks.submit(
                sender,
                new Checks.Check<>(
                        certificate.vote(),
                        () -> certificates.lacks(certificate.vote()),
                        () -> verifier.certificate(certificate),
                        verdict -> {
                            switch (verdict) {
                                case Verified<VoteCertificate> verified -> {
                                    LatestVotes.in(certificate).forEach(vote -> tally.compare(sender, vote));
                                    adopt(verified, routes.collects(sender, certificate.vote()));
                                }
                                case Rejected<VoteCertificate>(Fault fault) ->
                                    host.monitor().blame(sender, fault);
                            }
                        }));
    }

    /** Its digest came from a certificate, or from a block under one, so the block needs no other check. */
    private void onBlockBody(Block block) {
        if (backfill.isPursuing(new BlockRequest(block.digest()))) {
            tree.pending().hold(block);
            step();
        }
    }

    private void onGathered(Verified<VoteCertificate> verified) {
        boolean collecting = routes.collects(identity.self(), verified.value().vote());
        if (collecting) {
            outbox.publish(verified.value());
        }
        adopt(verified, collecting);
    }

    private void adopt(Verified<VoteCertificate> verified) {
        adopt(verified, false);
    }

    private void adopt(Verified<VoteCertificate> verified, boolean fromCollector) {
        Vote vote = verified.value().vote();
        if (certificates.lacks(vote)) {
            boolean firstForItsBlock = vote.choice() != Choice.NULLIFY && certificates.notarized(vote.view()) == null;
            certificates.add(verified);
            routes.onCertificate(vote, fromCollector);
            enterCurrentView();
            noteVoters(verified.value());
            if (firstForItsBlock) {
                rounds.near(vote.view()).ifPresent(round -> watch.onNotarized(round, vote.block()));
            }
            step();
        }
    }

    private void noteVoters(VoteCertificate certificate) {
        if (certificate.vote().choice() == Choice.NULLIFY) {
            attendance.onRollCall(certificate.view(), host.clock().steadyMillis());
        }
        for (Signed<Vote> vote : LatestVotes.in(certificate)) {
            attendance.heard(vote.signer(), certificate.view());
            latestVotes.note(vote);
        }
    }

    private void enterCurrentView() {
        Round round = rounds.current();
        if (round.view > enteredView) {
            enteredView = round.view;
            attendance.enter(round.view);
            rounds.prune();
            tally.prune();
            if (round.leader.equals(identity.self())) {
                admission.onLeading();
            }
            host.monitor().gauge("view", round.view);
            host.monitor().gauge("leader", round.leader.index());
        }
    }

    /** Forgets what the final blocks have made needless, and hands those to whoever waits for them. */
    private void settle() {
        long view = tree.chain().head().view();
        if (view > settledView) {
            settledView = view;
            server.serveParked();
            tree.prune();
            guard.pruneThrough(view);
            pool.prune();
            watch.onFinalization();
            host.monitor().gauge("pool", pool.size());
        }
    }

    private void askForWhatIsMissing(Round round, Ancestry tip) {
        if (!round.peersAhead.isEmpty()) {
            backfill.want(new CertificatesRequest(round.view - 1, Long.MAX_VALUE), round.peersAhead);
        }
        if (tip instanceof Ancestry.Missing(var request)) {
            backfill.want(request, List.of());
        }
        refill.askForWhatIsMissing();
        backfill.forgetTheRest();
    }
}
