package granary.testbed.scenario.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.Answer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Timing;
import granary.protocol.message.ClientMessage.Submit;
import granary.protocol.message.ClientMessage.SubmitReply;
import granary.protocol.message.StorageMessage.Store;
import granary.testbed.scenario.client.Stage.Call;
import granary.testbed.sim.SimMessage;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A member whose disperser fails moves to another shared one, which adds no batch. All times are simulated. */
class SecondDisperserTest {
    private static final long DEADLINE_MILLIS = Timing.STANDARD.receiptDeadlineMillis();

    /** The longest that the stage takes from a disperser to a seal. */
    private static final long USUAL_MILLIS = 225;

    private final Stage stage = Stage.withNineDispersers();
    private final NodeId first = stage.genesis.dispersers().get(0);
    private final NodeId second = stage.genesis.dispersers().get(1);

    @BeforeEach
    void beginWithPromptReceipts() {
        stage.load(1000);
    }

    @Test
    void aBrokenLinkCostsNoTimeAndNoOwnLane() {
        stage.scripted(first).process().crash();

        assertSettledWithin(USUAL_MILLIS, stage.load(1000));
        assertThat(stage.inOwnLane()).isZero();
    }

    @Test
    void aSilentDisperserCostsLessThanHalfADeadlineAndGetsItsMemberBackOnceItAnswers() {
        stage.scripted(first).process().pause();
        assertSettledWithin(DEADLINE_MILLIS / 2 + USUAL_MILLIS, stage.load(2000));

        stage.scripted(first).process().resume();
        stage.load(2 * DEADLINE_MILLIS + 100);
        stage.storage.offered.clear();
        stage.load(500);

        assertThat(stage.storage.offered).containsOnlyKeys(first);
        assertThat(stage.inOwnLane()).isZero();
    }

    @Test
    void aRefusalCostsOneRoundTrip() {
        stage.world.links().drop(message -> {
            if (message.message() instanceof Submit submit && message.to().is(first)) {
                var refusal = new SubmitReply(SubmitReply.Intent.REFUSED, List.of(submit.parcel()));
                stage.world.links().inject(new SimMessage(message.to(), message.from(), refusal));
                return true;
            }
            return false;
        });

        assertSettledWithin(USUAL_MILLIS + 25, stage.load(4000));
        assertThat(stage.inOwnLane()).isZero();
    }

    @Test
    void aBrokenPromiseSendsOnlyOneDeadlinesTransfersInTheOwnLane() {
        stage.storage.censor(first, _ -> true);

        List<Call> calls = stage.load(5000);

        assertSettledWithin(DEADLINE_MILLIS + 200 + USUAL_MILLIS, calls);
        assertThat(stage.inOwnLane()).isBetween(1, calls.size() / 6);
        assertThat(stage.storage.offered).containsOnlyKeys(first, second);
    }

    /** Liars can make every seal seem this late, by dating one block ahead. */
    @Test
    void aSmallLagOfAllSealsDoesNotShieldADisperserThatDeliversNothing() {
        long lagMillis = 250;
        stage.othersPay = true;
        stage.genesis.execution().nodes().forEach(executor -> stage.executorLags(executor, lagMillis));
        stage.load(2500);

        stage.storage.censor(first, _ -> true);

        assertSettledWithin(DEADLINE_MILLIS + 200 + USUAL_MILLIS + 2 * lagMillis, stage.load(2000));
    }

    @Test
    void afterTwoBrokenPromisesNoThirdDisperserIsTried() {
        stage.genesis.dispersers().forEach(disperser -> stage.storage.censor(disperser, _ -> true));

        assertSettledWithin(DEADLINE_MILLIS + 200 + USUAL_MILLIS, stage.load(5000));
        assertThat(stage.storage.offered).containsOnlyKeys(first, second);
    }

    @Test
    void whileTheOwnLaneSavesNothingTheDispersersAreTriedInTurn() {
        stage.awaitAnswers();
        stage.world.links().drop(message -> message.carries(Store.class));
        stage.genesis.dispersers().subList(0, 3).forEach(disperser -> stage.storage.censor(disperser, _ -> true));
        stage.world.allowWaitsOf(40_000);

        assertSettledWithin(35_000, List.of(stage.submit(stage.transfer(1), Stage.TIMEOUT_MILLIS)));
    }

    private void assertSettledWithin(long millis, List<Call> calls) {
        stage.awaitAnswers();
        assertThat(calls).allMatch(call -> call.answer instanceof Answer.Settled);
        assertThat(calls.stream().mapToLong(call -> call.tookMillis).max().orElseThrow())
                .isLessThanOrEqualTo(millis);
    }
}
