package granary.testbed.scenario.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.Answer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Timing;
import granary.protocol.message.ClientMessage.Outcomes;
import granary.protocol.message.ClientMessage.Watch;
import granary.testbed.scenario.client.Stage.Call;
import granary.testbed.sim.NetworkSize;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whom the client asks, and when, if the charter names only one disperser. All times are simulated. */
class FailOverTest {
    private static final NodeId OWN_EXECUTOR = NodeId.execution(0);

    /** The deadline, a review, two ticks until the next cut, and the stage's own 200 ms to a seal. */
    private static final long BOUND_MILLIS = Timing.STANDARD.receiptDeadlineMillis() + 25 + 200 + 200;

    /** The rest of a parcel is asked for a delay and a review after its sample has been answered. */
    private static final long HIDDEN_BOUND_MILLIS = BOUND_MILLIS + 50 + 25;

    private final Stage stage = new Stage(NetworkSize.FULL);

    enum Failure {
        CRASH,
        PAUSE,
        CENSOR,
        CENSOR_PART,
        DAWDLE
    }

    @Test
    void healthyLedgerGetsEachTransferOnceAtItsDisperserAndEachSealIsVerifiedOnce() {
        assertSettledWithin(400, stage.load(8000));

        assertThat(stage.storage.offered).isEqualTo(Map.of(stage.disperser(), 1600));
        assertThat(stage.inOwnLane()).isZero();
        assertThat(figure("watches_widened")).isZero();
        assertThat(figure("seals_verified")).isBetween(1L, stage.chain.seal().height());
    }

    @ParameterizedTest
    @EnumSource
    void everyTransferIsSavedWithinTheBoundWhenTwentyStorageNodesAndTheFourFirstExecutorsFailAtOnce(Failure failure) {
        var calls = new ArrayList<>(stage.load(3000));

        IntStream.range(0, 20).forEach(index -> failStorage(NodeId.storage(index), failure));
        IntStream.of(0, 5, 10, 2).forEach(index -> failExecutor(NodeId.execution(index), failure));
        calls.addAll(stage.load(4000));
        List<Call> later = stage.load(10_000);

        assertSettledWithin(HIDDEN_BOUND_MILLIS, calls);
        assertSettledWithin(500, later);
        assertThat(stage.offeredInAll()).isLessThan((calls.size() + later.size()) * 11 / 10);
    }

    @ParameterizedTest
    @EnumSource
    void aFailedDisperserCostsOneDeadlineAndExactlyOneCopy(Failure failure) {
        stage.load(1000);
        stage.awaitAnswers();
        failStorage(stage.disperser(), failure);

        assertSettledWithin(BOUND_MILLIS, stage.load(5000));
        assertThat(stage.storage.ownLane)
                .flatExtracting(ScriptedStorage.CertifiedKeys::keys)
                .isNotEmpty()
                .doesNotHaveDuplicates();
    }

    @Test
    void aBrokenLinkCostsNoDeadline() {
        stage.load(1000);
        stage.storage.censor(stage.disperser(), _ -> true);
        List<Call> calls = stage.load(50);
        stage.scripted(stage.disperser()).process().crash();

        assertSettledWithin(500, calls);
    }

    @ParameterizedTest
    @EnumSource(names = {"PAUSE", "CENSOR", "CENSOR_PART", "DAWDLE"})
    void anExecutorThatHidesAllOrPartOfAParcelCostsOneDeadline(Failure failure) {
        stage.load(1000);
        stage.awaitAnswers();
        IntStream.of(0, 5, 10, 2).forEach(index -> failExecutor(NodeId.execution(index), failure));

        assertSettledWithin(Timing.STANDARD.receiptDeadlineMillis() + 125, stage.load(5000));
    }

    /** Each liar wins the client's trust by being the first to answer for a late parcel, and then hides the next ones. */
    @Test
    void executorsThatGoOnHidingResultsAfterTheSamplesAreSpentCostHalfASecondMore() {
        stage.load(1000);
        List<NodeId> liars =
                IntStream.of(0, 5, 10, 2).mapToObj(NodeId::execution).toList();
        stage.genesis.execution().nodes().forEach(executor -> stage.executorLags(executor, 5));
        for (NodeId liar : liars) {
            stage.executorSays(
                    liar,
                    truth -> truth instanceof Outcomes(var seal, var blocks)
                            ? new Outcomes(
                                    seal,
                                    blocks.stream()
                                            .filter(block ->
                                                    block.block().record().timeMillis()
                                                            < stage.world.wallMillis() - 400)
                                            .toList())
                            : truth);
        }

        assertSettledWithin(Timing.STANDARD.receiptDeadlineMillis() + 500 + 150, stage.load(20_000));
    }

