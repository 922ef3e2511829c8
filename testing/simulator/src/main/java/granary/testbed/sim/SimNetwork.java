package granary.testbed.sim;

import granary.protocol.genesis.Peer;
import granary.protocol.membership.Roster;
import granary.protocol.message.Message;
import granary.protocol.message.OrderingMessage.ProposalPiece;
import granary.protocol.port.Network;
import granary.protocol.verify.Fault;
import granary.protocol.wire.Direction;
import granary.protocol.wire.LinkRule;
import granary.protocol.wire.Wire;
import granary.testbed.byzantine.support.SeenProposals;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The network. Every node is linked to every other node and to every client, and each link applies the {@link LinkRule}. */
public final class SimNetwork {
    /** Messages travel as objects, which is fast. One in this many is also encoded, as it would be on a socket. */
    private static final int WIRE_SAMPLE = 61;

    private final SimWorld world;
    private final SeenProposals proposals = new SeenProposals();
    private final List<Function<SimMessage, @Nullable Message>> filters = new ArrayList<>();
    private final Map<Route, Boolean> travels = new HashMap<>();
    private long connections;
    private long messages;

    /** Something done to the network, which lasts until it is lifted. */
    @FunctionalInterface
    public interface Rule {
        void lift();
    }

    private record Route(Class<?> kind, Direction direction) {}

    private record Held(
            SimMessage envelope,
            @Nullable SimIncarnation sender,
            @Nullable SimIncarnation addressee) {
        static Held of(SimMessage envelope) {
            return new Held(
                    envelope, envelope.from().incarnation(), envelope.to().incarnation());
        }
    }

    SimNetwork(SimWorld world) {
        this.world = world;
    }

    /** Cuts these processes off from all the others, both ways. */
    public Rule isolate(Collection<? extends SimProcess> side) {
        return partition(
                side,
                world.processes().stream()
                        .filter(process -> !side.contains(process))
                        .toList());
    }

    public Rule partition(Collection<? extends SimProcess> one, Collection<? extends SimProcess> other) {
        Rule there = cutOneWay(one, other);
        Rule back = cutOneWay(other, one);
        return () -> {
            there.lift();
            back.lift();
        };
    }

    /** What the senders send to the receivers is lost. Some seconds later the link is found dead, and goes down. */
    public Rule cutOneWay(Collection<? extends SimProcess> senders, Collection<? extends SimProcess> receivers) {
        Set<SimProcess> deaf = new HashSet<>(receivers);
        List<LinkEnd> cut = senders.stream()
                .flatMap(sender -> sender.ends().stream())
                .filter(end -> deaf.contains(end.peer()))
                .collect(Collectors.toCollection(ArrayList::new));
        cut.forEach(end -> end.changeCuts(1));
        return () -> {
            cut.forEach(end -> end.changeCuts(-1));
            cut.clear();
        };
    }

    /** Loses the matching messages, while their links stay up. */
    public Rule drop(Predicate<SimMessage> matches) {
        return rewrite(envelope -> matches.test(envelope) ? null : envelope.message());
    }

    /**
     * Keeps the matching messages back, and sends them on when the rule is lifted. They may outlive a node's process,
     * but not a client's: what a client sends or is sent belongs to one connection, which a new process never shares.
     */
    public Rule hold(Predicate<SimMessage> matches) {
        var held = new ArrayList<Held>();
        Rule holding = drop(envelope -> matches.test(envelope) && held.add(Held.of(envelope)));
        return () -> {
            holding.lift();
            held.forEach(this::release);
            held.clear();
        };
    }

    /** Sends each message on after so many milliseconds, or at once if that is zero. Meanwhile it is as if held. */
    public Rule delay(ToLongFunction<SimMessage> millis) {
        return drop(envelope -> {
            long delayMillis = millis.applyAsLong(envelope);
            if (delayMillis > 0) {
                Held held = Held.of(envelope);
                world.after(delayMillis, () -> release(held));
            }
            return delayMillis > 0;
        });
    }

    /** Replaces each message as it is sent with what the function returns, or loses it if that is null. */
    public Rule rewrite(Function<SimMessage, @Nullable Message> filter) {
        filters.add(filter);
        return () -> filters.remove(filter);
    }

    /** Puts a message on its link, past all rules, as if its sender had sent it now. */
    public void inject(SimMessage envelope) {
        envelope.from().ends().stream()
                .filter(end -> end.peer().equals(envelope.to()))
                .forEach(end -> end.carry(envelope, frameBytes(envelope.message())));
    }

