package granary.testbed.scenario.attack;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.Answer;
import granary.execution.ledger.dedup.IdWindow;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockBudget;
import granary.protocol.codec.Bytes;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.Timing;
import granary.protocol.message.ClientMessage.Found;
import granary.protocol.message.ClientMessage.Lookup;
import granary.protocol.message.ClientMessage.Submit;
import granary.protocol.message.ExecutionMessage.Progress;
import granary.protocol.register.RecordKey;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** One member's keys, and nothing else. */
class GreedyMemberTest {
    private static final int FLOOD = 80_000;
    private static final Timing TIMING = Timing.STANDARD.withWindows(30_000, 1_000, 4_000);

    @Test
    void largeRequestsDoNotStarveAMemberThatSendsManySmallOnes() {
        Simulation ledger = withOneDisperser(Capacity.STANDARD_PER_SECOND);
        SimWorld world = ledger.world();
        SimNode disperser = ledger.disperser(0);
        ScriptedMachine modest = world.scriptedClient(0);
        ScriptedMachine greedy = world.scriptedClient(1);
        world.runFor(100);
        // Stands for parcels that are dear to check: a thousand signatures take about 50 ms.
        disperser.setSlowdown(266);
        List<Bytes> parcel = List.of(Bytes.wrap(new byte[127 << 10]));

        int requests = 1000;
        for (int request = 0; request < requests; request++) {
            greedy.send(disperser.id(), new Submit(parcel));
            modest.send(
                    disperser.id(), new Submit(List.of(ledger.transfer(0, 1, 1).bytes())));
            world.runFor(10);
        }
        world.runFor(10_000);

        assertThat(disperser.monitor().metric("transactions_invalid"))
                .as("the disperser is overloaded, and never gets to some of the large requests")
                .isBetween(1L, requests - 1L);
        assertThat(ledger.execution().getFirst().monitor().metric("results")).isEqualTo(requests);
    }

    @Test
    void aFloodOfTransactionsThatAreAllRefusedCannotGrowTheIdWindowBeyondItsBound() {
        assertFloodIsPaced(withOneDisperser(200));
    }

    @Test
    void executorsThatClaimToHaveRunEverythingDoNotLetAFloodOverrunTheOthers() {
        Simulation ledger = withOneDisperser(200);
        ledger.execution().subList(2, 4).forEach(executor -> reportAs(ledger, executor, Integer.MAX_VALUE));

        assertFloodIsPaced(ledger);
    }

    @Test
    void oneExecutorCannotSetThePaceForTheOthers() {
        Simulation ledger = withOneDisperser(Capacity.STANDARD_PER_SECOND);
        reportAs(ledger, ledger.execution().getLast(), 0);

        flood(ledger);
        ledger.world().runFor(1000);

        assertThat(ledger.execution()).allMatch(node -> node.monitor().metric("results") == FLOOD);
    }

    /** Each may take 24 µs of the thread that runs the blocks. */
    @Test
    void lookupsAreAnsweredAtAPaceThatLeavesTimeForBlocks() {
        Simulation ledger = Simulation.small(1);
        SimWorld world = ledger.start().awaitReady().world();
        ScriptedMachine greedy = world.scriptedClient(1);
        world.runFor(2000);

        var lookup = new Lookup(0, new RecordKey.OfCatalogue(1), 0);
        for (int millis = 0; millis < 1000; millis++) {
            for (int each = 0; each < 20; each++) {
                greedy.send(ledger.execution().getFirst().id(), lookup);
            }
            world.runFor(1);
        }

        assertThat(greedy.received(Found.class).size()).isBetween(4000, 10_500);
    }

    /** Requests that are small on the wire, and together far more than one batch may hold. */
    @Test
    void transactionsOfManyOperationsPayForThemInWorkAndRun() {
        Simulation ledger = Simulation.small(1);
        SimWorld world = ledger.start().awaitReady().world();
        ScriptedMachine greedy = world.scriptedClient(1);
        world.runFor(100);
        List<Transaction> wide = Stream.generate(() -> widened(ledger.transfer(0, 1, 1), world))
                .limit(1000)
                .toList();

        SimNode disperser = world.node(world.genesis().disperserOf(1).orElseThrow());
        greedy.send(
                disperser.id(), new Submit(wide.stream().map(Transaction::bytes).toList()));
        world.runFor(10_000);

        assertThat(disperser.monitor().metric("batches_cut")).isGreaterThanOrEqualTo(32);
        assertThat(ledger.execution().getFirst().monitor().metric("results")).isEqualTo(wide.size());
        assertThat(ledger.save(widened(ledger.transfer(0, 1, 1), world))).isInstanceOf(Answer.Saved.class);
    }

    private static Transaction widened(Transaction transfer, SimWorld world) {
        TransactionBody one = transfer.body();
        List<Operation> many = Collections.nCopies(
                TransactionBody.MAX_OPERATIONS, one.operations().getFirst());
        var body = new TransactionBody(one.networkTag(), one.id(), one.origin(), one.signers(), many, Bytes.EMPTY);
        return Transaction.signAlone(world.genesis(), body, world.keys().accountSigner(0));
    }

    private static Simulation withOneDisperser(int perSecond) {
        var keys = new TestGenesis(NetworkSize.SMALL, TIMING, TestGenesis.ACCOUNTS)
                .with(Capacity.sharedEqually(perSecond, TestGenesis.MEMBERS, 1, 4));
        return new Simulation(1, keys).start().awaitReady();
    }

    private static void reportAs(Simulation ledger, SimNode executor, long height) {
        ledger.world()
                .links()
                .rewrite(envelope -> envelope.from().equals(executor) && envelope.carries(Progress.class)
                        ? new Progress(height)
                        : envelope.message());
    }

    private static void assertFloodIsPaced(Simulation ledger) {
        long mostIds = flood(ledger);

        // Unchecked it would be 60,000. Checkpoints keep up here, so ids do not linger for them.
        long bound = BlockBudget.maxWeightWithin(ledger.world().genesis().capacity(), IdWindow.spanMillis(TIMING));
        assertThat(mostIds).isBetween((long) Block.STANDARD_WEIGHT, bound);
        assertThat(ledger.save(ledger.transfer(0, 1, 1))).isInstanceOf(Answer.Settled.class);
    }

    /** Sends 2,000 transactions a second, and returns the most ids that an executor held meanwhile. */
    private static long flood(Simulation ledger) {
        SimWorld world = ledger.world();
        ScriptedMachine greedy = world.scriptedClient(1);
        world.runFor(60_000);

        long mostIds = 0;
        for (int request = 0; request < FLOOD / 200; request++) {
            List<Bytes> strangers = Stream.generate(
                            () -> ledger.transfer(-1, 0, 1).bytes())
                    .limit(200)
                    .toList();
            greedy.send(ledger.disperser(0).id(), new Submit(strangers));
            world.runFor(100);
            mostIds = Math.max(mostIds, ledger.execution().getFirst().monitor().metric("ids_in_window"));
        }
        return mostIds;
    }
}