    @Test
    void anotherCopyIsMadeOnlyWhenTheChainHasPassedTheLastOnesExpiry() {
        stage.storage.censor(stage.disperser(), _ -> true);
        stage.storage.dispersalMillis = 3_600_000;
        Call call = stage.submit(stage.transfer(1), Stage.TIMEOUT_MILLIS);
        stage.world.runUntil(() -> stage.inOwnLane() == 1, 1000);
        long expiryMillis = stage.storage.ownLane.getFirst().expiryMillis();
        stage.storage.dispersalMillis = 40;
        stage.ordering = false;

        stage.world.runFor(60_000);
        assertThat(stage.inOwnLane()).as("while only clocks have passed it").isEqualTo(1);
        assertThat(stage.world.wallMillis()).isGreaterThan(expiryMillis);

        stage.ordering = true;
        stage.world.runUntil(() -> call.answer != null, 200 + 200 + BOUND_MILLIS);
        assertThat(call.answer).isInstanceOf(Answer.Settled.class);
        assertThat(stage.inOwnLane()).isEqualTo(2);
    }

    /** The first batch is cut when it is full, and the rest of the parcel up to two ticks later. */
    @ParameterizedTest
    @ValueSource(ints = {0, 100, 200, 300, 400, 500, 600})
    void aCopyThatLayInTwoBatchesIsRepeatedOnceAndNotForEachOfThem(int phaseMillis) {
        stage.read(0, 1000).orElseThrow();
        stage.scripted(stage.disperser()).process().crash();
        stage.storage.dispersalMillis = 3_600_000;
        stage.world.runFor(10 + phaseMillis);
        for (int size : new int[] {1, 600, 600}) {
            IntStream.range(0, size).forEach(_ -> stage.submit(stage.transfer(1), Stage.TIMEOUT_MILLIS));
            stage.world.runFor(25);
        }

        for (int millis = 0; millis < 50_000; millis += 50) {
            stage.chain.append(stage.world.wallMillis(), List.of());
            stage.tell(OWN_EXECUTOR, new Outcomes(stage.chain.seal(), List.of()));
            stage.world.runFor(50);
        }

        assertThat(stage.inOwnLane()).isEqualTo(2 * 1201);
    }

    /** Each return to the shortcut costs the transfers of one deadline that deadline. */
    @Test
    void aDisperserThatFailsWheneverItIsTrustedMakesFewTransfersWait() {
        stage.storage.censor(stage.disperser(), _ -> true);

        List<Call> calls = stage.load(70_000);

        assertSettledWithin(BOUND_MILLIS, calls);
        assertThat(calls.stream().filter(call -> call.tookMillis > 500).count()).isLessThan(calls.size() * 4 / 100);
    }

    @ParameterizedTest
    @EnumSource
    void loneTransferNeedsNoDisperserAndFindsTheLastHonestExecutor(Failure failure) {
        IntStream.range(0, 20).forEach(index -> failStorage(NodeId.storage(index), failure));
        IntStream.range(0, 12).forEach(index -> failExecutor(NodeId.execution(index), failure));

        stage.world.allowWaitsOf(4000);
        assertThat(stage.answerTo(stage.transfer(1))).isInstanceOf(Answer.Settled.class);
    }

