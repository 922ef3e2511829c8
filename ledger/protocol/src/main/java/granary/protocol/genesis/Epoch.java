package granary.protocol.genesis;

import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.PublicKey;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The network as it is during one epoch: what genesis fixed for ever, and that epoch's members, nodes and capacity. */
public abstract class Epoch {
    public static final long FIRST_EPOCH = 0;

    /** Each epoch has 2⁴⁰ views, so a view names its epoch. */
    private static final int VIEW_BITS = 40;

    /** Where in the chain an epoch begins: at its opening block, or at block 0. */
    public record Start(long height, long timeMillis) {}

    private final Capacity capacity;
    private final List<Member> members;
    private final Map<Layer, Committee> committees = new EnumMap<>(Layer.class);
    private final List<NodeId> dispersers;

    protected Epoch(List<Member> members, List<Committee> committees, Capacity capacity) {
        this.capacity = capacity;
        this.members = List.copyOf(members);
        committees.forEach(committee -> this.committees.put(committee.layer(), committee));
        MalformedException.require(
                committees.size() == 3 && this.committees.size() == 3, "each of the three layers needs one committee");
        dispersers = capacity.dispersers().stream()
                .filter(index -> index != Capacity.OWN_LANE)
                .distinct()
                .map(NodeId::storage)
                .toList();
    }

    public static long numberOfView(long view) {
        return view >> VIEW_BITS;
    }

    /** The view in the header of that epoch's opening block. Its first leader has the view after. */
    public static long openingViewOf(long number) {
        return number << VIEW_BITS;
    }

    public abstract long number();

    /** The version of the protocol's rules. */
    public abstract int version();

    /** In the first epoch this is the network's hash. */
    public abstract Hash charterHash();

    public abstract Terms terms();

    public abstract Start start();

    /** Gives each seat's last holder before the present one, if that is a leaver, and otherwise the present one. */
    public abstract Terms predecessors();

    /** The seats that have a leaver. */
    public List<NodeId> seatsLeft() {
        return terms().leaversSince(predecessors());
    }

    /** Every epoch from the first to this one. */
    public abstract List<Epoch> history();

    /** Whether that is this epoch or an earlier one. */
    public boolean knows(long number) {
        return number >= FIRST_EPOCH && number <= number();
    }

    /** Returns an epoch that this one {@linkplain #knows knows}. */
    public Epoch at(long number) {
        if (!knows(number)) {
            throw new IllegalArgumentException("there is no epoch " + number);
        }
        return history().get((int) number);
    }

    /** Returns the newest known epoch that begins at or below that height. */
    public Epoch ofHeight(long height) {
        Epoch epoch = this;
        while (epoch.number() > FIRST_EPOCH && epoch.start().height() > height) {
            epoch = at(epoch.number() - 1);
        }
        return epoch;
    }

    public long openingView() {
        return openingViewOf(number());
    }

    /**
     * Whether a block of that known epoch, other than its opening block, can have this height and time. This confines
     * retired keys to the stretch of the chain that was theirs.
     */
    public boolean isWithin(long number, long height, long timeMillis) {
        Start start = at(number).start();
        if (number > FIRST_EPOCH && (height <= start.height() || timeMillis <= start.timeMillis())) {
            return false;
        }
        if (number == number()) {
            return true;
        }
        Start end = at(number + 1).start();
        return height < end.height() && timeMillis < end.timeMillis();
    }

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

    public AccountNumbering numbering() {
        return new AccountNumbering(genesis().members().size(), members.size());
    }

    /** The member that alone may open an account with this number in this epoch. */
    public int memberOf(long account) {
        return numbering().openerOf(account);
    }

    /** Whether there is such a member, and it has not been left without a client key. */
    public boolean hasClientKey(int member) {
        return member >= 0 && member < members.size() && members.get(member).hasClientKey();
    }

    /** The key with which the member was founded or admitted. */
    public PublicKey firstKeyOf(int member) {
        return history().stream()
                .filter(epoch -> member < epoch.members.size())
                .findFirst()
                .orElseThrow()
                .members
                .get(member)
                .clientKey();
    }

