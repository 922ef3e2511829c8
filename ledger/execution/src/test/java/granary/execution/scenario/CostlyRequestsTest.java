package granary.execution.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.certificate.BatchHeader;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ChunkQuery;
import granary.protocol.message.ClientMessage;
import granary.protocol.message.ExecutionMessage.Chunk;
import granary.protocol.message.ExecutionMessage.ChunkRequest;
import granary.protocol.message.Message;
import granary.protocol.message.OperatorMessage.EvidenceItem;
import granary.protocol.message.OperatorMessage.EvidenceRequest;
import granary.protocol.register.LeafRange;
import granary.protocol.register.RecordKey;
import granary.protocol.state.Outcome;
import granary.protocol.state.Result;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionKey;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testkit.Slow;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Requests that are small to send and dear to answer are charged by what they cost, and crowd out nobody else. */
@Slow
class CostlyRequestsTest {
    private static final int RESULTS = 6000;
    private static final long BLOCK_BYTES = (long) RESULTS * Result.BYTES;

    private final ExecutionLayer layer = new ExecutionLayer(1, new TestGenesis(NetworkSize.SMALL));

    private final SimWorld world = layer.world;
    private final SimNode executor = layer.executor(0);
    private final WorkRecorder work = new WorkRecorder();
    private final List<ScriptedMachine> greedy = IntStream.range(1, TestGenesis.MEMBERS)
            .mapToObj(world::scriptedClient)
            .toList();

    CostlyRequestsTest() {
        executor.wrap(work::around);
        executor.restart();
    }

    @Test
    void oldIdsOfOneBlockDoNotHaveItReadOnceForEach() {
        List<Transaction> block = orderLargeBlock();
        leaveMemory();
        QueryClient client = layer.inquirer(0);
        world.runFor(100);

        client.puppet.send(executor.id(), new ClientMessage.Watch(keysOf(block.subList(0, 64))));
        world.runUntil(() -> client.receipts().size() == 64);

        assertThat(work.bytesReadInTasks).isBetween(BLOCK_BYTES, 3 * BLOCK_BYTES);
    }

    @Test
    void oldIdsOfManyBlocksAreAllAnsweredInTasksOfBoundedSize() {
        List<Transaction> oneOfEach =
                Stream.generate(() -> orderLargeBlock().getFirst()).limit(16).toList();
        leaveMemory();
        QueryClient client = layer.inquirer(0);
        world.runFor(100);

        client.puppet.send(executor.id(), new ClientMessage.Watch(keysOf(oneOfEach)));
        world.runUntil(() -> client.receipts().size() == oneOfEach.size());

        assertThat(work.mostBytesReadInOneTask).isLessThan((4 << 20) + BLOCK_BYTES);
    }

    @Test
    void membersThatWatchOldIdsWithoutEndShareOneThreadAndOneRateWithTheRest() {
        List<Transaction> oneOfEach =
                Stream.generate(() -> orderLargeBlock().getFirst()).limit(3).toList();
        leaveMemory();
        QueryClient modest = layer.inquirer(0);
        layer.setOrdering(false);
        world.runFor(1000);
        work.reset();

        everyMillisecond(2000, member -> member.send(executor.id(), new ClientMessage.Watch(keysOf(oneOfEach))));
        world.runFor(1000);
        modest.watch(executor, oneOfEach.getFirst());

        assertThat(world.reaches(() -> !modest.receipts().isEmpty(), 200)).isTrue();
        assertThat(modest.receipts().getFirst().outcome()).isEqualTo(Outcome.SETTLED);
        assertThat(work.bytesReadInTasks).isBetween(20_000_000L, 200_000_000L);
        assertThat(work.mostBackgroundTasks).as("of two threads").isEqualTo(1);
    }

