package granary.testbed.sim.ledger;

import granary.client.answer.Answer;
import granary.client.answer.RangeReading;
import granary.execution.ExecutionNode;
import granary.execution.ExecutionTuning;
import granary.ordering.OrderingNode;
import granary.protocol.certificate.CertifiedBatch;
import granary.protocol.chain.Vote;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Signature;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.keys.Claim;
import granary.protocol.keys.Fingerprint;
import granary.protocol.keys.KeyLog;
import granary.protocol.keys.PaymentKey;
import granary.protocol.register.LeafRange;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import granary.storage.StorageNode;
import granary.testbed.byzantine.ordering.ForkingOrdering;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.NodeFactory;
import granary.testbed.sim.SimAmendment;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.Violation;
import granary.testbed.sim.check.Checkers;
import granary.testbed.sim.check.OneChain;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A ledger for a scenario to act on. Every checker watches throughout, so a scenario asserts only what is its own. Time
 * passes only inside the methods that wait.
 */
public final class Simulation {
    /** A client's timeout that no scenario reaches. How long a scenario itself waits is {@link SimWorld#deadlineMillis}. */
    public static final long TIMEOUT_MILLIS = 120_000;

    private final SimWorld world;
    private final ExecutionTuning tuning;
    private final Checkers checkers;
    private final List<CheckedClient> clients;

    /** Fills every seat but starts nothing, so that nodes can first be wrapped. */
    public Simulation(long seed, TestGenesis keys) {
        this(seed, keys, ExecutionTuning.SIMULATION);
    }

    public Simulation(long seed, TestGenesis keys, ExecutionTuning tuning) {
        this.tuning = tuning;
        world = new SimWorld(seed, keys);
        world.genesis().nodes().forEach(node -> world.create(node, honestProgram(keys, node.layer(), tuning)));
        checkers = new Checkers(world);
        clients = IntStream.range(0, TestGenesis.MEMBERS)
                .mapToObj(member -> startClient(member, keys.memberSigner(member)))
                .toList();
    }

    public static Simulation small(long seed) {
        return of(seed, NetworkSize.SMALL);
    }

    public static Simulation full(long seed) {
        return of(seed, NetworkSize.FULL);
    }

    /** A ledger whose nodes are all ready. */
    public static Simulation of(long seed, NetworkSize size) {
        return new Simulation(seed, new TestGenesis(size)).start().awaitReady();
    }

    /** Starts every node that is down. */
    public Simulation start() {
        world.nodes().forEach(SimNode::start);
        return this;
    }

    /** Takes a snapshot of every orderer's whole machine. The action puts them all back, which makes ordering fork. */
    public Runnable snapshotOrdering() {
        var snapshots = new LinkedHashMap<SimNode, SimNode.Snapshot>();
        ordering().forEach(SimNode::crash);
        ordering().forEach(orderer -> snapshots.put(orderer, orderer.snapshot()));
        ordering().forEach(SimNode::start);
        return () -> {
            ordering().forEach(SimNode::crash);
            world.runFor(1000);
            snapshots.forEach((orderer, snapshot) -> {
                orderer.markFaulty();
                orderer.rollBack(snapshot);
            });
        };
    }

    public SimWorld world() {
        return world;
    }

    public Checkers checkers() {
        return checkers;
    }

    public List<SimNode> storage() {
        return world.nodes(Layer.STORAGE);
    }

    public List<SimNode> ordering() {
        return world.nodes(Layer.ORDERING);
    }

    public List<SimNode> execution() {
        return world.nodes(Layer.EXECUTION);
    }

    public List<CheckedClient> clients() {
        return clients;
    }

    /** Starts a further client of a member or an observer. It knows only genesis. */
    public CheckedClient startClient(int number, Signer key) {
        return new CheckedClient(world, number, key, checkers);
    }

    /** Signs operations under a new id. */
    public Transaction signed(long origin, List<Signer> signers, Operation... operations) {
        var body = new TransactionBody(
                TransactionBody.networkTag(world.genesis()),
                TransactionId.at(world.wallMillis(), world.random()),
                origin,
                signers.stream().map(Signer::publicKey).toList(),
                List.of(operations),
                Bytes.EMPTY);
        return Transaction.signTogether(world.genesis(), List.of(body), signers).getFirst();
    }

    /** Signs a note under one of a member's payment keys, which vouches for all but the last few seconds. */
    public Transaction note(int member, Signer key, int paymentKey) {
        var claim = new Claim(
                member,
                KeyLog.REQUESTS,
                key.publicKey(),
                world.wallMillis() - world.genesis().timing().idWindowMillis() * 3 / 4,
                List.of(new PaymentKey(1, paymentKey)),
                new Fingerprint(0, 0),
                Bytes.EMPTY);
        return world.keys()
                .claimed(
                        TransactionBody.note(
                                world.genesis(), TransactionId.at(world.wallMillis(), world.random()), claim),
                        key,
                        key);
    }

    public CheckedClient clientOf(long account) {
        return clients.get(TestGenesis.memberOf(account));
    }

