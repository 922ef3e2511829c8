package granary.testbed.scenario.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.Answer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Timing;
import granary.protocol.message.ClientMessage.Outcomes;
import granary.protocol.message.StorageMessage.Store;
import granary.testbed.scenario.client.Stage.Call;
import granary.testbed.sim.NetworkSize;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The member's own lane saves nothing, and nobody says so. Its disperser has failed for a while, and is well again. */
class WayBackTest {
    private static final long DEADLINE_MILLIS = Timing.STANDARD.receiptDeadlineMillis();

    /** A deadline to leave the shortcut, the interval, and a deadline each to begin a trial, overtake and follow. */
    private static final long WAY_BACK_MILLIS = 10_000 + 4 * DEADLINE_MILLIS;

    private final Stage stage = new Stage(NetworkSize.SMALL);

    @Test
    void whatWaitsInTheLaneFollowsTheNewTransfers() {
        loseTheLaneAndTheDisperser();
        var calls = new ArrayList<>(stage.load(2000));
        healTheDisperser();
        calls.addAll(stage.load(WAY_BACK_MILLIS - 2000));
        List<Call> later = stage.load(35_000);

        assertSettledWithin(WAY_BACK_MILLIS, calls);
        assertSettledWithin(400, later);
    }

    @Test
    void aFullSendWindowDoesNotBarTheWay() {
        loseTheLaneAndTheDisperser();
        List<Call> calls = IntStream.range(0, 20_000)
                .mapToObj(_ -> stage.submit(stage.transfer(1), Stage.TIMEOUT_MILLIS))
                .toList();
        stage.world.runFor(2000);
        assertThat(stage.storage.offered.get(stage.disperser())).isLessThan(calls.size());
        healTheDisperser();

        assertSettledWithin(WAY_BACK_MILLIS, calls);
    }

    @Test
    void callersThatGiveUpSoonAfterTheDeadlineFindTheWayToo() {
        loseTheLaneAndTheDisperser();
        loadImpatiently(2000);
        healTheDisperser();
        loadImpatiently(WAY_BACK_MILLIS - 2000);

        assertSettledWithin(400, loadImpatiently(5000));
    }

    @Test
    void aDisperserThatFailsItsTrialsIsTriedAgain() {
        loseTheLaneAndTheDisperser();
        Call call = stage.submit(stage.transfer(1), Stage.TIMEOUT_MILLIS);
        stage.world.runFor(60_000);
        assertThat(stage.storage.offered.get(stage.disperser())).isBetween(2, 7);
        healTheDisperser();

        assertSettledWithin(60_000 + WAY_BACK_MILLIS, List.of(call));
    }

    /** The client goes back to that executor after every calm half minute, and is then late again. */
    @Test
    void anOwnExecutorThatHidesResultsStrandsTheMemberOnlyOnce() {
        stage.world.links().drop(envelope -> envelope.carries(Store.class));
        stage.executorSays(NodeId.execution(0), _ -> new Outcomes(stage.chain.seal(), List.of()));
        List<Call> first = stage.load(WAY_BACK_MILLIS);
        List<Call> later = stage.load(70_000);

        assertSettledWithin(WAY_BACK_MILLIS, first);
        assertSettledWithin(4 * DEADLINE_MILLIS, later);
    }

    @Test
    void aLaneThatIsOnlySlowIsNotSentItsBacklogTwice() {
        stage.storage.dispersalMillis = 15_000;

        List<Call> calls = stage.load(45_000);

        assertSettledWithin(20_000, calls);
        assertThat(stage.offeredInAll()).isLessThan(calls.size() * 5 / 4);
    }

    /** The own lane sends three times the bytes, so on a thin link it can be late for as long as it is used. */
    @Test
    void aLaneThatSavesButIsAlwaysLateIsLeftOnceTheDisperserPassesAProbe() {
        stage.storage.dispersalMillis = 1000;
        stage.load(2000);
        stage.storage.dawdle(stage.disperser(), -960);
        stage.load(WAY_BACK_MILLIS - 2000);

        assertSettledWithin(400, stage.load(2000));
    }

    @Test
    void aLedgerThatIsLateEverywhereIsSentLittleMoreThanOneDeadlinesTransfersTwice() {
        stage.storage.dispersalMillis = 1000;

        List<Call> calls = stage.load(35_000);

        assertSettledWithin(2000, calls);
        assertThat(stage.offeredInAll() - calls.size()).isLessThan(200);
    }

    private void loseTheLaneAndTheDisperser() {
        stage.world.links().drop(envelope -> envelope.carries(Store.class));
        stage.storage.censor(stage.disperser(), _ -> true);
    }

    private void healTheDisperser() {
        stage.storage.censor(stage.disperser(), _ -> false);
    }

    private List<Call> loadImpatiently(long millis) {
        var calls = new ArrayList<Call>();
        for (long elapsed = 0; elapsed < millis; elapsed += 50) {
            calls.add(stage.submit(stage.transfer(1), DEADLINE_MILLIS + 100));
            stage.world.runFor(50);
        }
        return calls;
    }

    private void assertSettledWithin(long millis, List<Call> calls) {
        stage.world.allowWaitsOf(Stage.TIMEOUT_MILLIS + DEADLINE_MILLIS);
        stage.awaitAnswers();
        assertThat(calls.stream()
                        .filter(call -> !(call.answer instanceof Answer.Settled))
                        .count())
                .as("not settled")
                .isZero();
        assertThat(calls.stream().mapToLong(call -> call.tookMillis).max().orElseThrow())
                .isLessThanOrEqualTo(millis);
    }
}
