package granary.testbed.scenario.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.Answer;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ClientMessage.Busy;
import granary.protocol.message.ClientMessage.Dispersed;
import granary.protocol.message.ClientMessage.Invalid;
import granary.protocol.message.ClientMessage.Outcomes;
import granary.protocol.message.ClientMessage.Watch;
import granary.protocol.verify.Fault;
import granary.testbed.scenario.client.Stage.Call;
import granary.testbed.sim.Size;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Whom the client asks, and when. All times are simulated. */
class FailOverTest {
    private static final NodeId OWN_EXECUTOR = NodeId.execution(0);

    private final Stage stage = new Stage(Size.FULL);

    enum Failure {
        CRASH,
        PAUSE,
        CENSOR,
        FOREVER_BUSY,
        FALSE_COMPLAINTS
    }

    @Test
    void healthyLedgerGetsEachTransferOnceAtThePreferredDisperserAndEachSealIsVerifiedOnce() {
        assertSettledWithin(400, stage.load(8000));

        assertThat(stage.offered).isEqualTo(Map.of(stage.ranked(0), 1600));
        assertThat(figure("watches_widened")).isZero();
        assertThat(figure("seals_verified")).isBetween(1L, stage.chain.seal().height());
    }

    @ParameterizedTest
    @EnumSource
    void everyTransferIsSavedWithinTwoSecondsWhenTheTopNineteenAndFourExecutorsFailAtOnce(Failure failure) {
        var calls = new ArrayList<>(stage.load(3000));

        IntStream.range(0, 19).forEach(rank -> failDisperser(stage.ranked(rank), failure));
        IntStream.range(0, 4).forEach(index -> failExecutor(NodeId.execution(index), failure));
        calls.addAll(stage.load(4000));
        List<Call> later = stage.load(10_000);

        assertSettledWithin(2000, calls);
        assertSettledWithin(2000, later);
        assertThat(later.stream().filter(call -> call.tookMillis > 500).count()).isLessThan(later.size() / 100);
        assertThat(stage.offeredInAll()).isLessThan((calls.size() + later.size()) * 5 / 4);
    }

    @ParameterizedTest
    @EnumSource
    void getsPastTwentyDispersersThatWereChosenKnowingItsOrder(Failure failure) {
        var calls = new ArrayList<>(stage.load(3000));

        failDisperser(stage.ranked(0), failure);
        stage.beforeFirstOffer = disperser -> {
            if (stage.offered.size() < 20) {
                failDisperser(disperser, failure);
            }
        };
        calls.addAll(stage.load(30_000));

        assertSettledWithin(15_000, calls);
    }

    @ParameterizedTest
    @EnumSource
    void loneTransferFindsTheLastHonestDisperserAndExecutor(Failure failure) {
        IntStream.range(0, 59).forEach(rank -> failDisperser(stage.ranked(rank), failure));
        IntStream.range(0, 12).forEach(index -> failExecutor(NodeId.execution(index), failure));

        assertThat(stage.answerTo(stage.transfer(1))).isInstanceOf(Answer.Settled.class);
    }

    @Test
    void returnsToThePreferredDisperserAndExecutorOnceTheyServeAgain() {
        stage.load(1000);
        failDisperser(stage.ranked(0), Failure.CENSOR);
        failExecutor(OWN_EXECUTOR, Failure.CENSOR);
        stage.load(3000);
        stage.disperserDelaysCertificates(stage.ranked(0), 0);
        stage.executorSays(OWN_EXECUTOR, UnaryOperator.identity());
        stage.load(20_000);

        stage.offered.clear();
        stage.puppet(OWN_EXECUTOR).forgetReceived();
        stage.load(10_000);

        assertThat(stage.offered).containsOnlyKeys(stage.ranked(0));
        assertThat(stage.puppet(OWN_EXECUTOR).received(Watch.class)).isNotEmpty();
    }

    /** No search succeeds here, or that would move the parcels instead. */
    @Test
    void censorThatWasAlreadyLeftForSilenceLosesAllItsParcelsAtOnce() {
        stage.load(1000);
        IntStream.range(1, 60).forEach(rank -> stage.disperserDelaysCertificates(stage.ranked(rank), 10_000));
        stage.disperserOnlySays(stage.ranked(0), _ -> new Dispersed(-1));
        stage.load(20);
        failDisperser(stage.ranked(0), Failure.CENSOR);

        List<Call> calls = stage.load(250);
        stage.world.runFor(1500);

        assertThat(figure("left.silent")).isPositive();
        assertThat(figure("resent")).isGreaterThanOrEqualTo(calls.size());
    }

    @Test
    void standInsThatFailedOnlyWhenEverybodyDidAreTheFirstChoiceAgainLater() {
        stage.load(1000);
        IntStream.range(0, 60).forEach(rank -> failDisperser(stage.ranked(rank), Failure.CENSOR));
        stage.load(4000);
        IntStream.range(0, 60).forEach(rank -> stage.disperserDelaysCertificates(stage.ranked(rank), 0));
        stage.load(60_000);

        stage.offered.clear();
        failDisperser(stage.ranked(0), Failure.CENSOR);

        assertSettledWithin(2000, stage.load(3000));
        assertThat(stage.offered)
                .containsKeys(stage.genesis.fallBackDispersers().subList(0, 4).toArray(NodeId[]::new));
    }

    @Test
    void leavesADisperserAndAnExecutorThatSlowDownTooGraduallyForAnyTimer() {
        for (long delayMillis = 0; delayMillis <= 2000; delayMillis += 50) {
            stage.disperserDelaysCertificates(stage.ranked(0), delayMillis);
            stage.executorLags(OWN_EXECUTOR, delayMillis / 2);
            stage.load(400);
        }

        List<Call> later = stage.load(5000);

        assertSettledWithin(5000, later);
        assertThat(later.stream().filter(call -> call.tookMillis > 500).count()).isLessThan(later.size() / 100);
    }

