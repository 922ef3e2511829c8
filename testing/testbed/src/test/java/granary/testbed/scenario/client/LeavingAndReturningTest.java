package granary.testbed.scenario.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.Answer;
import granary.protocol.genesis.Timing;
import granary.testbed.scenario.client.Stage.Call;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A member stays away from the shared dispersers for long only if they have failed it while the ledger was in good order. */
class LeavingAndReturningTest {
    private static final long DEADLINE_MILLIS = Timing.STANDARD.receiptDeadlineMillis();

    private final Stage stage = Stage.withNineDispersers();

    @BeforeEach
    void beginWithPromptReceipts() {
        stage.load(2000);
    }

    @Test
    void oneLostTransferIsCopiedAndTheMemberKeepsItsDisperser() {
        var isFirst = new AtomicBoolean(true);
        stage.storage.censor(stage.disperser(), _ -> isFirst.getAndSet(false));

        List<Call> calls = stage.load(3000);

        stage.awaitAnswers();
        assertThat(calls).allMatch(call -> call.answer instanceof Answer.Settled);
        assertThat(stage.inOwnLane()).isEqualTo(1);
        assertThat(stage.storage.offered).containsOnlyKeys(stage.disperser());
    }

    @Test
    void aMemberThatLeftATroubledLedgersDispersersReturnsWhenTheTroubleIsOver() {
        loadWithLateBlocks(2);
        censorEverywhere(true);
        loadWithLateBlocks(16);
        assertThat(stage.inOwnLane()).isPositive();
        censorEverywhere(false);
        stage.load(6500);

        assertBackOnTheShortcut();
    }

    @Test
    void onACrowdedMachineItReturnsWhileTheTroubleLasts() {
        stage.client.setCrowded(true);
        loadWithLateBlocks(2);
        censorEverywhere(true);
        loadWithLateBlocks(24);
        assertThat(stage.inOwnLane()).isPositive();
        censorEverywhere(false);
        loadWithLateBlocks(6);

        assertBackOnTheShortcut();
    }

    @Test
    void onACrowdedMachineAStallAfterAnEmptyBlockIsNotTakenForAnIdleLedger() {
        stage.client.setCrowded(true);
        stage.load(500);
        stage.world.runFor(400);
        stage.ordering = false;

        List<Call> calls = stage.load(2000);
        stage.ordering = true;

        stage.awaitAnswers();
        assertThat(calls).allMatch(call -> call.answer instanceof Answer.Settled);
        assertThat(stage.inOwnLane()).isZero();
    }

    @Test
    void afterABrokenPromiseTheNextOnesDoNotOutlastAStall() {
        censorEverywhere(true);
        stage.load(DEADLINE_MILLIS + 100);
        stage.ordering = false;
        stage.load(2000);

        assertThat(stage.inOwnLane()).isGreaterThan(400);
    }

    private void censorEverywhere(boolean censored) {
        stage.genesis.dispersers().forEach(disperser -> stage.storage.censor(disperser, _ -> censored));
    }

    /** Only a stall that follows a block with results is a sure sign of trouble, so the stalls begin in different ticks. */
    private void loadWithLateBlocks(int seconds) {
        for (int second = 0; second < seconds; second++) {
            stage.load(400 + 100 * (second % 3));
            stage.ordering = false;
            stage.load(500);
            stage.ordering = true;
        }
    }

    private void assertBackOnTheShortcut() {
        stage.storage.ownLane.clear();
        stage.load(1000);
        assertThat(stage.inOwnLane()).isZero();
    }
}
