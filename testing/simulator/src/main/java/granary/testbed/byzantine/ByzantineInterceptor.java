package granary.testbed.byzantine;

import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.Message;
import granary.protocol.message.OrderingMessage.Proposal;
import granary.protocol.message.OrderingMessage.ProposalPiece;
import granary.protocol.port.Host;
import granary.protocol.port.Machine;
import granary.protocol.port.Network;
import granary.testbed.byzantine.execution.BadSnapshotServer;
import granary.testbed.byzantine.execution.FalseAttestor;
import granary.testbed.byzantine.execution.FalseEchoer;
import granary.testbed.byzantine.execution.FalseIndexer;
import granary.testbed.byzantine.execution.StaleExecutor;
import granary.testbed.byzantine.ordering.CensoringLeader;
import granary.testbed.byzantine.ordering.Equivocator;
import granary.testbed.byzantine.ordering.SilentOrderer;
import granary.testbed.byzantine.ordering.SlowLeader;
import granary.testbed.byzantine.ordering.UncertifiedLeader;
import granary.testbed.byzantine.plan.AdversaryIdentity;
import granary.testbed.byzantine.plan.AdversaryPlan;
import granary.testbed.byzantine.plan.AttackIntensity;
import granary.testbed.byzantine.plan.Lie;
import granary.testbed.byzantine.storage.CorruptingHolder;
import granary.testbed.byzantine.storage.EmptyHolder;
import granary.testbed.byzantine.storage.FloodingDisperser;
import granary.testbed.byzantine.storage.FloodingHolder;
import granary.testbed.byzantine.storage.HoardingDisperser;
import granary.testbed.byzantine.storage.HoardingHolder;
import granary.testbed.byzantine.storage.MiscodingDisperser;
import granary.testbed.byzantine.storage.WithholdingDisperser;
import granary.testbed.byzantine.storage.WithholdingHolder;
import granary.testbed.byzantine.support.AdversaryContext;
import granary.testbed.byzantine.support.ByzantineBehaviour;
import granary.testbed.byzantine.support.InterceptorChain;
import granary.testbed.byzantine.support.SeenLeaders;
import granary.testbed.byzantine.support.SeenProposals;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Makes an honest node or client Byzantine, as the adversary plan directs. Each message passes through the behaviours
 * that are switched on, one after another, so a process can tell several lies at once. With none on, a message passes
 * untouched.
 */
public final class ByzantineInterceptor<M extends Machine> implements Machine, InterceptorChain {
    private static final int START = -1;

    private final Host host;
    private final Supplier<AdversaryPlan> plots;
    private final AttackIntensity intensity;
    private final M honest;

    /** Every liar that was ever on in this life, by its place in the order in which messages pass them. */
    private final NavigableMap<Integer, ByzantineBehaviour> liars = new TreeMap<>();

    private final Set<Lie> on = EnumSet.noneOf(Lie.class);
    private final SeenLeaders leaders = new SeenLeaders();
    private final SeenProposals proposals = new SeenProposals();
    private AdversaryPlan adversaryPlan = AdversaryPlan.NONE;
    private AdversaryIdentity adversary;
    private boolean isolated;
    private boolean ticking;

    /** @param plots asked before every message, on the machine's thread */
    public ByzantineInterceptor(
            AdversaryIdentity adversary,
            Host host,
            Supplier<AdversaryPlan> plots,
            AttackIntensity intensity,
            Function<Host, M> honest) {
        this.adversary = adversary;
        this.host = host;
        this.plots = plots;
        this.intensity = intensity;
        this.honest = honest.apply(host.with(new Tapped()));
    }

    public M honest() {
        return honest;
    }

    @Override
    public void start() {
        followAdversaryPlan();
        honest.start();
    }

    @Override
    public void receive(Peer sender, Message message) {
        followAdversaryPlan();
        if (reaches(sender)) {
            leaders.note(message);
            if (message instanceof ProposalPiece piece) {
                onPiece(piece);
            }
            deliverPast(START, sender, message);
        }
    }

