package granary.testbed.scenario.attack;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.Answer;
import granary.execution.Appetite;
import granary.execution.ExecutionNode;
import granary.execution.ExecutionTuning;
import granary.protocol.codec.Bytes;
import granary.protocol.genesis.Timing;
import granary.protocol.message.ClientMessage.Busy;
import granary.protocol.message.ClientMessage.Dispersed;
import granary.protocol.message.ClientMessage.Found;
import granary.protocol.message.ClientMessage.Lookup;
import granary.protocol.message.ClientMessage.Submit;
import granary.protocol.register.Branch;
import granary.protocol.register.RecordKey;
import granary.protocol.transaction.Body;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.testbed.sim.Puppet;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.Size;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.World;
import granary.testbed.sim.ledger.Simulation;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** One member's keys, and nothing else. */
class GreedyMemberTest {
    private static final Appetite.Limits SMALL_HEAP = new Appetite.Limits(1000, 200);
    private static final Timing TIMING = new Timing(30_000, 1_000, 4_000);

    @Test
    void largeRequestsDoNotStarveAMemberThatSendsManySmallOnes() {
        Simulation ledger = Simulation.small(1);
        World world = ledger.world();
        SimNode disperser = ledger.disperser(0);
        Puppet modest = world.puppetClient(0);
        Puppet greedy = world.puppetClient(1);
        world.runFor(100);
        // Stands for parcels that are dear to check: a thousand signatures take about 50 ms.
        disperser.setSlowdown(266);
        List<Bytes> parcel = List.of(Bytes.wrap(new byte[127 << 10]));

        int requests = 1000;
        for (int request = 0; request < requests; request++) {
            greedy.send(disperser.id(), new Submit(request, parcel));
            modest.send(
                    disperser.id(),
                    new Submit(request, List.of(ledger.transfer(0, 1, 1).bytes())));
            world.runFor(10);
        }
        world.runFor(10_000);

        assertThat(greedy.received(Busy.class))
                .as("the disperser is overloaded")
                .isNotEmpty();
        assertThat(modest.received(Busy.class).size()).isZero();
        assertThat(modest.received(Dispersed.class)).hasSize(requests);
    }

    @Test
    void aFloodOfTransactionsThatAreAllRefusedCannotGrowTheIdWindowBeyondItsBound() {
        assertFloodIsPaced(withHeaps(SMALL_HEAP, SMALL_HEAP, SMALL_HEAP, SMALL_HEAP));
    }

    /** The last two are a seal's quorum. One of them might as well be a liar that claims to have room for anything. */
    @Test
    void executorsWithLargeHeapsDoNotLetAFloodOverrunTheOthers() {
        assertFloodIsPaced(withHeaps(SMALL_HEAP, SMALL_HEAP, Appetite.Limits.STANDARD, Appetite.Limits.STANDARD));
    }

    @Test
    void oneExecutorCannotSetThePaceForTheOthers() {
        Simulation ledger = withHeaps(SMALL_HEAP, SMALL_HEAP, SMALL_HEAP, new Appetite.Limits(0, 1));

        ledger.start().awaitReady().world().runFor(20_000);

        assertThat(ledger.execution().subList(0, 3))
                .allMatch(node ->
                        node.monitor().figure("sustainable_results_per_second") == SMALL_HEAP.resultsPerSecond());
    }

    /** Each may take 24 µs of the thread that runs the blocks. */
    @Test
    void lookupsAreAnsweredAtAPaceThatLeavesTimeForBlocks() {
        Simulation ledger = Simulation.small(1);
        World world = ledger.start().awaitReady().world();
        Puppet greedy = world.puppetClient(1);
        world.runFor(2000);

        var lookup = new Lookup(0, Branch.of(new RecordKey.OfCatalogue(1)), 0);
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
    void transactionsOfManyOperationsPayForThemInBytesAndRun() {
        Simulation ledger = Simulation.small(1);
        World world = ledger.start().awaitReady().world();
        Puppet greedy = world.puppetClient(1);
        world.runFor(100);
        List<Transaction> wide = Stream.generate(() -> widened(ledger.transfer(0, 1, 1), world))
                .limit(1000)
                .toList();

        greedy.send(
                ledger.disperser(0).id(),
                new Submit(0, wide.stream().map(Transaction::bytes).toList()));
        world.runFor(10_000);

        assertThat(ledger.disperser(0).monitor().figure("batches_cut")).isGreaterThanOrEqualTo(4);
        assertThat(ledger.execution().getFirst().monitor().figure("results")).isEqualTo(wide.size());
        assertThat(ledger.save(widened(ledger.transfer(0, 1, 1), world))).isInstanceOf(Answer.Saved.class);
    }

    private static Transaction widened(Transaction transfer, World world) {
        Body one = transfer.body();
        List<Operation> many =
                Collections.nCopies(Body.MAX_OPERATIONS, one.operations().getFirst());
        var body = new Body(one.networkTag(), one.id(), one.origin(), one.signers(), many, Bytes.EMPTY);
        return Transaction.signAlone(world.genesis(), body, world.keys().accountSigner(0));
    }

    private static Simulation withHeaps(Appetite.Limits... limits) {
        var ledger = new Simulation(1, new TestGenesis(Size.SMALL, TIMING, TestGenesis.ACCOUNTS));
        ExecutionTuning usual = ExecutionTuning.BRISK;
        for (SimNode node : ledger.execution()) {
            var tuning = new ExecutionTuning(
                    4096,
                    usual.recentBlocks(),
                    usual.tipLagBlocks(),
                    usual.checkpoints(),
                    usual.snapshots(),
                    limits[node.id().index()],
                    usual.indexing());
            node.wrap(_ -> (identity, host, disk) -> new ExecutionNode(
                    identity, host, disk, ledger.world().keys().accounts(), tuning));
        }
        return ledger;
    }

    private static void assertFloodIsPaced(Simulation ledger) {
        World world = ledger.start().awaitReady().world();
        Puppet greedy = world.puppetClient(1);
        // Lag is counted in blocks, so a chain must have some before it can show any.
        world.runFor(60_000);

        long mostIds = 0;
        for (int request = 0; request < 400; request++) {
            List<Bytes> strangers = Stream.generate(
                            () -> ledger.transfer(-1, 0, 1).bytes())
                    .limit(200)
                    .toList();
            greedy.send(ledger.disperser(1).id(), new Submit(request, strangers));
            world.runFor(100);
            mostIds = Math.max(mostIds, ledger.execution().getFirst().monitor().figure("ids_in_window"));
        }

        // Unchecked it would be 60,000. A pause takes hold only after a report, and so lets a little more through.
        long paced = SMALL_HEAP.crowdedIds() + SMALL_HEAP.resultsPerSecond() * TIMING.idWindowMillis() / 1000;
        assertThat(mostIds).isBetween(SMALL_HEAP.crowdedIds(), paced * 3 / 2);
        assertThat(ledger.save(ledger.transfer(0, 1, 1))).isInstanceOf(Answer.Settled.class);
    }
}