    /** More than a third may be paused or slow, and the ledger still seal. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3, 4, 6, 8, 9, 11})
    void theOnlyExecutorThatAnswersIsFoundWhicheverItIs(int answering) {
        stage.genesis
                .execution()
                .nodesExcept(NodeId.execution(answering))
                .forEach(other -> failExecutor(other, Failure.PAUSE));

        assertSettledWithin(5000, List.of(stage.submit(stage.transfer(1), Stage.TIMEOUT_MILLIS)));
    }

    @Test
    void returnsToItsDisperserAndExecutorOnceNothingHasBeenLateForHalfAMinute() {
        stage.load(1000);
        failStorage(stage.disperser(), Failure.CENSOR);
        failExecutor(OWN_EXECUTOR, Failure.CENSOR);
        stage.load(3000);
        stage.storage.censor(stage.disperser(), _ -> false);
        stage.executorSays(OWN_EXECUTOR, UnaryOperator.identity());
        stage.storage.offered.clear();
        stage.load(27_000);
        assertThat(stage.storage.offered).isEmpty();
        stage.load(3000);

        stage.storage.ownLane.clear();
        stage.scripted(OWN_EXECUTOR).forgetReceived();
        stage.load(10_000);

        assertThat(stage.inOwnLane()).isZero();
        assertThat(stage.scripted(OWN_EXECUTOR).received(Watch.class)).isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {600, 900, 1200, 1400, 1600, 2000, 5000})
    void aStallOfTheLedgerCausesNoCopy(int stallMillis) {
        stage.load(1000);
        stage.ordering = false;
        stage.load(stallMillis);
        stage.ordering = true;
        stage.load(2000);

        assertSettledWithin(400, stage.load(1000));
        assertThat(stage.inOwnLane()).isZero();
    }

    @Test
    void leavesADisperserAndAnExecutorThatSlowDownGradually() {
        var calls = new ArrayList<Call>();
        for (long delayMillis = 0; delayMillis <= 2000; delayMillis += 50) {
            stage.storage.dawdle(stage.disperser(), delayMillis);
            stage.executorLags(OWN_EXECUTOR, delayMillis / 2);
            calls.addAll(stage.load(400));
        }

        List<Call> later = stage.load(5000);

        assertSettledWithin(HIDDEN_BOUND_MILLIS, calls);
        assertSettledWithin(HIDDEN_BOUND_MILLIS, later);
        assertThat(later.stream().filter(call -> call.tookMillis > 500).count()).isLessThan(later.size() / 100);
    }

    @Test
    void aDelayWithinTheDeadlineIsWaitedOutAtTheSameDisperser() {
        stage.load(1000);
        stage.storage.dawdle(stage.disperser(), 400);

        assertSettledWithin(700, stage.load(400));
        assertThat(stage.offeredInAll()).isEqualTo(280);
    }

    @Test
    void outageOfOrderingCausesNoStorm() {
        stage.load(2000);
        stage.ordering = false;
        List<Call> calls = stage.load(20_000);

        assertThat(stage.offeredInAll()).isLessThan(4400 * 11 / 10);
        assertThat(figure("watches_widened")).isLessThan(calls.size() / 10);

        stage.ordering = true;
        assertSettledWithin(21_000, calls);
    }

    @Test
    void networkThatIsSlowEverywhereCausesNoStorm() {
        stage.load(2000);
        stage.storage.dispersalMillis = 1500;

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
        assertThat(stage.offeredInAll()).isLessThan(400 + 50);
        assertThat(stage.client.monitor().blames()).isEmpty();
    }

    @Test
    void backlogWaitsInTheClient() {
        stage.ordering = false;
        List<Call> calls = IntStream.range(0, 25_000)
                .mapToObj(_ -> stage.submit(stage.transfer(1), Stage.TIMEOUT_MILLIS))
                .toList();
        stage.world.runFor(5000);
        assertThat(stage.storage.offered.get(stage.disperser())).isBetween(10_000, 18_000);
        assertThat(stage.inOwnLane()).isEqualTo(stage.storage.offered.get(stage.disperser()));

        stage.ordering = true;
        assertSettledWithin(10_000, calls);
        assertThat(stage.inOwnLane()).isEqualTo(25_000);
    }

    @Test
    void watchesThatEveryExecutorDroppedAreSentAgain() {
        stage.ordering = false;
        Call call = stage.submit(stage.transfer(1), Stage.TIMEOUT_MILLIS);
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
            IntStream.range(0, 40).forEach(_ -> backlog.add(stage.submit(stage.transfer(1), Stage.TIMEOUT_MILLIS)));
            stage.world.runFor(30);
        }
        stage.forgetWatches();
        stage.ordering = true;

        stage.load(5000);

        assertThat(backlog).allMatch(call -> call.answer instanceof Answer.Settled);
    }

    private void failStorage(NodeId node, Failure failure) {
        switch (failure) {
            case CRASH -> stage.scripted(node).process().crash();
            case PAUSE -> stage.scripted(node).process().pause();
            case CENSOR -> stage.storage.censor(node, _ -> true);
            case CENSOR_PART -> stage.storage.censor(node, key -> isOdd(key.id().hashCode()));
            case DAWDLE -> stage.storage.dawdle(node, 600);
        }
    }

    private static boolean isOdd(int number) {
        return (number & 1) == 1;
    }

    private void failExecutor(NodeId executor, Failure failure) {
        switch (failure) {
            case CRASH -> stage.scripted(executor).process().crash();
            case PAUSE -> stage.scripted(executor).process().pause();
            case DAWDLE -> stage.executorLags(executor, 900);
            case CENSOR_PART ->
                stage.executorSays(
                        executor,
                        truth -> truth instanceof Outcomes(var seal, var blocks)
                                ? new Outcomes(
                                        seal,
                                        blocks.stream()
                                                .filter(block -> isOdd(block.results()
                                                                .getFirst()
                                                                .result()
                                                                .key()
                                                                .id()
                                                                .hashCode()
                                                        >> 1))
                                                .toList())
                                : truth);
            case CENSOR -> stage.executorSays(executor, _ -> new Outcomes(stage.chain.seal(), List.of()));
        }
    }

    private void assertSettledWithin(long millis, List<Call> calls) {
        stage.world.allowWaitsOf(50_000);
        stage.awaitAnswers();
        assertThat(calls).allMatch(call -> call.answer instanceof Answer.Settled);
        assertThat(calls.stream().mapToLong(call -> call.tookMillis).max().orElseThrow())
                .isLessThanOrEqualTo(millis);
    }

    private long figure(String name) {
        return stage.client.monitor().metric("client." + name);
    }
}
