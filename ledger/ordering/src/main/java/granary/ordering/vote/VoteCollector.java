package granary.ordering.vote;

import granary.ordering.chain.CertificateStore;
import granary.ordering.view.ActiveViews;
import granary.ordering.view.DelayProbe;
import granary.protocol.chain.Vote;
import granary.protocol.chain.Vote.Choice;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.evidence.Evidence;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Signed;
import granary.protocol.message.OrderingMessage.Cast;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.protocol.verify.Fault;
import granary.protocol.verify.KnownForgers;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Collects votes into quorum certificates and detects equivocation, in the views around the current one. Each orderer
 * has one vote of each kind in a view, however often it is sent. Signatures are checked together, once enough votes
 * agree, and only as many as the certificate needs.
 */
public final class VoteCollector {
    /**
     * An equivocator is skipped for this many views, which is minutes under load. The penalty ends because an honest
     * node can equivocate once, after a rollback that no peer could show it.
     */
    private static final long EQUIVOCATOR_VIEWS = 2048;

    /** So many certificates in each view are checked without waking a worker. A collector sends two. */
    private static final int MAX_BRIEF_CHECKS = 2;

    private final NodeId self;
    private final Verifier verifier;
    private final Host host;
    private final SignatureCheckQueue checks;
    private final CertificateStore certificates;
    private final DelayProbe probe;
    private final Consumer<Verified<VoteCertificate>> certified;
    private final Consumer<Verified<Evidence>> onEquivocation;
    private final NavigableMap<Long, Ballots> byView = new TreeMap<>();
    private final Map<NodeId, Long> equivocatorUntilView = new HashMap<>();
    private final KnownForgers forgers = new KnownForgers();
    private long briefChecks;

    private static final class Ballots {
        final Map<Integer, List<Signed<Vote>>> byVoter = new HashMap<>();
        final Map<Vote, Count> counts = new HashMap<>();
        final BitSet provenFaulty = new BitSet();
    }

    private static final class Count {
        final List<Signed<Vote>> unchecked = new ArrayList<>();
        final List<Verified<Signed<Vote>>> checked = new ArrayList<>();
        boolean checking;
    }

    public VoteCollector(
            NodeIdentity identity,
            Host host,
            SignatureCheckQueue checks,
            CertificateStore certificates,
            DelayProbe probe,
            Consumer<Verified<VoteCertificate>> certified,
            Consumer<Verified<Evidence>> onEquivocation) {
        self = identity.self();
        verifier = identity.verifier();
        this.host = host;
        this.checks = checks;
        this.certificates = certificates;
        this.probe = probe;
        this.certified = certified;
        this.onEquivocation = onEquivocation;
    }

    /**
     * Adds a vote, and returns whether it was counted. The vote must come from the voter's own link, so that nobody can
     * use up another's place.
     */
    public boolean add(Signed<Vote> signed) {
        Vote vote = signed.statement();
        if (!ActiveViews.isNear(vote.view(), certificates.currentView())) {
            return false;
        }
        Ballots ballots = byView.computeIfAbsent(vote.view(), _ -> new Ballots());
        compare(NodeId.ordering(signed.signer()), signed);
        List<Signed<Vote>> earlier = ballots.byVoter.computeIfAbsent(signed.signer(), _ -> new ArrayList<>());
        for (Signed<Vote> other : earlier) {
            if (other.statement().choice() == vote.choice()) {
                return false;
            }
        }
        earlier.add(signed);
        Count count = ballots.counts.computeIfAbsent(vote, _ -> new Count());
        count.unchecked.add(signed);
        certifyIfEnough(vote, count);
        return true;
    }

    /** Checks a certificate that a peer has sent, unless this node has one like it. */
    public void check(NodeId sender, VoteCertificate certificate, Consumer<Verified<VoteCertificate>> valid) {
        if (certificate.voters().count() > verifier.epoch().ordering().size()) {
            host.monitor().blame(sender, Fault.UNKNOWN_SIGNER);
            return;
        }
        boolean isBrief = certificates.lacks(certificate.vote()) && briefChecks++ < MAX_BRIEF_CHECKS;
        checks.submit(
                sender,
                new SignatureCheckQueue.Check<>(
                        certificate.vote(),
                        () -> certificates.lacks(certificate.vote()),
                        () -> verifier.ordering().certificate(certificate),
                        verdict -> {
                            switch (verdict) {
                                case Verified<VoteCertificate> verified -> {
                                    LatestVotes.in(certificate).forEach(vote -> compare(sender, vote));
                                    valid.accept(verified);
                                }
                                case Rejected<VoteCertificate>(Fault fault) ->
                                    host.monitor().blame(sender, fault);
                            }
                        },
                        isBrief));
    }