    @Test
    void evidenceIsReadInTasksAndSentAtOneRateForAllMembers() {
        var junk = world.keys().verifier().batches().code().encode(new byte[BatchHeader.MAX_LENGTH]);
        long nowMillis = world.wallMillis();
        long expiryMillis = nowMillis + world.genesis().timing().batchLifetimeMillis();
        var header =
                new BatchHeader(NodeId.storage(0), BatchHeader.MAX_LENGTH, 1, junk.root(), nowMillis, expiryMillis);
        layer.order(List.of(layer.chain.disperse(header, junk)), List.of());
        layer.awaitReady();
        work.reset();

        everyMillisecond(100, member -> member.send(executor.id(), new EvidenceRequest(1, 0)));
        world.runFor(1000);

        assertThat(greedy)
                .allMatch(member -> !member.received(EvidenceItem.class).isEmpty());
        assertThat(receivedByTheGreedy(EvidenceItem.class) * BatchHeader.MAX_LENGTH)
                .as("bytes")
                .isLessThan(24 << 20);
        assertThat(work.bytesReadOnMachineThread).isZero();
    }

    /** Each may take 24 µs of the thread that runs the blocks. */
    @Test
    void lookupsOfAllMembersTogetherLeaveTimeForBlocksAndForAModestReader() {
        layer.awaitReady();
        QueryClient modest = layer.inquirer(0);
        world.runFor(1000);
        var lookup = new ClientMessage.Lookup(0, new RecordKey.OfCatalogue(1), 0);

        everyMillisecond(1000, member -> IntStream.range(0, 10).forEach(_ -> member.send(executor.id(), lookup)));
        world.runFor(950);
        long request = modest.sendRead(executor, LeafRange.of(2), 0);
        world.runFor(50);

        assertThat(modest.answerTo(request)).isPresent();
        assertThat(receivedByTheGreedy(ClientMessage.Found.class)).isBetween(4000, 10_500);
    }

    @Test
    void resultsThatAreWatchedAgainAndAgainAreProvenAtOneRateForAllMembers() {
        var watch = new ClientMessage.Watch(keysOf(orderLargeBlock().subList(0, ClientMessage.MAX_ITEMS)));
        layer.setOrdering(false);
        layer.awaitReady();
        world.runFor(1000);

        for (int millis = 0; millis < 1000; millis += 4) {
            greedy.forEach(member -> member.send(executor.id(), watch));
            world.runFor(4);
        }

        assertThat(receivedByTheGreedy(ClientMessage.Outcomes.class))
                .as("answers of 1,024 proofs")
                .isBetween(200, 560);
    }

    @Test
    void aLearnerOfSmallChunksIsNotKeptWaitingByOnesThatAskForTheLargest() {
        IntStream.range(0, 3).forEach(_ -> orderLargeBlock());
        world.allowWaitsOf(5000);
        layer.awaitReady();
        var largest =
                new ChunkRequest(1, new ChunkQuery.Results(1, layer.chain.tip().height()));
        var small = new ChunkRequest(1, new ChunkQuery.Head());
        ScriptedMachine liar = takeSeatOf(2);
        ScriptedMachine honest = takeSeatOf(3);
        honest.on(Chunk.class, (_, _) -> honest.send(executor.id(), small));
        world.runFor(1000);

        honest.send(executor.id(), small);
        for (int millis = 0; millis < 2000; millis++) {
            liar.send(executor.id(), largest);
            liar.forgetReceived();
            world.runFor(1);
        }

        assertThat(honest.received(Chunk.class).size())
                .as("each takes some 15 ms of links and tasks")
                .isGreaterThan(100);
    }

    private ScriptedMachine takeSeatOf(int index) {
        layer.executor(index).crash();
        return world.scripted(NodeId.execution(index));
    }

    private List<Transaction> orderLargeBlock() {
        List<Transaction> transfers =
                Stream.generate(() -> layer.transfer(1, 2, 1)).limit(RESULTS).toList();
        layer.order(transfers.toArray(Transaction[]::new));
        return transfers;
    }

    private void leaveMemory() {
        world.allowWaitsOf(25_000);
        layer.awaitReady();
        world.runFor(2 * ExecutionLayer.WINDOW_MILLIS);
        work.reset();
    }

    private void everyMillisecond(int times, Consumer<ScriptedMachine> ask) {
        IntStream.range(0, times).forEach(millis -> world.after(millis, () -> greedy.forEach(ask)));
    }

    private int receivedByTheGreedy(Class<? extends Message> type) {
        return greedy.stream().mapToInt(member -> member.received(type).size()).sum();
    }

    private static List<TransactionKey> keysOf(List<Transaction> transactions) {
        return transactions.stream().map(Transaction::key).toList();
    }
}
