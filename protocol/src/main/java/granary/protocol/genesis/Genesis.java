package granary.protocol.genesis;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.MalformedException;
import granary.protocol.codec.Writer;
import granary.protocol.crypto.Domain;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.PublicKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** The founding record, and the only thing that anybody takes on trust. Its hash names the network. */
public final class Genesis implements Encodable {
    public static final int PROTOCOL_VERSION = 1;

    /** Membership is fixed for now. The epoch is signed all the same, so that a change needs no new formats. */
    public static final long FIRST_EPOCH = 0;

    private final String name;
    private final long createdMillis;
    private final Timing timing;
    private final List<Member> members;
    private final Map<Layer, Committee> committees = new EnumMap<>(Layer.class);
    private final OpeningAccounts.Pin accounts;
    private final Hash network;
    private final List<NodeId> disperserRanking;

    public Genesis(
            String name,
            long createdMillis,
            Timing timing,
            List<Member> members,
            List<Committee> committees,
            OpeningAccounts.Pin accounts) {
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
        network = Domain.GENESIS.hash(this);
        disperserRanking = storage().shuffled(network, -1);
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

    public List<Member> members() {
        return members;
    }

    public OpeningAccounts.Pin accounts() {
        return accounts;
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

    /** How many pieces rebuild a batch: those of the signers that are left when every faulty node has signed. */
    public int piecesNeeded() {
        return storage().quorum() - storage().faults();
    }

    /** The order in which clients prefer dispersers, so that batches are few and fat. Safety never depends on it. */
    public List<NodeId> disperserRanking() {
        return disperserRanking;
    }

    /** How many dispersers, from the top of the ranking, share the load when all is well. */
    public int preferredDispersers() {
        return Math.min(4, storage().size() / 2);
    }

    /**
     * The other dispersers, in the order in which clients fall back on them. The first few are the preferred ones'
     * <i>stand-ins</i>. Whatever struck those may have struck the whole top of the ranking, so these begin far from there.
     */
    public List<NodeId> fallBackDispersers() {
        int topThird = Math.max(preferredDispersers(), storage().faults());
        List<NodeId> fallBacks = spread(disperserRanking.subList(topThird, disperserRanking.size()));
        fallBacks.addAll(spread(disperserRanking.subList(preferredDispersers(), topThird)));
        return List.copyOf(fallBacks);
    }

    /** The leaders of a lap's views, in turn. Every orderer leads once in each lap, and the order changes from lap to lap. */
    public List<NodeId> leadersOfLap(long lap) {
        return ordering().shuffled(network, lap);
    }

    public byte[] bytesToSign(Statement statement) {
        return bytesToSign(network, statement);
    }

    /** For what is signed in order to found a network, which has no hash yet. */
    public static byte[] bytesToSignBeforeGenesis(Statement statement) {
        return bytesToSign(Hash.ZERO, statement);
    }

    private static byte[] bytesToSign(Hash network, Statement statement) {
        return new Writer(192)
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
    public void write(Writer out) {
        out.u8(PROTOCOL_VERSION).text(name).i64(createdMillis).put(timing);
        out.u16(members.size()).each(members);
        out.put(ordering()).put(storage()).put(execution()).put(accounts);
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

    /** The middle one, then the middles of the two halves, and so on. */
    private static List<NodeId> spread(List<NodeId> nodes) {
        var spread = new ArrayList<NodeId>();
        var spans = new ArrayDeque<List<NodeId>>(List.of(nodes));
        while (!spans.isEmpty()) {
            List<NodeId> span = spans.removeFirst();
            if (!span.isEmpty()) {
                int middle = span.size() / 2;
                spread.add(span.get(middle));
                spans.add(span.subList(0, middle));
                spans.add(span.subList(middle + 1, span.size()));
            }
        }
        return spread;
    }
}
