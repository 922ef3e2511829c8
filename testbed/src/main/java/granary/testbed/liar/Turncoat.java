package granary.testbed.liar;

import granary.protocol.genesis.Peer;
import granary.protocol.message.Message;
import granary.protocol.message.NodeStatus;
import granary.protocol.port.Host;
import granary.protocol.port.Identity;
import granary.protocol.port.Network;
import granary.protocol.port.NodeMachine;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An honest node that tells whatever lies the plot has for it. Each message passes through the liars that are switched
 * on, one after another, so a node can tell several lies at once. With none on, it passes untouched.
 */
public final class Turncoat implements NodeMachine {
    static final long TICK_MILLIS = 50;

    private final Identity identity;
    private final Host host;
    private final Supplier<Plot> plots;
    private final Vigour vigour;
    private final NodeMachine honest;

    /** Every liar that was ever on in this life, in the order in which messages pass them. */
    private final NavigableMap<Lie, Liar> liars = new TreeMap<>();

    private final Set<Lie> on = EnumSet.noneOf(Lie.class);
    private Plot plot = Plot.NONE;
    private boolean isolated;
    private boolean ticking;

    /** @param plots asked before every message, on the machine's thread */
    public Turncoat(
            Identity identity, Host host, Supplier<Plot> plots, Vigour vigour, Function<Host, NodeMachine> honest) {
        this.identity = identity;
        this.host = host;
        this.plots = plots;
        this.vigour = vigour;
        this.honest = honest.apply(new Host(host.clock(), new Tapped(), host.workers(), host.monitor(), host.random()));
    }

    @Override
    public void start() {
        followPlot();
        honest.start();
    }

    @Override
    public void receive(Peer sender, Message message) {
        followPlot();
        if (reaches(sender)) {
            deliverPast(null, sender, message);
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
    public NodeStatus status() {
        return honest.status();
    }

    Plot plot() {
        return plot;
    }

    /** Hands the message to the next liar after this one that is on, or else to the honest node. */
    void deliverPast(@Nullable Lie passed, Peer sender, Message message) {
        Map.Entry<Lie, Liar> next = after(passed);
        if (next == null) {
            honest.receive(sender, message);
        } else if (on.contains(next.getKey())) {
            next.getValue().onIncoming(sender, message);
        } else {
            deliverPast(next.getKey(), sender, message);
        }
    }

    void sendPast(@Nullable Lie passed, Collection<? extends Peer> to, Message message) {
        Map.Entry<Lie, Liar> next = after(passed);
        if (next == null) {
            host.network()
                    .sendToAll(isolated ? to.stream().filter(this::reaches).toList() : to, message);
        } else if (on.contains(next.getKey())) {
            next.getValue().onOutgoing(List.copyOf(to), message);
        } else {
            sendPast(next.getKey(), to, next.getValue().inHindsight(message));
        }
    }

    private Map.@Nullable Entry<Lie, Liar> after(@Nullable Lie passed) {
        return passed == null ? liars.firstEntry() : liars.higherEntry(passed);
    }

    /** Links stay up and lose everything, which is harder to notice than a link that closes. */
    private boolean reaches(Peer peer) {
        return !isolated || plot.isolates(peer);
    }

    private void followPlot() {
        Plot latest = plots.get();
        if (latest.equals(plot)) {
            return;
        }
        plot = latest;
        isolated = plot.isolates(identity.self());
        on.clear();
        for (Lie lie : Lie.values()) {
            if (plot.tells(identity.self(), lie)) {
                on.add(lie);
                liars.computeIfAbsent(lie, this::liarFor);
            }
        }
        tickSoon();
    }

    private void tickSoon() {
        if (!ticking && !on.isEmpty()) {
            ticking = true;
            host.clock().after(TICK_MILLIS, () -> {
                ticking = false;
                followPlot();
                List.copyOf(on)
                        .forEach(lie -> Objects.requireNonNull(liars.get(lie)).tick());
                tickSoon();
            });
        }
    }

    private Liar liarFor(Lie lie) {
        var scene = new Scene(lie, identity, host, this);
        return switch (lie) {
            case WITHHOLD -> new WithholdingHolder(scene);
            case CORRUPT -> new CorruptingHolder(scene);
            case SIGN_WITHOUT_STORING -> new EmptyHolder(scene);
            case DISPERSER_WITHHOLD -> new WithholdingDisperser(scene);
            case BAD_ENCODING -> new MiscodingDisperser(scene);
            case FLOOD -> new FloodingDisperser(scene, vigour);
            case EQUIVOCATE -> new Equivocator(scene);
            case SILENT -> new SilentOrderer(scene);
            case CENSOR -> new Censor(scene);
            case SLOW_LEADER -> new SlowLeader(scene);
            case UNCERTIFIED -> new UncertifiedLeader(scene);
            case FALSE_ROOT -> new FalseAttestor(scene);
            case STALE_READ -> new StaleExecutor(scene);
            case BAD_SNAPSHOT -> new BadTeacher(scene);
            case FALSE_ENTRIES -> new FalseKeeper(scene);
        };
    }

    /** The network as the honest node sees it. */
    private final class Tapped implements Network {
        @Override
        public void send(Peer to, Message message) {
            sendToAll(List.of(to), message);
        }

        @Override
        public void sendToAll(Collection<? extends Peer> peers, Message message) {
            followPlot();
            sendPast(null, peers, message);
        }

        @Override
        public boolean isConnected(Peer peer) {
            return host.network().isConnected(peer);
        }

        @Override
        public boolean hasRoom(Peer peer) {
            return host.network().hasRoom(peer);
        }
    }
}
