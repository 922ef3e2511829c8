package granary.testbed.scenario.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.Answer;
import granary.execution.ExecutionTuning;
import granary.protocol.batch.BatchBytes;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Timing;
import granary.testbed.byzantine.plan.Lie;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimAdversary;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How long members wait when all three layers fail at once, and after an outage. All times are simulated. */
class WaitUnderFaultsTest {
    private record Wait(long sentMillis, long savedMillis) {
        long millis() {
            return savedMillis - sentMillis;
        }
    }

    private final List<CompletableFuture<Wait>> waits = new ArrayList<>();
    private Simulation ledger;
    private SimWorld world;
    private SimAdversary liars;
    private long submittedBytes;

    @ParameterizedTest
    @ValueSource(strings = {"DISPERSER_WITHHOLD CENSOR STALE_READ", "BAD_ENCODING SILENT FALSE_ROOT", "ISOLATE"})
    void noTransferWaitsTwoSecondsThoughEveryDisperserFailsWithTheLeaderAndTheFirstExecutors(String failures) {
        start(NetworkSize.FULL);
        load(1000, 10);

        for (String failure : failures.split(" ", -1)) {
            if (failure.equals("ISOLATE")) {
                Stream.of(Layer.values())
                        .flatMap(this::worstOf)
                        .toList()
                        .forEach(node -> liars.setIsolated(node, true));
            } else {
                Lie lie = Lie.valueOf(failure);
                worstOf(lie.layer()).toList().forEach(node -> liars.begin(lie, node));
            }
        }
        load(3000, 10);

        assertThat(waits.stream().map(ledger::await)).allMatch(wait -> wait.millis() <= 2000);
        assertThat(ofClients("in_own_lane")).isPositive();
        assertThat(dispersedBytes()).isLessThan(submittedBytes * 3 / 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {2000, 12_000, 30_000, 36_000, 70_000})
    void savingResumesSoonAfterAnOutageOfOrderingWhichDispersesAtMostTwiceTheBytes(int outageMillis) {
        start(new NetworkSize(10, 12, 7));
        load(2000, 20);
        List<SimNode> stopped = ledger.ordering().subList(0, 4);
        stopped.forEach(SimNode::pause);
        load(outageMillis, 20);

        stopped.forEach(SimNode::resume);
        long returnedMillis = world.elapsedMillis();
        load(4000, 20);

        List<Long> savedAfterMillis = waits.stream()
                .map(wait -> ledger.await(wait).savedMillis - returnedMillis)
                .filter(millis -> millis > 0)
                .sorted()
                .toList();
        assertThat(savedAfterMillis.getFirst()).isLessThan(3000);
        assertThat(savedAfterMillis.getLast()).isLessThan(4500);
        assertThat(dispersedBytes()).isLessThanOrEqualTo(2 * submittedBytes);
        assertThat(waits.stream().map(ledger::await))
                .filteredOn(wait -> wait.sentMillis > returnedMillis + 3000)
                .as("no hangover")
                .isNotEmpty()
                .allMatch(wait -> wait.millis() <= 500);
    }

    @Test
    void dispersersThatCrashAndRestartCostNobodyASecond() {
        start(new NetworkSize(10, 12, 7));
        List<SimNode> failing = dispersers().subList(0, 4);
        load(1000, 5);
        failing.forEach(SimNode::crash);
        load(3000, 5);
        failing.forEach(SimNode::start);
        load(5000, 5);

        assertThat(waits.stream().map(ledger::await)).allMatch(wait -> wait.millis() <= 1000);
    }

    private void start(NetworkSize size) {
        ledger = new Simulation(
                5, new TestGenesis(size, Timing.STANDARD, TestGenesis.ACCOUNTS), ExecutionTuning.STANDARD);
        world = ledger.world();
        liars = new SimAdversary(world);
        world.nodes().forEach(liars::enlist);
        ledger.start().awaitReady();
    }

    /** The leader, every disperser and other storage nodes up to a third, and the executors that members start with. */
    private Stream<SimNode> worstOf(Layer layer) {
        Stream<SimNode> worstFirst = switch (layer) {
            case ORDERING -> Stream.concat(Stream.of(ledger.leader()), ledger.ordering().stream());
            case EXECUTION -> ledger.execution().stream();
            case STORAGE -> Stream.concat(dispersers().stream(), ledger.storage().stream());
        };
        return worstFirst
                .distinct()
                .limit(
                        layer == Layer.STORAGE
                                ? 20
                                : world.genesis().committee(layer).faults());
    }

    private void load(long millis, int gapMillis) {
        for (long elapsed = 0; elapsed < millis; elapsed += gapMillis) {
            long sentMillis = world.elapsedMillis();
            var transfer = ledger.transfer(waits.size() % TestGenesis.MEMBERS, 49, 1);
            submittedBytes += BatchBytes.lengthOf(transfer.bytes());
            waits.add(ledger.submit(transfer, Simulation.TIMEOUT_MILLIS)
                    .thenApply(answer -> new Wait(
                            sentMillis, answer instanceof Answer.Settled ? world.elapsedMillis() : Long.MAX_VALUE)));
            world.runFor(gapMillis);
        }
    }

    private List<SimNode> dispersers() {
        return world.genesis().dispersers().stream().map(world::node).toList();
    }

    private long dispersedBytes() {
        return world.processes().stream()
                .mapToLong(process -> process.monitor().metric("dispersed_bytes"))
                .sum();
    }

    private long ofClients(String figure) {
        return ledger.clients().stream()
                .mapToLong(client -> client.process().monitor().metric("client." + figure))
                .sum();
    }
}