    @Override
    public void connected(Peer peer) {
        honest.connected(peer);
    }

    @Override
    public void disconnected(Peer peer) {
        honest.disconnected(peer);
    }

    @Override
    public void enter(Epoch epoch) {
        restartLiars(epoch);
        honest.enter(epoch);
    }

    /** A liar's memory is of one epoch, so each begins afresh in the next. */
    void restartLiars(Epoch epoch) {
        adversary = new AdversaryIdentity(
                adversary.self(), adversary.signer(), adversary.verifier().in(epoch));
        liars.clear();
        on.clear();
        adversaryPlan = AdversaryPlan.NONE;
    }

    /** Takes up a change of the plot now. Otherwise that waits for a message, which an idle client may never get. */
    @SuppressWarnings("ReferenceEquality") // This runs for every message, and an equal plot changes nothing.
    public void followAdversaryPlan() {
        AdversaryPlan latest = plots.get();
        if (latest == adversaryPlan) {
            return;
        }
        adversaryPlan = latest;
        isolated = adversaryPlan.isolates(adversary.self());
        for (Lie lie : Lie.values()) {
            if (!adversaryPlan.tells(adversary.self(), lie)) {
                if (on.remove(lie)) {
                    host.clock().after(0, () -> liarsOf(lie).forEach(ByzantineBehaviour::onEnd));
                }
            } else if (on.add(lie) && liarsOf(lie).isEmpty()) {
                enlist(lie);
            }
        }
        tickSoon();
    }

    @Override
    public AdversaryPlan adversaryPlan() {
        return adversaryPlan;
    }

    @Override
    public NodeId leaderOf(long view) {
        return leaders.leaderOf(adversary.verifier().epoch(), view);
    }

    @Override
    public void deliverPast(int passed, Peer sender, Message message) {
        Map.Entry<Integer, ByzantineBehaviour> next = liars.higherEntry(passed);
        if (next == null) {
            honest.receive(sender, message);
        } else if (isOn(next.getValue())) {
            next.getValue().onIncoming(sender, message);
        } else {
            deliverPast(next.getKey(), sender, message);
        }
    }

    @Override
    public void sendPast(int passed, Collection<? extends Peer> to, Message message) {
        leaders.note(message);
        Map.Entry<Integer, ByzantineBehaviour> next = liars.higherEntry(passed);
        if (next == null) {
            host.network()
                    .sendToAll(isolated ? to.stream().filter(this::reaches).toList() : to, message);
        } else if (isOn(next.getValue())) {
            next.getValue().onOutgoing(List.copyOf(to), message);
        } else {
            sendPast(next.getKey(), to, next.getValue().inHindsight(message));
        }
    }

    /** Behaviours deal in whole proposals. */
    private void onPiece(ProposalPiece piece) {
        proposals.add(adversary.verifier().epoch(), piece).ifPresent(proposal -> {
            leaders.note(proposal);
            if (!on.isEmpty()) {
                deliverPast(START, NodeId.ordering(proposal.vote().signer()), proposal);
            }
        });
    }

    /** A liar's own proposal leaves whole, so that it can choose who gets it. It drops or spoils the pieces of other leaders. */
    private void sendPiece(Collection<? extends Peer> to, ProposalPiece piece) {
        Epoch epoch = adversary.verifier().epoch();
        Optional<Proposal> own = to.size() == 1 ? proposals.add(epoch, piece) : Optional.empty();
        own.ifPresent(leaders::note);
        if (on.isEmpty()) {
            sendPast(START, to, piece);
        } else if (own.isPresent()) {
            sendPast(START, epoch.ordering().nodesExcept((NodeId) adversary.self()), own.get());
        } else if (to.size() > 1 && piece.view() % 2 == 0) {
            sendPast(START, to, new ProposalPiece(piece.vote(), piece.root(), piece.length() - 1, piece.piece()));
        }
    }