    void lay(SimProcess one, SimProcess other) {
        boolean twins = one.key().equals(other.key());
        if (!twins && (one instanceof SimNode || other instanceof SimNode)) {
            LinkEnd.join(one, other);
        }
    }

    long nextConnection() {
        return ++connections;
    }

    void send(SimProcess from, Collection<? extends Peer> peers, Message message) {
        for (Observer observer : world.observers()) {
            observer.sent(from, peers, message);
        }
        if (message instanceof ProposalPiece piece && peers.size() == 1) {
            // Observers learn of a leader's proposal however it travels.
            proposals
                    .add(from.epoch(), piece)
                    .ifPresent(proposal -> world.observers().forEach(each -> each.sent(from, List.of(), proposal)));
        }
        if (from.isHonest() && ++messages % WIRE_SAMPLE == 0) {
            passThroughWire(from, message);
        }
        int frameBytes = frameBytes(message);
        int measuredBytes = frameBytes;
        for (Peer peer : peers) {
            var rule = new LinkRule(from.roster().self(), peer);
            if (from.isHonest() && !rule.permits(message)) {
                continue;
            }
            if (measuredBytes == 0 && rule.maxFrameBytes() < Network.MAX_MESSAGE_BYTES) {
                measuredBytes = Wire.encode(message).length;
            }
            if (measuredBytes > rule.maxFrameBytes()) {
                Violation.unless(
                        !from.isHonest(),
                        () -> from + " sent " + peer + " a frame that is too large for their link: " + message);
                continue;
            }
            List<LinkEnd> ends = from.endsByPeer().get(peer);
            if (ends != null) {
                ends.forEach(end -> transmit(from, end, message, frameBytes));
            } else if (from instanceof SimNode && peer.equals(from.roster().self())) {
                SimIncarnation incarnation = Objects.requireNonNull(from.incarnation());
                var envelope = new SimMessage(from, from, message);
                incarnation.runAfter(world.delayMicros(100), () -> {
                    if (envelope.epoch() == from.roster().epochNumber()) {
                        deliver(envelope, incarnation, peer);
                    }
                });
            }
        }
    }

    void arrive(SimMessage envelope, SimIncarnation receiver, Peer sender) {
        Roster roster = envelope.to().roster();
        Message message = envelope.message();
        var rule = new LinkRule(sender, roster.self());
        if (!travels.computeIfAbsent(
                new Route(message.getClass(), rule.direction()), route -> Wire.travels(message, route.direction()))) {
            if (rule.blamesSender()) {
                envelope.to().monitor().blame(sender, Fault.UNEXPECTED_MESSAGE);
            }
        } else if (rule.admits(new Wire.Tagged(envelope.epoch(), message), roster.epochNumber())) {
            deliver(envelope, receiver, sender);
        }
    }

    private void deliver(SimMessage envelope, SimIncarnation receiver, Peer sender) {
        for (Observer observer : world.observers()) {
            observer.delivered(envelope);
        }
        envelope.to().deliver(receiver, sender, envelope.message());
    }

    private void release(Held held) {
        SimMessage envelope = held.envelope();
        if (isSamePeer(envelope.from(), held.sender()) && isSamePeer(envelope.to(), held.addressee())) {
            inject(envelope);
        }
    }

    private static boolean isSamePeer(SimProcess process, @Nullable SimIncarnation earlier) {
        return process instanceof SimNode || Objects.equals(process.incarnation(), earlier);
    }

    private int frameBytes(Message message) {
        return world.resources() == null ? 0 : Wire.encode(message).length;
    }

    private void passThroughWire(SimProcess from, Message message) {
        byte[] frame = Wire.encode(message);
        Violation.unless(
                frame.length <= Network.MAX_MESSAGE_BYTES && Wire.decode(frame).equals(message),
                () -> from + " sent a message that does not survive the wire: " + message);
        world.trace(TraceHash.bytes(0, frame));
    }

    private void transmit(SimProcess from, LinkEnd end, Message sent, int sentBytes) {
        Message message = sent;
        for (int i = 0; i < filters.size() && message != null; i++) {
            message = filters.get(i).apply(new SimMessage(from, end.peer(), message));
        }
        SimConditions conditions = world.conditions();
        if (message == null || SimConditions.happens(conditions.lostPerThousand(), world.random())) {
            return;
        }
        int bytes = filters.isEmpty() ? sentBytes : frameBytes(message);
        var envelope = new SimMessage(from, end.peer(), message);
        end.carry(envelope, bytes);
        if (SimConditions.happens(conditions.repeatedPerThousand(), world.random())) {
            end.carry(envelope, bytes);
        }
    }
}
