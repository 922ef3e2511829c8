package granary.protocol.genesis;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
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

/**
 * The network's founding configuration and only root of trust: its members, committees, keys and parameters. Its hash
 * names the network.
 */
public final class Genesis implements Encodable {
    /** This is in every network's hash and in all signed bytes, so it is frozen: another would be another ledger. */
    public static final int PROTOCOL_VERSION = 2;

    /** Membership is fixed for now. The epoch is signed all the same, so that a change needs no new formats. */
    public static final long FIRST_EPOCH = 0;

    private final String name;
    private final long createdMillis;
    private final Timing timing;
    private final Capacity capacity;
    private final List<Member> members;
    private final Map<Layer, Committee> committees = new EnumMap<>(Layer.class);
    private final OpeningAccountsDigest accounts;
    private final Hash network;
    private final List<NodeId> dispersers;
    private final boolean predatesPaymentKeys;

    /** Creates a genesis with the standard capacity. */
    public Genesis(
            String name,
            long createdMillis,
            Timing timing,
            List<Member> members,
            List<Committee> committees,
            OpeningAccountsDigest accounts) {
        this(name, createdMillis, timing, standardCapacity(members, committees), members, committees, accounts);
    }

    public Genesis(
            String name,
            long createdMillis,
            Timing timing,
            Capacity capacity,
            List<Member> members,
            List<Committee> committees,
            OpeningAccountsDigest accounts) {
        this(name, createdMillis, timing, capacity, members, committees, accounts, false);
    }

    private Genesis(
            String name,
            long createdMillis,
            Timing timing,
            Capacity capacity,
            List<Member> members,
            List<Committee> committees,
            OpeningAccountsDigest accounts,
            boolean predatesPaymentKeys) {
        this.predatesPaymentKeys = predatesPaymentKeys;
        this.capacity = capacity;
        this.name = name;
        this.createdMillis = createdMillis;
        this.timing = timing;
        this.members = List.copyOf(members);
        committees.forEach(committee -> this.committees.put(committee.layer(), committee));
        this.accounts = accounts;
        MalformedException.require(
                committees.size() == 3 && this.committees.size() == 3, "each of the three layers needs one committee");
        MalformedException.require(createdMillis >= 0, "the creation time cannot be negative");
        MalformedException.require(accounts.count() > 0, "there must be at least one account");
        checkOwnersAndKeys();
        checkCapacity();
        network = HashDomain.GENESIS.hash(this);
        dispersers = capacity.dispersers().stream()
                .filter(index -> index != Capacity.OWN_LANE)
                .distinct()
                .map(NodeId::storage)
                .toList();
    }

    /** Returns this genesis as one that release 0.2 wrote. It names the same network. */
    public Genesis fromBeforePaymentKeys() {
        return new Genesis(
                name, createdMillis, timing, capacity, members, List.copyOf(committees.values()), accounts, true);
    }

    /** Whether payers may have used keys that the ledger did not see. The file says so, and the hash does not cover it. */
    public boolean predatesPaymentKeys() {
        return predatesPaymentKeys;
    }

    /** Returns this same network, with its nodes at other addresses. */
    public Genesis withAddressesOf(List<Committee> moved) {
        var same = new Genesis(name, createdMillis, timing, capacity, members, moved, accounts, predatesPaymentKeys);
        MalformedException.require(same.network.equals(network), "more than the nodes' addresses has changed");
        return same;
    }

    public String name() {
        return name;
    }

    /** The time of block 0. */
    public long createdMillis() {
        return createdMillis;
    }

    public Timing timing() {
        return timing;
    }

    public Capacity capacity() {
        return capacity;
    }

    public List<Member> members() {
        return members;
    }

    public OpeningAccountsDigest accounts() {
        return accounts;
    }

    /** The member that manages the account with this number, or that alone may open it. */
    public int memberOf(long account) {
        return Math.floorMod(account, members.size());
    }

    public Hash network() {
        return network;
    }

    public Committee committee(long epoch, Layer layer) {
        if (epoch != FIRST_EPOCH) {
            throw new IllegalArgumentException("there is no epoch " + epoch);
        }
        return Objects.requireNonNull(committees.get(layer));
    }

    public Committee committee(Layer layer) {
        return committee(FIRST_EPOCH, layer);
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
        return new LeaderSchedule(ordering(), network).lap(lap);
    }

    public byte[] bytesToSign(Signable statement) {
        return bytesToSign(network, statement);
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

    @Override
    public void write(LayoutWriter out) {
        out.u8(PROTOCOL_VERSION).text(name).i64(createdMillis).put(timing);
        out.u16(members.size()).each(members);
        out.put(ordering()).put(storage()).put(execution()).put(accounts);
        out.put(capacity);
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

    private static Capacity standardCapacity(List<Member> members, List<Committee> committees) {
        int storageNodes = committees.stream()
                .filter(committee -> committee.layer() == Layer.STORAGE)
                .mapToInt(Committee::size)
                .sum();
        return Capacity.standard(members.size(), storageNodes);
    }
}
