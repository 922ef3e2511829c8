package granary.execution.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.ExecutionNode;
import granary.execution.ExecutionTuning;
import granary.execution.ledger.ExecutedBlock;
import granary.execution.ledger.Ledger;
import granary.execution.ledger.register.RegisterChange;
import granary.protocol.batch.BatchBytes;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.ChunkQuery;
import granary.protocol.message.ExecutionMessage;
import granary.protocol.message.Message;
import granary.protocol.message.NodeStatus;
import granary.protocol.register.Account;
import granary.protocol.register.LeafRange;
import granary.protocol.register.ProvenRecords;
import granary.protocol.register.RecordKey;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionId;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.Observer;
import granary.testbed.sim.SimMessage;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Real executors under a scripted chain, which gains a block five times a second. A reference ledger runs beside them,
 * never restarts and never takes a snapshot, and whatever an honest executor attests must be what that gave.
 */
final class ExecutionLayer implements Observer {
    static final long BLOCK_MILLIS = 200;
    static final long WINDOW_MILLIS = TestGenesis.SHORT_TIMING.idWindowMillis();

    static final ChunkQuery NOT_HELD = new ChunkQuery.Records(1L << 40, 1L << 40);

    final SimWorld world;
    final ChainWithStorage chain;

    private final Ledger reference;
    private final Map<Long, ExecutedBlock> ran = new HashMap<>();
    private boolean ordering = true;
    private int transfersPerBlock;

    ExecutionLayer(long seed, TestGenesis keys) {
        world = new SimWorld(seed, keys);
        chain = new ChainWithStorage(world);
        reference = Ledger.open(keys.genesis(), keys.accounts(), seed);
        world.observe(this);
        for (NodeId id : keys.genesis().execution().nodes()) {
            world.start(
                    id,
                    (identity, host, disk) ->
                            new ExecutionNode(identity, host, disk, keys.accounts(), ExecutionTuning.SIMULATION));
        }
        world.after(BLOCK_MILLIS, this::beat);
        world.runFor(2 * BLOCK_MILLIS);
        awaitReady();
    }

    static ExecutionLayer small() {
        return new ExecutionLayer(1, new TestGenesis(NetworkSize.SMALL));
    }

    /** Thirteen executors, and more accounts than fit in two pages. */
    static ExecutionLayer withThirteenExecutors() {
        return new ExecutionLayer(1, new TestGenesis(new NetworkSize(4, 4, 13), TestGenesis.SHORT_TIMING, 9000));
    }

    @Override
    public void sent(SimProcess from, Collection<? extends Peer> to, Message message) {
        if (from.isHonest() && message instanceof ExecutionMessage.Attested(var signed)) {
            assertThat(signed.statement())
                    .as("what %s attested", from)
                    .isEqualTo(blockAt(signed.statement().height()).attestation());
        }
    }

    SimNode executor(int index) {
        return world.node(NodeId.execution(index));
    }

    List<SimNode> executors() {
        return world.nodes(Layer.EXECUTION);
    }

    QueryClient inquirer(int member) {
        return new QueryClient(world, member);
    }

    ExecutedBlock blockAt(long height) {
        return ran.get(height);
    }

    long balance(int account) {
        return ((Account) reference.register().get(new RecordKey.OfAccount(account))).balance();
    }

    /** What an honest executor answers about that key under the seal of that height. */
    ProvenRecords proveAt(long height, RecordKey key) {
        List<RegisterChange> since = LongStream.rangeClosed(
                        height + 1, reference.head().height())
                .mapToObj(later -> blockAt(later).change())
                .toList();
        return IntStream.range(0, blockAt(height).head().state().records())
                .mapToObj(slot -> reference.register().proveBefore(since, LeafRange.of(slot)))
                .filter(proven -> proven.answers(key))
                .findFirst()
                .orElseThrow();
    }

    TransactionId idAt(long timeMillis) {
        return TransactionId.at(timeMillis, world.random());
    }

    Transaction transfer(long from, long to, long amount) {
        return world.keys().transfer(idAt(world.wallMillis()), from, to, amount);
    }

    SignedHeader disperse(Transaction... transactions) {
        return chain.disperse(chain.encode(List.of(transactions)), world.wallMillis());
    }

