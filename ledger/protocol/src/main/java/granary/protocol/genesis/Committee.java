package granary.protocol.genesis;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.crypto.PublicKey;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The nodes of one layer in one epoch, and the BFT fault and quorum thresholds that follow from their number. */
public record Committee(Layer layer, List<Seat> seats) implements Encodable {
    public static final int MIN_SIZE = 4;

    /** An erasure code over bytes has no more distinct pieces than this. */
    public static final int MAX_SIZE = CommitteeSignatures.MAX_SIGNERS;

    public Committee {
        seats = List.copyOf(seats);
        MalformedException.require(
                seats.size() >= MIN_SIZE && seats.size() <= MAX_SIZE,
                "the " + layer + " layer needs between " + MIN_SIZE + " and " + MAX_SIZE + " nodes");
    }

    public static Committee read(Layer layer, LayoutReader in) {
        return new Committee(layer, in.each(in.u16(), Seat::read));
    }

    Committee withoutAddresses() {
        return new Committee(
                layer,
                seats.stream().map(seat -> new Seat(seat.member(), seat.key())).toList());
    }

    public int vacancies() {
        return (int) seats.stream().filter(Seat::isVacant).count();
    }

    public int seatsOf(int member) {
        return (int) seats.stream().filter(seat -> seat.member() == member).count();
    }

    /** Vacant seats are counted, here and in every threshold. */
    public int size() {
        return seats.size();
    }

    /**
     * Returns f, the number of nodes that may be Byzantine. Storage survives a full third (20 of 60); the others under
     * a third (10 of 31, 4 of 13).
     */
    public int faults() {
        return layer == Layer.STORAGE ? size() / 3 : (size() - 1) / 3;
    }

    /** How many signatures make a certificate (40 of 60, 21 of 31) or a seal (5 of 13). */
    public int quorum() {
        return layer == Layer.EXECUTION ? size() / 3 + 1 : size() - faults();
    }

    /** How many nodes the layer needs to make progress. In execution that is more than a seal takes: 9 of 13 confirm a block. */
    public int liveQuorum() {
        return size() - faults();
    }

    public boolean has(int index) {
        return index >= 0 && index < size();
    }

    public PublicKey key(int index) {
        return seats.get(index).key();
    }

    public NodeId node(int index) {
        return new NodeId(layer, index);
    }

    public List<NodeId> nodes() {
        return IntStream.range(0, size()).mapToObj(this::node).toList();
    }

    /** The seats that are not vacant. */
    public List<NodeId> seated() {
        return nodes().stream()
                .filter(node -> !seats.get(node.index()).isVacant())
                .toList();
    }

    public List<NodeId> nodesExcept(NodeId self) {
        return nodes().stream().filter(node -> !node.equals(self)).toList();
    }

    /** Returns the committee in an order that anybody can compute from the seed. */
    public List<NodeId> shuffled(Hash seed, long round) {
        var byTicket = new TreeMap<Hash, NodeId>();
        for (NodeId node : nodes()) {
            byTicket.put(HashDomain.SHUFFLE.hash(out -> out.put(seed).i64(round).u16(node.index())), node);
        }
        return List.copyOf(byTicket.values());
    }

    @Override
    public void write(LayoutWriter out) {
        out.u16(size()).each(seats);
    }
}
