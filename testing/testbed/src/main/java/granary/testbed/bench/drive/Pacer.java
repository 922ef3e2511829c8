package granary.testbed.bench.drive;

import granary.testbed.bench.load.IdLinks;
import granary.testbed.bench.load.Load;
import granary.testbed.bench.measure.TransferLog;
import java.util.BitSet;
import java.util.function.IntConsumer;

/** Decides when each row is due: at its time, or once the id that it waits for is saved if that is later. */
final class Pacer {
    private final TransferLog log;
    private final Load load;
    private final IntConsumer release;
    private final BitSet savedHeads = new BitSet();
    private int next;

    Pacer(TransferLog log, IntConsumer release) {
        this.log = log;
        this.load = log.load();
        this.release = release;
    }

    /** Releases what is due by now, and says when to come again: {@link TransferLog#NEVER} after the last row. */
    synchronized long advanceTo(long micros) {
        for (; next < log.rows() && load.atMicros(next) <= micros; next++) {
            int awaited = load.links().awaited(next);
            if (awaited == IdLinks.NO_ROW || savedHeads.get(awaited)) {
                release.accept(next);
            }
        }
        return next < log.rows() ? load.atMicros(next) : TransferLog.NEVER;
    }

    /** Drops the rows whose time has not come. */
    synchronized void endLoad() {
        log.keepFirst(next);
    }

    void onSaved(int row) {
        if (load.links().isAwaited(row)) {
            releaseWaitersOf(row);
        }
    }

    private synchronized void releaseWaitersOf(int row) {
        int head = load.links().head(row);
        if (savedHeads.get(head)) {
            return;
        }
        savedHeads.set(head);
        load.links().forEachWaiter(row, waiter -> {
            log.notDueBefore(waiter, log.savedMicros(row));
            if (waiter < next) {
                release.accept(waiter);
            }
        });
    }
}