    /** Finalizes a block of these, in as many batches as they need. */
    ExecutedBlock order(Transaction... transactions) {
        var batches = new ArrayList<SignedHeader>();
        var batch = new ArrayList<Transaction>();
        int length = 0;
        int work = 0;
        for (Transaction transaction : transactions) {
            length += BatchBytes.lengthOf(transaction.bytes());
            work += BatchBytes.workOf(transaction);
            if (BatchHeader.weightOf(length, work) > BatchHeader.MAX_WEIGHT) {
                batches.add(disperse(batch.toArray(Transaction[]::new)));
                batch.clear();
                length = BatchBytes.lengthOf(transaction.bytes());
                work = BatchBytes.workOf(transaction);
            }
            batch.add(transaction);
        }
        batches.add(disperse(batch.toArray(Transaction[]::new)));
        return order(batches, List.of(transactions));
    }

    ExecutedBlock order(List<SignedHeader> batches, List<Transaction> expected) {
        return order(chain.certificate(batches), expected);
    }

    /** Finalizes a block with this certificate, in which the executors should find just these transactions. */
    ExecutedBlock order(AvailabilityCertificate certificate, List<Transaction> expected) {
        long timeMillis = Math.max(world.wallMillis(), chain.tip().timeMillis() + 1);
        ExecutedBlock block = reference.apply(chain.append(timeMillis, certificate), expected);
        ran.put(block.height(), block);
        return block;
    }

    /** Moves ledger time on with an empty block. Later blocks follow it by a millisecond each. */
    void orderAt(long timeMillis) {
        ExecutedBlock block = reference.apply(chain.append(timeMillis, AvailabilityCertificate.EMPTY), List.of());
        ran.put(block.height(), block);
    }

    /** Finalizes a block of one batch at exactly that time, which may be some way behind the clock. */
    ExecutedBlock orderAt(long timeMillis, List<Transaction> transactions) {
        SignedHeader batch = chain.disperse(chain.encode(transactions), timeMillis);
        ExecutedBlock block =
                reference.apply(chain.append(timeMillis, chain.certificate(List.of(batch))), transactions);
        ran.put(block.height(), block);
        return block;
    }

    void setOrdering(boolean ordering) {
        this.ordering = ordering;
    }

    /** From now on each block holds this many transfers between random accounts. */
    void setLoad(int transfersPerBlock) {
        this.transfersPerBlock = transfersPerBlock;
    }

    /** Until every honest executor that is up is ready, and has run what is final now. */
    void awaitReady() {
        long height = chain.tip().height();
        world.runUntil(() -> executors().stream()
                .filter(node -> node.isUp() && node.isHonest())
                .allMatch(node -> node.isVerified() && node.height() >= height));
    }

    void awaitState(SimNode node, NodeStatus.State state) {
        world.runUntil(() -> node.status().state() == state);
    }

    /**
     * Cuts the ledgers on one side off from those processes. Their block logs go on, so the others can still save. A request
     * for a chunk is refused at once, since a peer whose link is down would not be waited for either.
     */
    SimNetwork.Rule partLedgers(List<SimNode> side, List<? extends SimProcess> others) {
        return world.links().rewrite(envelope -> {
            boolean crosses = (side.contains(envelope.from()) && others.contains(envelope.to()))
                    || (side.contains(envelope.to()) && others.contains(envelope.from()));
            return crosses ? acrossTheCut(envelope.message()) : envelope.message();
        });
    }

    private static @Nullable Message acrossTheCut(Message message) {
        return switch (message) {
            case ExecutionMessage.Echoed _, ChainMessage _ -> message;
            case ExecutionMessage.ChunkRequest asked -> new ExecutionMessage.ChunkRequest(asked.request(), NOT_HELD);
            case ExecutionMessage.Chunk chunk -> ExecutionMessage.Chunk.refusal(chunk.request());
            default -> null;
        };
    }

    SimNetwork.Rule isolateLedgers(List<SimNode> side) {
        return partLedgers(
                side,
                world.processes().stream()
                        .filter(process -> !side.contains(process))
                        .toList());
    }

    /** Lets the node's messages be changed or lost, and expects nothing of it any more. */
    void corrupt(SimNode liar, Function<SimMessage, @Nullable Message> lie) {
        liar.markFaulty();
        world.links().rewrite(envelope -> envelope.from().equals(liar) ? lie.apply(envelope) : envelope.message());
    }

    private void beat() {
        world.after(BLOCK_MILLIS, this::beat);
        if (ordering && transfersPerBlock == 0) {
            order(List.of(), List.of());
        } else if (ordering) {
            order(Stream.generate(this::randomTransfer).limit(transfersPerBlock).toArray(Transaction[]::new));
        }
    }

    /** The first ten accounts are left to the tests. */
    private Transaction randomTransfer() {
        int accounts = world.genesis().accounts().count();
        return transfer(
                world.random().nextInt(10, accounts),
                world.random().nextInt(10, accounts),
                world.random().nextInt(1000));
    }
}
