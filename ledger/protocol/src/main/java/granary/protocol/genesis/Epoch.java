package granary.protocol.genesis;

import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.PublicKey;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The network as it is during one epoch: what genesis fixed for ever, and that epoch's members, nodes and capacity. */
public abstract class Epoch {
    /** This is in every network's hash and in all signed bytes, so it is frozen: another would be another ledger. */
    public static final int PROTOCOL_VERSION = 2;

    /** Membership is fixed for now. The epoch is signed all the same, so that a change needs no new formats. */
    public static final long FIRST_EPOCH = 0;

    private final Capacity capacity;
    private final List<Member> members;
    private final Map<Layer, Committee> committees = new EnumMap<>(Layer.class);
    private final List<NodeId> dispersers;

    Epoch(List<Member> members, List<Committee> committees, Capacity capacity) {
        this.capacity = capacity;
        this.members = List.copyOf(members);
        committees.forEach(committee -> this.committees.put(committee.layer(), committee));
        MalformedException.require(
                committees.size() == 3 && this.committees.size() == 3, "each of the three layers needs one committee");
        checkOwnersAndKeys();
        checkCapacity();
        dispersers = capacity.dispersers().stream()
                .filter(index -> index != Capacity.OWN_LANE)
                .distinct()
                .map(NodeId::storage)
                .toList();
    }

    public abstract long number();

    /** The first epoch. */
    public abstract Genesis genesis();

    public abstract Hash network();

    public abstract String name();

    /** The time of block 0. */
    public abstract long createdMillis();

    public abstract Timing timing();

    public abstract OpeningAccountsDigest accounts();

    public Capacity capacity() {
        return capacity;
    }

    public List<Member> members() {
        return members;
    }

    /** The member that manages the account with this number, or that alone may open it. */
    public int memberOf(long account) {
        return Math.floorMod(account, members.size());
    }

    public Committee committee(Layer layer) {
        return Objects.requireNonNull(committees.get(layer));
    }

    public Committee ordering() {
        return committee(Layer.ORDERING);
    }

    public Committee storage() {
        return committee(Layer.STORAGE);
    }

    public Committee execution() {
        return committee(Layer.EXECUTION);
    }

    public List<NodeId> nodes() {
        return committees.values().stream()
                .flatMap(committee -> committee.nodes().stream())
                .toList();
    }

    public boolean has(NodeId node) {
        return committee(node.layer()).has(node.index());
    }

    public Seat seat(NodeId node) {
        return committee(node.layer()).seats().get(node.index());
    }

    /**
     * Returns how many pieces rebuild a batch, which is the number of honest signers that every storage quorum must
     * contain.
     */
    public int piecesNeeded() {
        return storage().quorum() - storage().faults();
    }

    /** The storage nodes that disperse for some member. */
    public List<NodeId> dispersers() {
        return dispersers;
    }

    /** The storage node that the member hands its transactions to first, unless it always disperses for itself. */
    public Optional<NodeId> disperserOf(int member) {
        int index = capacity.dispersers().get(member);
        return index == Capacity.OWN_LANE ? Optional.empty() : Optional.of(NodeId.storage(index));
    }

    /** Returns all who may sign a batch's header: every member, and the members' dispersers. */
    public List<Principal> lanes() {
        return Stream.<Principal>concat(IntStream.range(0, members.size()).mapToObj(MemberId::new), dispersers.stream())
                .toList();
    }

    public boolean hasLane(Principal principal) {
        return switch (principal) {
            case MemberId(int index) -> index >= 0 && index < members.size();
            case NodeId node -> dispersers.contains(node);
        };
    }

    public PublicKey keyOf(Principal principal) {
        return switch (principal) {
            case MemberId(int index) -> members.get(index).clientKey();
            case NodeId node -> seat(node).key();
        };
    }

    /** Returns the member itself, or the member that runs the node. */
    public Member ownerOf(Principal principal) {
        return switch (principal) {
            case MemberId(int index) -> members.get(index);
            case NodeId node -> members.get(seat(node).member());
        };
    }

    /**
     * Returns the leaders of one lap, or full rotation, in order of view. Every orderer leads once in each lap, and the
     * order changes from lap to lap.
     */
    public List<NodeId> leadersOfLap(long lap) {
        return new LeaderSchedule(ordering(), network()).lap(lap);
    }

    public byte[] bytesToSign(Signable statement) {
        return bytesToSign(network(), statement);
    }

    /** Returns the bytes to sign during the founding of a network, which has no hash yet. */
    public static byte[] bytesToSignBeforeGenesis(Signable statement) {
        return bytesToSign(Hash.ZERO, statement);
    }

    private static byte[] bytesToSign(Hash network, Signable statement) {
        return new LayoutWriter(192)
                .u8(statement.statementKind().tag)
                .u8(PROTOCOL_VERSION)
                .put(network)
                .i64(FIRST_EPOCH)
                .put(statement)
                .toArray();
    }

    /** Faults count by owner: a member with more nodes than a layer survives can break that layer alone. */
    public List<String> ownershipWarnings() {
        var warnings = new ArrayList<String>();
        for (Committee committee : committees.values()) {
            var held = new TreeMap<Integer, Integer>();
            committee.seats().forEach(seat -> held.merge(seat.member(), 1, Integer::sum));
            held.forEach((member, nodes) -> {
                if (nodes > committee.faults()) {
                    warnings.add("%s owns %d of the %d %s nodes, but that layer survives only %d faulty"
                            .formatted(
                                    members.get(member).name(),
                                    nodes,
                                    committee.size(),
                                    committee.layer(),
                                    committee.faults()));
                }
            });
        }
        return warnings;
    }

    private void checkOwnersAndKeys() {
        var keys = new HashSet<PublicKey>();
        for (Member member : members) {
            MalformedException.require(keys.add(member.clientKey()), "the key of " + member.name() + " is used twice");
        }
        for (NodeId node : nodes()) {
            Seat seat = seat(node);
            MalformedException.require(
                    seat.member() >= 0 && seat.member() < members.size(), node + " belongs to no member");
            MalformedException.require(keys.add(seat.key()), "the key of " + node + " is used twice");
        }
    }

    private void checkCapacity() {
        MalformedException.require(
                capacity.reservations().size() == members.size()
                        && capacity.dispersers().size() == members.size(),
                "each member needs one reservation and one disperser");
        MalformedException.require(
                capacity.limits().size() == members.size(), "each member needs a capacity of accounts and holds");
        MalformedException.require(
                capacity.dispersers().stream()
                        .allMatch(
                                index -> index == Capacity.OWN_LANE || storage().has(index)),
                "a member's disperser is no storage node");
    }
}