    /** The keys with which clients may connect, each with its {@linkplain ClientId number}. */
    public Map<PublicKey, Integer> clients() {
        var numbers = new LinkedHashMap<PublicKey, Integer>();
        IntStream.range(0, members.size())
                .filter(this::hasClientKey)
                .forEach(member -> numbers.put(members.get(member).clientKey(), member));
        List<PublicKey> everObserving = history().stream()
                .flatMap(epoch -> epoch.terms().observers().stream())
                .map(CharteredObserver::key)
                .distinct()
                .toList();
        terms().observers()
                .forEach(observer ->
                        numbers.put(observer.key(), ClientId.FIRST_OBSERVER + everObserving.indexOf(observer.key())));
        return numbers;
    }

    /** The member that a client's key belongs to, as its client key or as its observer's. An outside observer has none. */
    public OptionalInt memberWith(PublicKey key) {
        return IntStream.concat(
                        IntStream.range(0, members.size())
                                .filter(member -> hasClientKey(member)
                                        && members.get(member).clientKey().equals(key)),
                        terms().observers().stream()
                                .filter(observer -> observer.key().equals(key))
                                .flatMapToInt(observer -> terms().memberOf(observer).stream()))
                .findFirst();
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

    /** Every seat, vacant ones included. To the layers, a vacant seat is a node that never answers. */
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
        int index = hasClientKey(member) ? capacity.dispersers().get(member) : Capacity.OWN_LANE;
        return index == Capacity.OWN_LANE ? Optional.empty() : Optional.of(NodeId.storage(index));
    }

    /** Returns all who may sign a batch's header: every member, and the members' dispersers. */
    public List<Principal> lanes() {
        return Stream.<Principal>concat(
                        IntStream.range(0, members.size())
                                .filter(this::hasClientKey)
                                .mapToObj(MemberId::new),
                        dispersers.stream())
                .toList();
    }

    public boolean hasLane(Principal principal) {
        return switch (principal) {
            case MemberId(int index) -> hasClientKey(index);
            case NodeId node -> dispersers.contains(node);
        };
    }

    public PublicKey keyOf(Principal principal) {
        return switch (principal) {
            case MemberId(int index) -> members.get(index).clientKey();
            case NodeId node -> seat(node).key();
        };
    }

    /** Returns the member itself, or the member that runs the node, whose seat must not be vacant. */
    public Member ownerOf(Principal principal) {
        return switch (principal) {
            case MemberId(int index) -> members.get(index);
            case NodeId node -> members.get(seat(node).member());
        };
    }

    public byte[] bytesToSign(Signable statement) {
        return statement.statementKind().isOfOneEpoch() && number() != FIRST_EPOCH
                ? bytesToSign(version(), charterHash(), number(), statement)
                : bytesToSign(ProtocolVersions.FIRST, network(), FIRST_EPOCH, statement);
    }

    /** Returns the bytes to sign during the founding of a network, which has no hash yet. */
    public static byte[] bytesToSignBeforeGenesis(Signable statement) {
        return bytesToSign(ProtocolVersions.FIRST, Hash.ZERO, FIRST_EPOCH, statement);
    }

    private static byte[] bytesToSign(int version, Hash charter, long epoch, Signable statement) {
        // Each transfer's statement is one hash, and a buffer of its exact size is not copied again.
        int bytes = 2 + Hash.BYTES + Long.BYTES + (statement instanceof Signable.About ? 1 : 5) * Hash.BYTES;
        return new LayoutWriter(bytes)
                .u8(statement.statementKind().tag)
                .u8(version)
                .put(charter)
                .i64(epoch)
                .put(statement)
                .toArray();
    }

    /** Faults count by owner: a member with more nodes than a layer survives can break that layer alone. */
    public List<String> ownershipWarnings() {
        var warnings = new ArrayList<String>();
        for (Committee committee : committees.values()) {
            var held = new TreeMap<Integer, Integer>();
            committee.seats().stream()
                    .filter(seat -> !seat.isVacant())
                    .forEach(seat -> held.merge(seat.member(), 1, Integer::sum));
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
}
