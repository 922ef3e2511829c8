package granary.execution.ledger.keys;

import granary.protocol.keys.log.TimedKeys;
import granary.protocol.register.RecordKey;
import java.util.Comparator;
import java.util.Iterator;
import java.util.PriorityQueue;
import java.util.Queue;

/** Merges the tails of the key logs by time, to rebuild a {@link KeyWindow}. It holds one run of each log at a time. */
public final class KeyLogMerge {
    /** A cursor on one log. */
    private static final class Tail {
        final int log;
        final Iterator<TimedKeys> runs;
        TimedKeys run;
        int index;

        Tail(int log, Iterator<TimedKeys> runs) {
            this.log = log;
            this.runs = runs;
            run = runs.next();
        }

        long timeMillis() {
            return run.timeMillis(index);
        }

        /** Returns false at the log's end. */
        boolean advance() {
            if (++index == run.count()) {
                if (!runs.hasNext()) {
                    return false;
                }
                run = runs.next();
                index = 0;
            }
            return true;
        }
    }

    private final Queue<Tail> tails = new PriorityQueue<>(Comparator.comparingLong(Tail::timeMillis));

    /** Takes a log's last entries, oldest first. There must be a run, and none may be empty. */
    public void add(RecordKey.OfKeyLog log, Iterator<TimedKeys> runs) {
        tails.add(new Tail(log.number(), runs));
    }

    /** Adds every use that is later than that time. */
    public void fill(KeyWindow window, long afterMillis) {
        while (!tails.isEmpty()) {
            Tail tail = tails.remove();
            long blockMillis = tail.timeMillis();
            boolean more;
            do {
                if (blockMillis > afterMillis) {
                    window.append(tail.log, tail.run.high(tail.index), tail.run.low(tail.index), blockMillis);
                }
                more = tail.advance();
            } while (more && tail.timeMillis() == blockMillis);
            if (more) {
                tails.add(tail);
            }
        }
        window.link();
    }
}
