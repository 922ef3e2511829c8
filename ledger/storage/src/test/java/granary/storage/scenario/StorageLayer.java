package granary.storage.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.batch.BatchCode;
import granary.protocol.batch.Piece;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.CertifiedBatch;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Hash;
import granary.protocol.follow.PieceFetcher;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.Principal;
import granary.protocol.message.ClientMessage.Submit;
import granary.protocol.message.Message;
import granary.protocol.message.NodeStatus;
import granary.protocol.message.StorageMessage.PieceRequest;
import granary.protocol.message.StorageMessage.Pieces;
import granary.protocol.message.StorageMessage.Store;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import granary.protocol.verify.BatchVerifier;
import granary.protocol.verify.Verdict;
import granary.protocol.verify.Verified;
import granary.storage.StorageNode;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.Observer;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.cost.Hardware;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/**
 * Real storage nodes between a {@link CertifyingChain} and clients that the test plays. Tests name the nodes by rank: first
 * the dispersers, in the order of their members, and then the others.
 */
final class StorageLayer {
    static final NetworkSize SMALL = NetworkSize.SMALL;
    /** A disperser for each of the five members, and four pieces to a batch. */
    static final NetworkSize MEDIUM = new NetworkSize(4, 12, 4);

    static final NetworkSize FULL = new NetworkSize(4, 60, 13);

    final SimWorld world;
    final CertifyingChain chain;
    private final Map<Integer, ScriptedMachine> clients = new HashMap<>();
    private final Map<NodeId, ScriptedMachine> liars = new TreeMap<>();
    private final List<NodeId> ranking;
    private final Map<Hash, Set<Piece>> piecesSent = new HashMap<>();
    private final Map<Hash, List<Bytes>> contents = new HashMap<>();

    /** Starts the layer and waits until it is ready. The seats at these ranks are puppets. */
    StorageLayer(NetworkSize size, int... lyingRanks) {
        this(new TestGenesis(size), lyingRanks);
    }

    StorageLayer(TestGenesis keys, int... lyingRanks) {
        this(new SimWorld(1, keys), lyingRanks);
    }

    StorageLayer(SimWorld world, int... lyingRanks) {
        this.world = world;
        chain = new CertifyingChain(world);
        ranking = Hardware.dispersersFirst(world.genesis());
        world.observe(new Observer() {
            @Override
            public void sent(SimProcess from, Collection<? extends Peer> to, Message message) {
                if (message instanceof Store store && from.isHonest()) {
                    piecesSent
                            .computeIfAbsent(store.signedHeader().header().id(), _ -> new LinkedHashSet<>())
                            .add(store.piece());
                }
            }
        });
        Arrays.stream(lyingRanks).forEach(rank -> liars.put(ranked(rank), world.scripted(ranked(rank))));
        for (NodeId id : world.genesis().storage().nodes()) {
            if (!liars.containsKey(id)) {
                world.start(id, StorageNode::new);
            }
        }
        awaitReady(honest());
    }

    /** The smallest layer, with every member at the first node. */
    static TestGenesis withOneDisperser() {
        return new TestGenesis(
                SMALL,
                TestGenesis.SHORT_TIMING,
                Capacity.sharedEqually(Capacity.STANDARD_PER_SECOND, TestGenesis.MEMBERS, 1, SMALL.storage()));
    }

    NodeId ranked(int rank) {
        return ranking.get(rank);
    }

    SimNode node(int rank) {
        return world.node(ranked(rank));
    }

    ScriptedMachine liar(int rank) {
        return liars.get(ranked(rank));
    }

    /** In order of rank. */
    List<SimNode> honest() {
        return ranking.stream()
                .filter(id -> !liars.containsKey(id))
                .map(world::node)
                .toList();
    }

    ScriptedMachine client(int member) {
        return clients.computeIfAbsent(member, world::scriptedClient);
    }

    /** The puppet whose link a batch of that lane must come over. */
    ScriptedMachine ownerOf(Principal lane) {
        return switch (lane) {
            case NodeId node -> liars.get(node);
            case MemberId member -> client(member.index());
        };
    }

    long lifetimeMillis() {
        return world.genesis().timing().batchLifetimeMillis();
    }

    void await(BooleanSupplier condition) {
        world.runUntil(condition);
    }

