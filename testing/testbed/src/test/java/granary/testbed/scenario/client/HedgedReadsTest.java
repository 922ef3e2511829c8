package granary.testbed.scenario.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.peer.ExecutorSelector;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ClientMessage.Read;
import granary.protocol.register.LeafRange;
import granary.testbed.sim.NetworkSize;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How long reads wait when executors are slow, and how many requests they then cost. */
class HedgedReadsTest {
    private final Stage stage = new Stage(NetworkSize.FULL);
    private final List<NodeId> order = ExecutorSelector.order(stage.genesis, 0);
    private final List<Long> waitsMillis = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(ints = {190, 390, 900, 4000, 3_600_000})
    void fiveHonestExecutorsAnswerWithinHalfASecondWhateverThePaceOfTheEightBeforeThem(int lagMillis) {
        order.subList(0, 8).forEach(executor -> stage.executorLags(executor, lagMillis));

        readTwentyEvery(500, 140);

        assertThat(waitsMillis).hasSize(2800).allMatch(millis -> millis < 500);
    }

    /** At that pace one executor answers a third of these reads. */
    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void executorsThatAreNeverQuiteLateDoNotKeepReadsQueueing(int liars) {
        order.subList(0, liars).forEach(executor -> stage.executorLags(executor, 190));

        readTwentyEvery(20, 400);

        assertThat(waitsMillis.size()).as("reads that were answered").isEqualTo(8000);
        assertThat(Collections.max(waitsMillis)).isLessThan(1500);
    }

    @Test
    void aClientThatIsFarFromEveryExecutorSoonStopsHedging() {
        order.forEach(executor -> stage.executorLags(executor, 700));

        readTwentyEvery(500, 140);

        assertThat(waitsMillis).hasSize(2800).allMatch(millis -> millis < 800);
        assertThat(requests()).isLessThan(2800 * 5 / 4);
    }

    @Test
    void aHealthyExecutorGetsEachReadOnce() {
        readTwentyEvery(100, 50);

        assertThat(stage.scripted(order.getFirst()).received(Read.class)).hasSize(1000);
        assertThat(requests()).isEqualTo(1000);
    }

    @Test
    void anExecutorThatOwesAPageIsSentNoCopyOfAnother() {
        order.forEach(executor -> stage.executorLags(executor, 3_600_000));

        for (int page = 0; page < 8; page++) {
            stage.client.run(() -> stage.client.machine().read(LeafRange.page(0), 30_000, _ -> {}));
        }
        stage.world.runFor(9000);

        assertThat(requests()).isEqualTo(8 + 12);
    }

    @Test
    void readsThatWereAskedAheadOfASilentExecutorLoseNoTime() {
        order.forEach(executor -> stage.executorLags(executor, 3_600_000));
        for (int read = 0; read < 600; read++) {
            stage.client.run(() -> stage.client
                    .machine()
                    .read(LeafRange.of(1), 30_000, answer -> answer.ifPresent(_ -> waitsMillis.add(0L))));
        }
        stage.world.runFor(4000);
        assertThat(requests()).as("64 reads with everybody, and 448 with one").isBetween(64 * 13 + 448, 64 * 13 + 500);
        List<NodeId> silent = order.stream()
                .filter(executor ->
                        stage.scripted(executor).received(Read.class).size() > 448)
                .toList();

        order.stream().filter(executor -> !silent.contains(executor)).forEach(executor -> {
            stage.executorLags(executor, 0);
            stage.client.run(() -> stage.client.machine().connected(executor));
        });
        stage.world.runFor(1000);

        assertThat(silent).hasSize(1);
        assertThat(waitsMillis).hasSize(600);
    }

    private void readTwentyEvery(long millis, int times) {
        for (int time = 0; time < times; time++) {
            long askedMillis = stage.world.elapsedMillis();
            for (int read = 0; read < 20; read++) {
                stage.client.run(() -> stage.client
                        .machine()
                        .read(
                                LeafRange.of(1),
                                30_000,
                                answer -> answer.ifPresent(
                                        _ -> waitsMillis.add(stage.world.elapsedMillis() - askedMillis))));
            }
            stage.world.runFor(millis);
        }
        stage.world.runFor(1000);
    }

    private int requests() {
        return order.stream()
                .mapToInt(executor ->
                        stage.scripted(executor).received(Read.class).size())
                .sum();
    }
}