    /** Checks a vote that came by any route for equivocation. A node leaves it to its peers to accuse it. */
    public void compare(NodeId witness, Signed<Vote> vote) {
        Ballots ballots = byView.get(vote.statement().view());
        if (ballots != null && vote.signer() != self.index()) {
            for (Signed<Vote> earlier : ballots.byVoter.getOrDefault(vote.signer(), List.of())) {
                if (earlier.statement().conflictsWith(vote.statement())) {
                    accuse(witness, new Evidence.ConflictingVotes(earlier, vote), ballots);
                }
            }
        }
    }

    public boolean hasEquivocatedLately(NodeId voter) {
        return certificates.currentView() < equivocatorUntilView.getOrDefault(voter, 0L);
    }

    public boolean hasNullified(NodeId voter, long view) {
        return votesOf(voter, view).anyMatch(vote -> vote.choice() == Choice.NULLIFY);
    }

    /** Whether the view is near enough for its votes to be kept, and the voter has not sent this one. */
    public boolean hasMissed(NodeId voter, Vote vote) {
        return byView.containsKey(vote.view()) && votesOf(voter, vote.view()).noneMatch(vote::equals);
    }

    /** Whether the voter's votes show that it has a certificate of this view. */
    public boolean hasLeft(NodeId voter, long view) {
        return votesOf(voter, view).anyMatch(vote -> vote.choice() == Choice.FINALIZE)
                || votesOf(voter, view + 1).findAny().isPresent();
    }

    /** Whether every orderer has voted to finalize this near view. The honest ones alone then make a quorum. */
    public boolean hasAllFinalized(long view) {
        Ballots ballots = byView.get(view);
        return ballots != null
                && ballots.byVoter.values().stream()
                                .flatMap(List::stream)
                                .filter(vote -> vote.statement().choice() == Choice.FINALIZE)
                                .count()
                        == verifier.epoch().ordering().size();
    }

    public void prune() {
        briefChecks = 0;
        byView.headMap(certificates.currentView() - ActiveViews.WINDOW_VIEWS).clear();
    }

    private Stream<Vote> votesOf(NodeId voter, long view) {
        return Stream.ofNullable(byView.get(view))
                .flatMap(ballots -> ballots.byVoter.getOrDefault(voter.index(), List.of()).stream())
                .map(Signed::statement);
    }

    private void certifyIfEnough(Vote vote, Count count) {
        int needed = verifier.epoch().ordering().quorum() - count.checked.size();
        if (count.checking || count.unchecked.size() < needed || !certificates.lacks(vote)) {
            return;
        }
        List<Signed<Vote>> votes = List.copyOf(count.unchecked.subList(0, needed));
        count.unchecked.subList(0, needed).clear();
        count.checking = true;
        long startMillis = host.clock().steadyMillis();
        host.workers().runBriefly(() -> verifier.ordering().votes(votes, forgers), verdicts -> {
            probe.onVotesChecked(host.clock().steadyMillis() - startMillis);
            count.checking = false;
            for (int i = 0; i < votes.size(); i++) {
                switch (verdicts.get(i)) {
                    case Verified<Signed<Vote>> verified -> count.checked.add(verified);
                    case Rejected<Signed<Vote>>(Fault fault) ->
                        host.monitor().blame(NodeId.ordering(votes.get(i).signer()), fault);
                }
            }
            verifier.ordering()
                    .gather(vote, count.checked)
                    .ifPresentOrElse(certified, () -> certifyIfEnough(vote, count));
        });
    }

    /** The other orderers are sent both votes, because a leader's turn is skipped only if a quorum skips it. */
    private void markEquivocator(NodeId liar, Evidence.ConflictingVotes evidence) {
        if (!hasEquivocatedLately(liar)) {
            List<NodeId> others = verifier.epoch().ordering().nodesExcept(liar);
            host.network().sendToAll(others, new Cast(evidence.first()));
            host.network().sendToAll(others, new Cast(evidence.second()));
        }
        equivocatorUntilView.put(liar, certificates.currentView() + EQUIVOCATOR_VIEWS);
    }

    private void accuse(NodeId witness, Evidence.ConflictingVotes evidence, Ballots ballots) {
        NodeId accused = evidence.accused();
        checks.submit(
                witness,
                new SignatureCheckQueue.Check<>(
                        accused,
                        () -> !ballots.provenFaulty.get(accused.index()),
                        () -> verifier.evidence(evidence),
                        verdict -> {
                            if (verdict instanceof Verified<Evidence> verified) {
                                ballots.provenFaulty.set(accused.index());
                                markEquivocator(accused, evidence);
                                host.monitor().blame(accused, Fault.EQUIVOCATION);
                                onEquivocation.accept(verified);
                            } else if (witness.equals(accused)) {
                                host.monitor().blame(accused, Fault.BAD_SIGNATURE);
                            }
                        }));
    }
}