    /** One of the storage nodes that disperse for members. The first is that of member 0. */
    public SimNode disperser(int rank) {
        return world.node(world.epoch().dispersers().get(rank));
    }

    /** The leader of the highest view that any orderer is in. */
    public SimNode leader() {
        return leaderIn(world);
    }

    public static SimNode leaderIn(SimWorld world) {
        List<SimNode> ordering = world.nodes(Layer.ORDERING);
        SimNode furthest = Collections.max(
                ordering, Comparator.comparingLong(node -> node.monitor().metric("view")));
        // The seat may be vacant, or one of an epoch that has just ended.
        return ordering.stream()
                .filter(node -> node.id().index() == furthest.monitor().metric("leader"))
                .findFirst()
                .orElse(furthest);
    }

    /** The storage nodes that certified the batch in which the transaction ran. */
    public Stream<SimNode> signersOf(Answer.Saved saved) {
        CertifiedBatch batch = checkers.batchOf(saved.receipt());
        Epoch epoch = world.epoch().at(batch.header().epochNumber());
        return batch.holders().stream().map(holder -> world.holderOf(epoch.keyOf(NodeId.storage(holder))));
    }

    /** Drafts an amendment that gives each of these seats to an honest newcomer. */
    public SimAmendment replacing(Collection<NodeId> seats) {
        var amendment = new SimAmendment(world);
        seats.forEach(seat -> amendment.replace(seat, honestProgram(world.keys(), seat.layer(), tuning)));
        return amendment;
    }

    /** A signed transfer with a new id. */
    public Transaction transfer(long from, long to, long amount) {
        return world.keys().transfer(TransactionId.at(world.wallMillis(), world.random()), from, to, amount);
    }

    /** Sends it through its origin's client, without waiting. */
    public CompletableFuture<Answer> submit(Transaction transaction, long timeoutMillis) {
        var answer = new CompletableFuture<Answer>();
        clientOf(transaction.key().origin()).submit(transaction, timeoutMillis, answer::complete);
        return answer;
    }

    public <T> T await(CompletableFuture<T> reply) {
        world.runUntil(reply::isDone);
        return reply.resultNow();
    }

    /** Waits for a receipt, which may be of a refusal. */
    public Answer.Saved save(Transaction transaction) {
        Answer answer = await(submit(transaction, TIMEOUT_MILLIS));
        if (answer instanceof Answer.Saved saved) {
            return saved;
        }
        throw new Violation(transaction + " is " + answer + ", not saved\n" + world.describeNodes());
    }

    /** A verified read, by the account's own member. A founding account lies in the slot of its number. */
    public long balance(long account) {
        return read(clientOf(account), LeafRange.of(Math.toIntExact(account)))
                .accounts()
                .getFirst()
                .balance();
    }

    public RangeReading read(CheckedClient client, LeafRange range) {
        var reading = new CompletableFuture<Optional<RangeReading>>();
        client.read(range, TIMEOUT_MILLIS, reading::complete);
        return await(reading).orElseThrow(() -> new Violation("a read went unanswered\n" + world.describeNodes()));
    }

    /** Waits until every honest node that is running says that it is ready and verified. */
    public Simulation awaitReady() {
        return awaitReady(world.nodes().stream()
                .filter(node -> node.isUp() && !node.isPaused() && node.isHonest())
                .toList());
    }

    public Simulation awaitReady(Collection<SimNode> nodes) {
        world.pollUntil(() -> "nodes to be ready", () -> nodes.stream().allMatch(SimNode::isVerified));
        return this;
    }

    /** Puts a {@link ForkingOrdering} in every orderer's seat. At least one block must be final. */
    public ForkingOrdering takeOverOrdering(ForkingOrdering.Growth growth) {
        world.processes().stream()
                .filter(process -> process.isIn(Layer.ORDERING))
                .forEach(SimProcess::crash);
        OneChain chain = checkers.chain();
        chain.allowForks();
        var forking = new ForkingOrdering(
                world.verifier(),
                this::orderersQuorum,
                LongStream.rangeClosed(1, chain.tip().height())
                        .mapToObj(chain::block)
                        .toList(),
                growth);
        forking.onFinal(chain::addProposed);
        for (SimNode orderer : ordering()) {
            orderer.markFaulty();
            orderer.wrap(_ -> (_, host, _) -> forking.seat(host));
            orderer.start();
        }
        return forking;
    }

    private CommitteeSignatures orderersQuorum(Vote vote) {
        var bySeat = new TreeMap<Integer, Signature>();
        ordering().stream()
                .limit(world.epoch().ordering().quorum())
                .forEach(node -> bySeat.put(
                        node.id().index(),
                        node.identity().signer().sign(world.epoch().bytesToSign(vote))));
        return CommitteeSignatures.of(bySeat);
    }

    public static NodeFactory honestProgram(TestGenesis keys, Layer layer, ExecutionTuning tuning) {
        return switch (layer) {
            case ORDERING -> OrderingNode::new;
            case STORAGE -> StorageNode::new;
            case EXECUTION ->
                (identity, host, disk) -> new ExecutionNode(identity, host, disk, keys.accounts(), tuning);
        };
    }
}