    @Test
    void briefBusyIsWaitedOutAtTheSameDisperser() {
        stage.load(1000);
        stage.disperserOnlySays(stage.ranked(0), submit -> new Busy(submit.request(), 200));
        List<Call> calls = stage.load(400);
        stage.disperserDelaysCertificates(stage.ranked(0), 0);

        assertSettledWithin(1000, calls);
        assertThat(stage.offered).containsOnlyKeys(stage.ranked(0));
        assertThat(stage.offeredInAll()).isLessThan(400);
    }

    @Test
    void outageOfOrderingCausesNoStormAndWhatItLostIsSentAgain() {
        stage.load(2000);
        stage.ordering = false;
        List<Call> calls = stage.load(20_000);

        assertThat(stage.offeredInAll()).isLessThan(4400 * 11 / 10);
        assertThat(stage.offered).hasSizeLessThanOrEqualTo(2);
        assertThat(figure("watches_widened")).isLessThan(calls.size() / 10);

        stage.loseCertificates();
        stage.ordering = true;
        assertSettledWithin(25_000, calls);
    }

    @Test
    void networkThatIsSlowEverywhereCausesNoStorm() {
        stage.load(2000);
        stage.dispersalMillis = 1500;

        assertSettledWithin(5000, stage.load(20_000));
        assertThat(stage.offeredInAll()).isLessThan(4400 * 3 / 2);
    }

    @Test
    void resultsThatComeSlowerThanTheLoadAreNotAskedForAgain() {
        stage.load(2000);
        stage.resultsTrickleIn(8);

        assertSettledWithin(20_000, stage.load(20_000));
        assertThat(stage.watchedInAll()).isLessThan(4400 * 5 / 4);
        assertThat(stage.offeredInAll()).isLessThan(4400 * 5 / 4);
    }

    @Test
    void clientThatWasItselfPausedBlamesNobody() {
        List<Call> calls = stage.load(2000);
        stage.client.pause();
        stage.world.runFor(3000);
        stage.client.resume();

        assertSettledWithin(4000, calls);
        assertThat(stage.offered).isEqualTo(Map.of(stage.ranked(0), 400));
    }

    @Test
    void backlogWaitsInTheClient() {
        stage.ordering = false;
        List<Call> calls = IntStream.range(0, 25_000)
                .mapToObj(_ -> stage.submit(stage.transfer(1), Stage.PATIENCE_MILLIS))
                .toList();
        stage.world.runFor(5000);
        assertThat(stage.offeredInAll()).isBetween(10_000, 18_000);

        stage.ordering = true;
        assertSettledWithin(10_000, calls);
        assertThat(stage.offeredInAll()).isEqualTo(25_000);
    }

    @Test
    void watchesThatEveryExecutorDroppedAreSentAgain() {
        stage.ordering = false;
        Call call = stage.submit(stage.transfer(1), Stage.PATIENCE_MILLIS);
        stage.world.runFor(15_000);
        stage.forgetWatches();
        stage.ordering = true;

        assertSettledWithin(25_000, List.of(call));
    }

    /** The executor that lost them is the nearest and serves all else, so the client has no cause to leave it. */
    @Test
    void aBacklogWhoseWatchesWereDroppedIsNotFoundParcelByParcel() {
        stage.genesis.execution().nodesExcept(OWN_EXECUTOR).forEach(other -> stage.executorLags(other, 40));
        stage.load(1000);
        stage.ordering = false;
        var backlog = new ArrayList<Call>();
        for (int parcel = 0; parcel < 100; parcel++) {
            IntStream.range(0, 40).forEach(_ -> backlog.add(stage.submit(stage.transfer(1), Stage.PATIENCE_MILLIS)));
            stage.world.runFor(30);
        }
        stage.forgetWatches();
        stage.ordering = true;

        stage.load(5000);

        assertThat(backlog).allMatch(call -> call.answer instanceof Answer.Settled);
    }

    private void failDisperser(NodeId disperser, Failure failure) {
        switch (failure) {
            case CRASH -> stage.puppet(disperser).process().crash();
            case PAUSE -> stage.puppet(disperser).process().pause();
            case CENSOR -> stage.disperserOnlySays(disperser, submit -> new Dispersed(submit.request()));
            case FOREVER_BUSY -> stage.disperserOnlySays(disperser, submit -> new Busy(submit.request(), 60_000));
            case FALSE_COMPLAINTS ->
                stage.disperserOnlySays(disperser, submit -> new Invalid(submit.request(), 0, Fault.BAD_SIGNATURE));
        }
    }

    private void failExecutor(NodeId executor, Failure failure) {
        switch (failure) {
            case CRASH -> stage.puppet(executor).process().crash();
            case PAUSE -> stage.puppet(executor).process().pause();
            case CENSOR, FOREVER_BUSY, FALSE_COMPLAINTS ->
                stage.executorSays(executor, _ -> new Outcomes(stage.chain.seal(), List.of()));
        }
    }

    private void assertSettledWithin(long millis, List<Call> calls) {
        stage.awaitAnswers();
        assertThat(calls).allMatch(call -> call.answer instanceof Answer.Settled);
        assertThat(calls.stream().mapToLong(call -> call.tookMillis).max().orElseThrow())
                .isLessThanOrEqualTo(millis);
    }

    private long figure(String name) {
        return stage.client.monitor().figure("client." + name);
    }
}