    private boolean isOn(ByzantineBehaviour liar) {
        return on.contains(liar.context.lie());
    }

    private List<ByzantineBehaviour> liarsOf(Lie lie) {
        return liars.values().stream().filter(liar -> liar.context.lie() == lie).toList();
    }

    /** Links stay up and lose everything, which is harder to notice than a link that closes. */
    private boolean reaches(Peer peer) {
        return !isolated || adversaryPlan.isolates(peer.principal());
    }

    private void tickSoon() {
        if (!ticking && !on.isEmpty()) {
            ticking = true;
            host.clock().after(TICK_MILLIS, () -> {
                ticking = false;
                followAdversaryPlan();
                liars.values().stream().filter(this::isOn).toList().forEach(ByzantineBehaviour::tick);
                tickSoon();
            });
        }
    }

    /** A disperser's lie has two parts: one for whoever has a lane, and one for any storage node, as a holder. */
    private void enlist(Lie lie) {
        var first = new AdversaryContext(lie, 2 * lie.ordinal(), adversary, host, this);
        var second = new AdversaryContext(lie, first.place() + 1, adversary, host, this);
        if (first.genesis().hasLane(adversary.self())) {
            inLane(first).ifPresent(liar -> liars.put(first.place(), liar));
        }
        if (adversary.self() instanceof NodeId) {
            liars.put(second.place(), inSeat(second));
        }
    }

    private Optional<ByzantineBehaviour> inLane(AdversaryContext context) {
        return switch (context.lie()) {
            case DISPERSER_WITHHOLD -> Optional.of(new WithholdingDisperser(context));
            case BAD_ENCODING -> Optional.of(new MiscodingDisperser(context));
            case FLOOD -> Optional.of(new FloodingDisperser(context, intensity));
            case HOARD -> Optional.of(new HoardingDisperser(context, intensity));
            default -> Optional.empty();
        };
    }

    private ByzantineBehaviour inSeat(AdversaryContext context) {
        return switch (context.lie()) {
            case WITHHOLD, DISPERSER_WITHHOLD -> new WithholdingHolder(context);
            case CORRUPT, BAD_ENCODING -> new CorruptingHolder(context);
            case SIGN_WITHOUT_STORING -> new EmptyHolder(context);
            case FLOOD -> new FloodingHolder(context, intensity);
            case HOARD -> new HoardingHolder(context);
            case EQUIVOCATE -> new Equivocator(context);
            case SILENT -> new SilentOrderer(context);
            case CENSOR -> new CensoringLeader(context);
            case SLOW_LEADER, STALL -> new SlowLeader(context);
            case UNCERTIFIED -> new UncertifiedLeader(context);
            case FALSE_ROOT -> new FalseAttestor(context);
            case STALE_READ -> new StaleExecutor(context);
            case BAD_SNAPSHOT -> new BadSnapshotServer(context);
            case FALSE_ENTRIES -> new FalseIndexer(context);
            case FALSE_ECHO -> new FalseEchoer(context);
        };
    }

    /** The network as the honest machine sees it. */
    private final class Tapped implements Network {
        @Override
        public void send(Peer to, Message message) {
            sendToAll(List.of(to), message);
        }

        @Override
        public void sendToAll(Collection<? extends Peer> peers, Message message) {
            followAdversaryPlan();
            if (message instanceof ProposalPiece piece) {
                sendPiece(peers, piece);
            } else {
                sendPast(START, peers, message);
            }
        }

        @Override
        public boolean isConnected(Peer peer) {
            return host.network().isConnected(peer);
        }

        @Override
        public boolean isDrained(Peer peer) {
            return host.network().isDrained(peer);
        }

        @Override
        public boolean hasRoom(Peer peer) {
            return host.network().hasRoom(peer);
        }
    }
}