    void awaitReady(List<SimNode> nodes) {
        nodes.forEach(node -> await(node::isVerified));
    }

    /** Waits until a node that has restarted signs again and lacks no piece, which is long before it is ready. */
    void awaitWorking(SimNode node) {
        await(() -> (node.isReady() || node.status().state() == NodeStatus.State.REFILLING)
                && node.monitor().metric("pieces_missing") == 0);
    }

    /** Waits until these nodes have followed the chain to where it is now, and are missing no piece. */
    void settle(List<SimNode> nodes) {
        long height = chain.tip().height();
        for (SimNode node : nodes) {
            await(() -> node.height() >= height && node.monitor().metric("pieces_missing") == 0);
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

    TransactionBody body(long idMillis, int memoBytes) {
        var memo = new byte[memoBytes];
        world.random().nextBytes(memo);
        return TransactionBody.transfer(
                world.genesis(),
                TransactionId.at(idMillis, world.random()),
                world.keys().accountSigner(0).publicKey(),
                new Operation.Transfer(0, 1, 5),
                Bytes.wrap(memo));
    }

    void submit(int member, List<Bytes> transactions) {
        client(member).send(world.genesis().disperserOf(member).orElseThrow(), new Submit(transactions));
    }

    /** Submits a new transfer for the member, and returns it. */
    Bytes submitTransfer(int member) {
        Bytes transfer = transfer();
        submit(member, List.of(transfer));
        return transfer;
    }

    /** The transactions of a batch that an honest disperser cut. */
    List<Bytes> contentsOf(Certified certificate) {
        BatchVerifier verifier = world.keys().verifier().batches();
        BatchHeader header = certificate.header();
        return contents.computeIfAbsent(certificate.batch(), batch -> {
            List<Verified<Piece>> pieces = piecesSent.get(batch).stream()
                    .limit(world.genesis().piecesNeeded())
                    .map(piece -> verifier.piece(header, piece).orThrow())
                    .toList();
            return verifier.batch(header, pieces).orThrow().value().stream()
                    .map(Transaction::bytes)
                    .toList();
        });
    }

    /** In the order in which their batches were certified. */
    List<Bytes> certifiedTransactions() {
        return chain.certificates().stream()
                .flatMap(certificate -> contentsOf(certificate).stream())
                .toList();
    }

    boolean isCertified(Bytes transaction) {
        return chain.certificates().reversed().stream()
                .anyMatch(certificate -> contentsOf(certificate).contains(transaction));
    }

    /** Whether a transfer that the member submits is certified before the member would stop waiting for it. */
    boolean takesTransfer(int member) {
        Bytes transfer = submitTransfer(member);
        return world.reaches(
                () -> isCertified(transfer), world.genesis().timing().receiptDeadlineMillis());
    }

    /** Sends a transfer through the member's disperser, again for as long as it is dropped, and returns its batch. */
    Certified certify(int member) {
        long deadlineMillis = world.elapsedMillis() + world.deadlineMillis();
        while (!takesTransfer(member)) {
            assertThat(world.elapsedMillis()).isLessThan(deadlineMillis);
        }
        return chain.certificates().getLast();
    }

    Certified order(int member) {
        Certified certificate = certify(member);
        await(() -> chain.hasOrdered(certificate.batch()));
        return certificate;
    }

    /** What the node hands to a member that asks. */
    List<Piece> piecesAt(SimNode node, BatchHeader header) {
        ScriptedMachine reader = client(TestGenesis.MEMBERS - 1);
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
    Verdict<List<Transaction>> read(Certified certificate) {
        ScriptedMachine reader = world.scriptedClient(1);
        var fetcher = new PieceFetcher(world.keys().verifier(), reader.host());
        var fetched = new ArrayList<Verified<Piece>>();
        reader.on(Pieces.class, (sender, pieces) -> fetcher.receive((NodeId) sender, pieces));
        fetcher.fetch(new CertifiedBatch(certificate.signedHeader(), certificate.holders()), fetched::addAll);
        await(() -> !fetched.isEmpty());
        return world.keys().verifier().batches().batch(certificate.header(), fetched);
    }

    private static String text(byte[] bytes) {
        return new String(bytes, StandardCharsets.ISO_8859_1);
    }
}
