package granary.protocol.genesis;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.PublicKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * All that a charter can change. Terms are only well formed: whether they may follow the present ones is checked with the
 * amendment that proposes them.
 *
 * @param version the version of the protocol's rules
 * @param extension parameters that came after version 2, of which {@link #pruning} is the first. A release that lacks the version can still check the charter's signatures
 */
public record Terms(
        int version,
        List<Member> members,
        Committee ordering,
        Committee storage,
        Committee execution,
        Capacity capacity,
        List<CharteredObserver> observers,
        Bytes extension)
        implements Encodable {
    public static final int MAX_MEMBERS = CommitteeSignatures.MAX_SIGNERS;

    /** The most observers that a charter can name. */
    public static final int MAX_OBSERVERS = 255;

    public Terms {
        MalformedException.require(version >>> Byte.SIZE == 0, "a version of the protocol is a number from 0 to 255");
        MalformedException.require(
                observers.size() <= MAX_OBSERVERS, "a charter has at most " + MAX_OBSERVERS + " observers");
        members = List.copyOf(members);
        observers = List.copyOf(observers);
        ordering = ordering.withoutAddresses();
        storage = storage.withoutAddresses();
        execution = execution.withoutAddresses();
        MalformedException.require(
                capacity.reservations().size() == members.size()
                        && capacity.dispersers().size() == members.size()
                        && capacity.limits().size() == members.size(),
                "each member needs one reservation, one disperser and its limits");
    }

    public static Terms read(LayoutReader in) {
        int version = in.u8();
        int count = in.u16();
        MalformedException.require(count <= MAX_MEMBERS, "a charter has more than " + MAX_MEMBERS + " members");
        List<Member> members =
                in.each(count, each -> new Member(each.text(), PublicKey.read(each), PublicKey.read(each)));
        Committee ordering = Committee.read(Layer.ORDERING, in);
        Committee storage = Committee.read(Layer.STORAGE, in);
        Committee execution = Committee.read(Layer.EXECUTION, in);
        var parameters = new LayoutReader(in.sized());
        return new Terms(
                version,
                members,
                ordering,
                storage,
                execution,
                Capacity.read(parameters, count),
                parameters.each(parameters.u8(), CharteredObserver::read),
                Bytes.wrap(parameters.raw(parameters.remaining())));
    }

    public Committee committee(Layer layer) {
        return switch (layer) {
            case ORDERING -> ordering;
            case STORAGE -> storage;
            case EXECUTION -> execution;
        };
    }

    public List<Committee> committees() {
        return List.of(ordering, storage, execution);
    }

    /** A seat beyond the end of its committee counts as vacant. */
    public Seat seat(NodeId node) {
        Committee committee = committee(node.layer());
        return committee.has(node.index()) ? committee.seats().get(node.index()) : Seat.VACANT;
    }

    /** The seats that are not vacant. */
    public List<NodeId> seated() {
        return committees().stream()
                .flatMap(committee -> committee.seated().stream())
                .toList();
    }

    /** The member whose name the observer has, if there is one. */
    public OptionalInt memberOf(CharteredObserver observer) {
        return IntStream.range(0, members.size())
                .filter(member -> members.get(member).name().equals(observer.name()))
                .findFirst();
    }

    public Optional<NodeId> seatOf(PublicKey key) {
        return seated().stream().filter(node -> seat(node).key().equals(key)).findFirst();
    }

    /** The seats that these terms give to a key which did not have them before. */
    public List<NodeId> newcomersSince(Terms before) {
        return seated().stream()
                .filter(node -> !seat(node).key().equals(before.seat(node).key()))
                .toList();
    }

    /** The seats whose keys in the earlier terms do not have them in these. */
    public List<NodeId> leaversSince(Terms before) {
        return before.newcomersSince(this);
    }

    public Terms withSeat(NodeId node, Seat seat) {
        MalformedException.require(committee(node.layer()).has(node.index()), "there is no seat " + node);
        var seats = new ArrayList<>(committee(node.layer()).seats());
        seats.set(node.index(), seat);
        return withCommittee(new Committee(node.layer(), seats));
    }

    public Terms withCommittee(Committee other) {
        UnaryOperator<Committee> chosen = own -> own.layer() == other.layer() ? other : own;
        return new Terms(
                version,
                members,
                chosen.apply(ordering),
                chosen.apply(storage),
                chosen.apply(execution),
                capacity,
                observers,
                extension);
    }

    public Terms withCapacity(Capacity other) {
        return withMembers(members, other);
    }

    public Terms withMember(int index, Member member) {
        var others = new ArrayList<>(members);
        others.set(index, member);
        return withMembers(others, capacity);
    }

    /** The capacity has entries for each member, so the two change together. */
    public Terms withMembers(List<Member> others, Capacity shares) {
        return new Terms(version, others, ordering, storage, execution, shares, observers, extension);
    }

    public Terms withObservers(List<CharteredObserver> others) {
        return new Terms(version, members, ordering, storage, execution, capacity, others, extension);
    }

    public Pruning pruning() {
        return Pruning.in(extension);
    }

    public Terms withPruning(Pruning other) {
        return new Terms(version, members, ordering, storage, execution, capacity, observers, other.asExtension());
    }

    public Terms withVersion(int other) {
        return new Terms(other, members, ordering, storage, execution, capacity, observers, extension);
    }

    @Override
    public void write(LayoutWriter out) {
        out.u8(version).u16(members.size());
        members.forEach(member -> out.put(member).put(member.governanceKey()));
        out.put(ordering).put(storage).put(execution);
        out.sized(new LayoutWriter()
                .put(capacity)
                .u8(observers.size())
                .each(observers)
                .raw(extension.array())
                .toArray());
    }
}
