package granary.testbed.scenario.storage;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.batch.BatchCode;
import granary.protocol.batch.Piece;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.codec.Bytes;
import granary.protocol.follow.PieceFetcher;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ClientMessage.Busy;
import granary.protocol.message.ClientMessage.Dispersed;
import granary.protocol.message.ClientMessage.Submit;
import granary.protocol.message.StorageMessage.PieceRequest;
import granary.protocol.message.StorageMessage.Pieces;
import granary.protocol.transaction.Body;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionId;
import granary.protocol.verify.Verdict;
import granary.protocol.verify.Verified;
import granary.storage.StorageNode;
import granary.testbed.sim.Puppet;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.Size;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.World;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** Real storage nodes between a {@link ScriptedChain} and clients that the test plays. */
final class StorageLayer {
    static final Size SMALL = Size.SMALL;
    /** Four preferred dispersers, and four pieces to a batch. */
    static final Size MEDIUM = new Size(4, 12, 4);

    static final Size FULL = new Size(4, 60, 13);
    static final long DEADLINE_MILLIS = 30_000;

    final World world;
    final ScriptedChain chain;
    private final Map<Integer, Puppet> clients = new HashMap<>();
    private final Map<NodeId, Puppet> liars = new TreeMap<>();
    private long requests;

    /** Starts the layer and waits until it is ready. The seats at these ranks are puppets. */
    StorageLayer(Size size, int... lyingRanks) {
        this(new TestGenesis(size), lyingRanks);
    }

    StorageLayer(TestGenesis keys, int... lyingRanks) {
        world = new World(1, keys);
        chain = new ScriptedChain(world);
        Arrays.stream(lyingRanks).forEach(rank -> liars.put(ranked(rank), world.puppet(ranked(rank))));
        for (NodeId id : world.genesis().storage().nodes()) {
            if (!liars.containsKey(id)) {
                world.start(id, StorageNode::new);
            }
        }
        awaitReady(honest());
    }

    NodeId ranked(int rank) {
        return world.genesis().disperserRanking().get(rank);
    }

    SimNode node(int rank) {
        return world.node(ranked(rank));
    }

    Puppet liar(int rank) {
        return liars.get(ranked(rank));
    }

    /** In order of rank. */
    List<SimNode> honest() {
        return world.genesis().disperserRanking().stream()
                .filter(id -> !liars.containsKey(id))
                .map(world::node)
                .toList();
    }

    Puppet client(int member) {
        return clients.computeIfAbsent(member, world::puppetClient);
    }

    long lifetimeMillis() {
        return world.genesis().timing().batchLifetimeMillis();
    }

    void await(BooleanSupplier condition) {
        world.runUntil(condition, DEADLINE_MILLIS);
    }

    void awaitReady(List<SimNode> nodes) {
        nodes.forEach(node -> await(node::isReady));
    }

    /** Waits until these nodes have followed the chain to where it is now, and are missing no piece. */
    void settle(List<SimNode> nodes) {
        long height = chain.tip().height();
        for (SimNode node : nodes) {
            await(() -> node.height() >= height && node.monitor().figure("pieces_missing") == 0);
        }
    }

    /** Waits until these nodes have followed the chain past the batch's expiry. */
    void outlive(BatchHeader header, List<SimNode> nodes) {
        await(() -> chain.tip().timeMillis() > header.expiryMillis());
        settle(nodes);
        world.runFor(100);
    }

    Bytes transfer() {
        return transferAt(world.wallMillis(), 0);
    }

    Bytes transferAt(long idMillis, int memoBytes) {
        return Transaction.signAlone(
                        world.genesis(), body(idMillis, memoBytes), world.keys().accountSigner(0))
                .bytes();
    }

    Body body(long idMillis, int memoBytes) {
        var memo = new byte[memoBytes];
        world.random().nextBytes(memo);
        return Body.transfer(
                world.genesis(),
                TransactionId.at(idMillis, world.random()),
                world.keys().accountSigner(0).publicKey(),
                new Operation.Transfer(0, 1, 5),
                Bytes.wrap(memo));
    }

    long submit(int member, int rank, List<Bytes> transactions) {
        client(member).send(ranked(rank), new Submit(++requests, transactions));
        return requests;
    }

    boolean isDispersed(int member, long request) {
        return client(member).received(Dispersed.class).contains(new Dispersed(request));
    }

    boolean isBusy(int member, long request) {
        return client(member).received(Busy.class).stream().anyMatch(busy -> busy.request() == request);
    }

    /** Submits one transfer, and says whether the answer was "dispersed" or "busy". */
    boolean takesTransfer(int rank) {
        long request = submit(0, rank, List.of(transfer()));
        await(() -> isDispersed(0, request) || isBusy(0, request));
        return isDispersed(0, request);
    }

    /** Sends one transfer through a disperser, again for as long as it is busy, and returns the batch's certificate. */
    AvailabilityCertificate certify(int rank) {
        int before = chain.certificates().size();
        long deadlineMillis = world.elapsedMillis() + DEADLINE_MILLIS;
        while (!takesTransfer(rank)) {
            assertThat(world.elapsedMillis()).isLessThan(deadlineMillis);
            world.runFor(250);
        }
        await(() -> chain.certificates().size() > before);
        return chain.certificates().getLast();
    }

    AvailabilityCertificate order(int rank) {
        AvailabilityCertificate certificate = certify(rank);
        await(() -> chain.hasOrdered(certificate.batch()));
        return certificate;
    }

    /** What the node hands to a member that asks. */
    List<Piece> piecesAt(SimNode node, BatchHeader header) {
        Puppet reader = client(TestGenesis.MEMBERS - 1);
        reader.forgetReceived();
        reader.send(node.id(), new PieceRequest(header.id(), header.expiryMillis()));
        await(() -> !reader.received(Pieces.class).isEmpty());
        return reader.received(Pieces.class).getFirst().pieces();
    }

    /** Whether its own piece is on its disk, and would still be after a power cut. */
    boolean hasOnDisk(SimNode node, Piece piece) {
        String wanted = text(piece.encode());
        return node.disk().copy().entries().stream()
                .anyMatch(entry -> text(entry.value().array()).contains(wanted));
    }

    boolean servesOwnPiece(SimNode node, BatchHeader header) {
        BatchCode code = world.keys().verifier().batches().code();
        return piecesAt(node, header).stream()
                .anyMatch(piece ->
                        piece.index() == code.pieceOf(node.id().index(), header.id()) && code.belongs(header, piece));
    }

    /** Reads the batch as an executor does. */
    Verdict<List<Transaction>> read(AvailabilityCertificate certificate) {
        Puppet reader = world.puppetClient(1);
        var fetcher = new PieceFetcher(world.keys().verifier(), reader.host());
        var fetched = new ArrayList<Verified<Piece>>();
        reader.on(Pieces.class, (sender, pieces) -> fetcher.receive((NodeId) sender, pieces));
        fetcher.fetch(certificate, fetched::addAll);
        await(() -> !fetched.isEmpty());
        return world.keys().verifier().batches().batch(certificate.header(), fetched);
    }

    private static String text(byte[] bytes) {
        return new String(bytes, StandardCharsets.ISO_8859_1);
    }
}
