package granary.testbed.bench.drive;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.state.Outcome;
import granary.protocol.transaction.Operation.Transfer;
import granary.testbed.bench.load.Load;
import granary.testbed.bench.load.LoadGenerator;
import granary.testbed.bench.load.TraceFile;
import granary.testbed.bench.measure.TransferLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SendingTest {
    private final List<Integer> sent = new ArrayList<>();

    @Test
    void aRowIsDueAtItsTimeOrWhenItsForerunnerIsSavedWhicheverIsLater(@TempDir Path folder) throws IOException {
        var log = new TransferLog(TraceFile.read(Files.writeString(folder.resolve("trace"), """
                0,1,1,2,3,
                10,2,1,2,3,1
                20,1,1,2,3,
                900,3,1,2,3,1
                """)));
        var pacer = new Pacer(log, sent::add);

        assertThat(pacer.advanceTo(100)).isEqualTo(900);
        assertThat(sent).containsExactly(0, 2);

        log.saved(2, 500, Outcome.INSUFFICIENT_FUNDS, 1, 0);
        pacer.onSaved(2);
        log.saved(0, 600, Outcome.INSUFFICIENT_FUNDS, 1, 0);
        pacer.onSaved(0);
        assertThat(sent).containsExactly(0, 2, 1);

        assertThat(pacer.advanceTo(900)).isEqualTo(TransferLog.NEVER);
        assertThat(sent).containsExactly(0, 2, 1, 3);
        assertThat(IntStream.range(0, 4).mapToLong(log::dueMicros)).containsExactly(0L, 500L, 20L, 900L);
    }

    @Test
    void aBacklogKeepsItsOrderAndItsWindow() {
        var backlog = new MemberBacklog(LoadDriver.Window.fixed(50), 0, Runnable::run, sent::add);

        IntStream.range(0, 1000).forEach(backlog::add);
        assertThat(sent).hasSize(50);

        IntStream.range(0, 999).forEach(_ -> backlog.oneEnded());
        assertThat(sent).isEqualTo(IntStream.range(0, 1000).boxed().toList());
        assertThat(backlog.isIdle()).isFalse();

        backlog.oneEnded();
        assertThat(backlog.isIdle()).isTrue();
    }

    @Test
    void theWarmUpCancelsOutWhicheverOfItsTransfersSettled() {
        Load load = new LoadGenerator(50, 1).warmUp(1000, 5);
        var log = new TransferLog(load);
        var random = new SplittableRandom(1);
        long[] change = new long[50];
        for (int row = 0; row < load.rows(); row++) {
            if (random.nextBoolean()) {
                log.saved(row, 1, Outcome.SETTLED, 1, row);
                apply(load.transfer(row), change);
            }
        }

        Load undo = WarmUp.stillToUndo(log);
        IntStream.range(0, undo.rows()).forEach(row -> apply(undo.transfer(row), change));

        assertThat(undo.rows()).isBetween(1, load.rows() / 3);
        assertThat(change).containsOnly(0);
    }

    private static void apply(Transfer transfer, long[] balances) {
        balances[(int) transfer.from()] -= transfer.amount();
        balances[(int) transfer.to()] += transfer.amount();
    }
}
