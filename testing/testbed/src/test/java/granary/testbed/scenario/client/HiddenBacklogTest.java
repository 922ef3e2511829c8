package granary.testbed.scenario.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.Answer;
import granary.client.peer.ExecutorSelector;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Timing;
import granary.protocol.message.ClientMessage.Outcomes;
import granary.protocol.message.ClientMessage.Watch;
import granary.testbed.scenario.client.Stage.Call;
import granary.testbed.sim.NetworkSize;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The pace at which a large backlog is watched again, when its results are hidden and when they are merely slow. */
class HiddenBacklogTest {
    private static final int BACKLOG = 8000;

    private final Stage stage = new Stage(NetworkSize.FULL);
    private final List<NodeId> order = ExecutorSelector.order(stage.genesis, 0);

    @Test
    void fourExecutorsThatHideAWholeBacklogCostItOneDeadline() {
        order.subList(0, 4).forEach(liar -> stage.executorSays(liar, _ -> new Outcomes(stage.chain.seal(), List.of())));

        List<Call> calls = submitBacklog();
        stage.awaitAnswers();

        assertThat(calls)
                .allMatch(call -> call.answer instanceof Answer.Settled)
                .allMatch(call -> call.tookMillis <= Timing.STANDARD.receiptDeadlineMillis() + 125);
    }

    /**
     * The first executor is silent, and the others share one slow link. The backlog is within the member's reservation, so
     * it is watched six times in any case: at that executor, and then at a quorum.
     */
    @Test
    void aBacklogOnASlowLinkIsNotWatchedInFullAtEveryExecutor() {
        stage.resultsTrickleIn(2);
        stage.executorLags(order.getFirst(), 3_600_000);
        stage.world.allowWaitsOf(60_000);

        List<Call> calls = submitBacklog();
        stage.awaitAnswers();

        assertThat(calls).allMatch(call -> call.answer instanceof Answer.Settled);
        assertThat(stage.watchedInAll()).isLessThan(8 * BACKLOG);
    }

    /** Eight executors are so slow that the other five complete each parcel, which would make them the next to be asked first. */
    @Test
    void executorsThatAreKeptForReadsAreNotSentABacklogWhileTheyAreLate() {
        order.subList(0, 8).forEach(slow -> stage.executorLags(slow, 20_000));
        order.subList(8, 13).forEach(kept -> stage.executorLags(kept, 1000));
        stage.world.allowWaitsOf(60_000);
        submit(600);
        stage.awaitAnswers();

        List<Call> calls = submitBacklog();
        stage.awaitAnswers();

        assertThat(calls).allMatch(call -> call.answer instanceof Answer.Settled);
        assertThat(order.subList(8, 13))
                .flatMap(kept -> stage.scripted(kept).received(Watch.class))
                .map(watch -> watch.keys().size())
                .allMatch(keys -> keys <= 128);
    }

    /** The executors that are kept for reads are late, and still the first to answer. */
    @Test
    void anOwnExecutorThatHidesResultsIsLeftThoughTheWinnerIsKeptForReads() {
        stage.executorSays(order.getFirst(), _ -> new Outcomes(stage.chain.seal(), List.of()));
        order.subList(1, 8).forEach(slower -> stage.executorLags(slower, 3000));
        order.subList(8, 13).forEach(kept -> stage.executorLags(kept, 800));
        stage.world.allowWaitsOf(60_000);
        submit(600);
        stage.awaitAnswers();
        int watchedAtLiar =
                stage.scripted(order.getFirst()).received(Watch.class).size();

        submit(1);
        stage.world.runFor(100);

        assertThat(stage.scripted(order.getFirst()).received(Watch.class)).hasSize(watchedAtLiar);
    }

    /** More than a third may be paused, and the ledger still seal. */
    @Test
    void aBacklogIsFoundSoonThoughOnlyAnExecutorThatIsKeptForReadsAnswers() {
        order.subList(0, 12).forEach(silent -> stage.executorLags(silent, 3_600_000));
        stage.world.allowWaitsOf(60_000);

        List<Call> calls = submitBacklog();
        stage.awaitAnswers();

        assertThat(calls)
                .allMatch(call -> call.answer instanceof Answer.Settled)
                .allMatch(call -> call.tookMillis <= 5000);
    }

    private List<Call> submitBacklog() {
        return submit(BACKLOG);
    }

    private List<Call> submit(int transfers) {
        return Stream.generate(() -> stage.submit(stage.transfer(1), Stage.TIMEOUT_MILLIS))
                .limit(transfers)
                .toList();
    }
}
