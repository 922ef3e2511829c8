package granary.testbed.sim;

import granary.protocol.charter.Amendment;
import granary.protocol.charter.AmendmentRefusal;
import granary.protocol.charter.Charter;
import granary.protocol.charter.SignedAddress;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.CharteredObserver;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Member;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.Seat;
import granary.protocol.genesis.Terms;
import granary.protocol.membership.Directory;
import granary.protocol.message.MembershipMessage;
import granary.protocol.message.Message;
import granary.protocol.port.Host;
import granary.protocol.port.Machine;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One amendment in a simulated world, from its draft to its epoch. A test changes the terms and then calls {@link #enact}, or
 * takes the steps one by one.
 */
public final class SimAmendment {
    private static final long USUAL_LIFETIME_MILLIS = 600_000;
    private static final long REPEAT_MILLIS = 500;
    private static final int NEW_RESERVATION = 100;

    private final SimWorld world;
    private final Directory before;
    private final SortedMap<NodeId, Signer> newKeys = new TreeMap<>();
    private final Map<NodeId, NodeFactory> programs = new TreeMap<>();
    private final SortedMap<NodeId, SimNode> newcomers = new TreeMap<>();
    private final Map<Peer, Optional<AmendmentRefusal>> answers = new LinkedHashMap<>();
    private Terms terms;
    private long deadlineMillis;

    /** Begins with the terms of the newest epoch. */
    public SimAmendment(SimWorld world) {
        this.world = world;
        before =
                Directory.of(world.verifier()).with(world.directory().contents().addresses());
        terms = before.epoch().terms();
        deadlineMillis = world.wallMillis() + USUAL_LIFETIME_MILLIS;
    }

    /** Gives the seat a new key, whose node will run the program. The seat may be vacant, or the next at its committee's end. */
    public SimAmendment replace(NodeId seat, NodeFactory program) {
        Signer key = world.keys().signerNamed(seat + " " + world.random().nextLong());
        var taken = new Seat(seat.index() % world.genesis().members().size(), key.publicKey());
        Committee committee = terms.committee(seat.layer());
        terms = seat.index() == committee.size()
                ? terms.withCommittee(new Committee(
                        seat.layer(),
                        Stream.concat(committee.seats().stream(), Stream.of(taken))
                                .toList()))
                : terms.withSeat(seat, taken);
        newKeys.put(seat, key);
        programs.put(seat, program);
        return this;
    }

    public SimAmendment expel(NodeId seat) {
        return change(old -> old.withSeat(seat, Seat.VACANT));
    }

    /** Drops the seats at the end of the layer's committee. */
    public SimAmendment shrink(Layer layer, int size) {
        return change(old -> old.withCommittee(
                new Committee(layer, old.committee(layer).seats().subList(0, size))));
    }

    /** Admits the next member, with a little of member 0's reservation, and its disperser and limits. */
    public SimAmendment admit() {
        int index = terms.members().size();
        Capacity old = terms.capacity();
        List<Integer> reservations = appended(old.reservations(), NEW_RESERVATION);
        reservations.set(0, reservations.getFirst() - NEW_RESERVATION);
        return change(_ -> terms.withMembers(
                appended(
                        terms.members(),
                        new Member(
                                "member " + index,
                                world.keys().memberSigner(index).publicKey(),
                                world.keys().governanceSigner(index).publicKey())),
                new Capacity(
                        old.perSecond(),
                        reservations,
                        appended(old.dispersers(), old.dispersers().getFirst()),
                        appended(old.limits(), old.limitsOf(0)))));
    }

    public SimAmendment rekey(int member) {
        PublicKey key =
                world.keys().laterSigner(member, before.epoch().number() + 1).publicKey();
        return change(old -> old.withMember(member, old.members().get(member).withClientKey(key)));
    }

    public SimAmendment remove(int member) {
        return change(old -> old.withMember(member, old.members().get(member).removed()));
    }

    /** Makes these the only observers. */
    public SimAmendment observedBy(Signer... keys) {
        return change(old -> old.withObservers(Stream.of(keys)
                .map(key -> new CharteredObserver("observer %.16s".formatted(key.publicKey()), key.publicKey()))
                .toList()));
    }

    public SimAmendment change(UnaryOperator<Terms> change) {
        terms = change.apply(terms);
        return this;
    }

    public SimAmendment lapsingAfter(long millis) {
        deadlineMillis = world.wallMillis() + millis;
        return this;
    }

    public Charter charter() {
        return before.verifier().charters().draft(terms, deadlineMillis);
    }

    public Amendment signedBy(int... members) {
        Amendment amendment = Amendment.unsigned(charter());
        for (int member : members) {
            amendment =
                    amendment.signedBy(before.epoch(), member, world.keys().governanceSigner(member, before.epoch()));
        }
        return amendment;
    }

    public Amendment signed() {
        return signedBy(IntStream.range(0, before.epoch().members().size())
                .filter(member -> before.epoch().members().get(member).governs())
                .limit(Amendment.signaturesNeeded(before.epoch()))
                .toArray());
    }

    /** The newcomers, in the order of their seats. They are created at the first call, and not started. */
    public List<SimNode> newcomers() {
        if (newcomers.size() < newKeys.size()) {
            Directory given = before.with(signed()).with(addresses());
            newKeys.forEach((seat, key) -> newcomers.put(
                    seat, world.createNewcomer(seat, key, given, Objects.requireNonNull(programs.get(seat)))));
        }
        return List.copyOf(newcomers.values());
    }

    public List<SimNode> leavers() {
        return terms.leaversSince(before.epoch().terms()).stream()
                .map(seat -> world.holderOf(before.epoch().keyOf(seat)))
                .toList();
    }

    /** Submits the amendment with enough signatures, and starts its newcomers. No time passes. */
    public SimAmendment begin() {
        submit(0, signed());
        newcomers().forEach(SimNode::start);
        return this;
    }

    /** Does as {@link #begin}, and runs the world until some process has entered the new epoch. */
    public SimAmendment enact() {
        begin();
        world.runUntil(this::isEnacted);
        return this;
    }

    /** Starts a client of the member that submits this to each node until it has answered. */
    public void submit(int member, Amendment amendment) {
        answers.clear();
        var request = new MembershipMessage.Amend(1, amendment, addresses());
        world.startClient(member, before, host -> new Submitter(host, request));
    }

    /** What the nodes have answered to the last submission. An empty answer means that the amendment is pending. */
    public Collection<Optional<AmendmentRefusal>> answers() {
        return List.copyOf(answers.values());
    }

    public boolean isEnacted() {
        long number = before.epoch().number() + 1;
        return world.epoch().knows(number)
                && world.epoch().at(number).charterHash().equals(charter().hash());
    }

    private static <T> List<T> appended(List<T> list, T last) {
        var longer = new ArrayList<>(list);
        longer.add(last);
        return longer;
    }

    private List<SignedAddress> addresses() {
        return newKeys.values().stream()
                .map(key -> SignedAddress.sign(before.epoch(), key, 1, "simulated", 1))
                .toList();
    }

    private final class Submitter implements Machine {
        private final Host host;
        private final Message request;
        private final Set<Peer> silent =
                new LinkedHashSet<>(before.epoch().terms().seated());

        Submitter(Host host, Message request) {
            this.host = host;
            this.request = request;
        }

        @Override
        public void start() {
            if (!silent.isEmpty()) {
                host.network().sendToAll(List.copyOf(silent), request);
                host.clock().after(REPEAT_MILLIS, this::start);
            }
        }

        @Override
        public void connected(Peer peer) {
            if (silent.contains(peer)) {
                host.network().send(peer, request);
            }
        }

        @Override
        public void receive(Peer sender, Message message) {
            if (message instanceof MembershipMessage.AmendAnswer answer && silent.remove(sender)) {
                answers.put(sender, Optional.ofNullable(answer.refusal()));
            }
        }

        @Override
        public void enter(Epoch epoch) {
            silent.clear();
        }
    }
}
