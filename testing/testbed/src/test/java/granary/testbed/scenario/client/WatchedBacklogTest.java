package granary.testbed.scenario.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.Answer;
import granary.client.peer.ExecutorSelector;
import granary.protocol.message.ClientMessage.Outcomes;
import granary.protocol.transaction.TransactionKey;
import granary.testbed.sim.NetworkSize;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client asks at once for the outcomes of many transactions that it did not send. */
class WatchedBacklogTest {
    private static final int BACKLOG = 4000;

    private final Stage stage = new Stage(NetworkSize.FULL);
    private final List<Answer> answers = new ArrayList<>();

    /** The link carries each result once in 20 s. An executor with an open watch also sends every seal. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aSlowLinkDoesNotFillWithCopiesOfResults(int neverSent) {
        stage.resultsTrickleIn(5);
        watch(keys(neverSent));
        watch(run(keys(BACKLOG)));

        stage.world.runFor(25_000);

        assertThat(answers).hasSize(BACKLOG).hasOnlyElementsOfType(Answer.Settled.class);
        assertThat(stage.read(1, 30_000).isPresent())
                .as("a read is answered, after %d keys were watched", stage.watchedInAll())
                .isTrue();
    }

    @Test
    void fourExecutorsHideNothingForLong() {
        hideAtTheFirstFour();
        watch(run(keys(BACKLOG)));

        stage.world.runFor(1000);

        assertThat(answers).hasSize(BACKLOG).hasOnlyElementsOfType(Answer.Settled.class);
    }

    @Test
    void watchesOfWhatWasNeverSentDoNotStandInTheWay() {
        hideAtTheFirstFour();
        watch(keys(BACKLOG));
        stage.world.runFor(20_000);
        watch(run(keys(1)));

        stage.world.runFor(2000);

        assertThat(answers).singleElement().isInstanceOf(Answer.Settled.class);
    }

    /** An idle ledger seals a block each second, and each seal makes room. */
    @Test
    void aHiddenResultAmongThemIsFoundWithinSeconds() {
        hideAtTheFirstFour();
        watch(keys(BACKLOG));
        watch(run(keys(1)));

        stage.world.runFor(5000);

        assertThat(answers).singleElement().isInstanceOf(Answer.Settled.class);
    }

    @ParameterizedTest
    @ValueSource(longs = {5000, 60_000})
    void aFastClockDoesNotMakeThatLonger(long skewMillis) {
        stage.client.setClockSkew(skewMillis);

        aHiddenResultAmongThemIsFoundWithinSeconds();
    }

    private void hideAtTheFirstFour() {
        ExecutorSelector.order(stage.genesis, 0)
                .subList(0, 4)
                .forEach(liar -> stage.executorSays(liar, _ -> new Outcomes(stage.chain.seal(), List.of())));
    }

    private List<TransactionKey> keys(int count) {
        return Stream.generate(() -> stage.transfer(1).key()).limit(count).toList();
    }

    private List<TransactionKey> run(List<TransactionKey> keys) {
        stage.chain.append(stage.world.wallMillis(), keys);
        return keys;
    }

    private void watch(List<TransactionKey> keys) {
        stage.client.run(
                () -> keys.forEach(key -> stage.client.machine().outcome(key, Stage.TIMEOUT_MILLIS, answers::add)));
    }
}
