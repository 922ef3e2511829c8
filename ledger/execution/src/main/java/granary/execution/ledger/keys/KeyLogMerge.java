package granary.execution.ledger.keys;

import granary.protocol.keys.log.KeyUse;
import granary.protocol.keys.log.PackedUses;
import granary.protocol.register.RecordKey;
import java.util.Comparator;
import java.util.Iterator;
import java.util.PriorityQueue;
import java.util.Queue;

/** Merges the tails of the key logs by time, to rebuild a {@link KeyWindow}. It holds one run of each log at a time. */
public final class KeyLogMerge {
    /** A cursor on one log. */
    private static final class Tail {
        final RecordKey.OfKeyLog log;
        final Iterator<PackedUses> runs;
        PackedUses run;
        int index;
        KeyUse use;

        Tail(RecordKey.OfKeyLog log, Iterator<PackedUses> runs) {
            this.log = log;
            this.runs = runs;
            run = runs.next();
            use = run.get(0);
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
            use = run.get(index);
            return true;
        }
    }

    private final Queue<Tail> tails = new PriorityQueue<>(Comparator.comparingLong(tail -> tail.use.timeMillis()));

    /** Takes a log's last entries, oldest first. There must be a run, and none may be empty. */
    public void add(RecordKey.OfKeyLog log, Iterator<PackedUses> runs) {
        tails.add(new Tail(log, runs));
    }

    /** Adds every use that is later than that time. */
    public void fill(KeyWindow window, long afterMillis) {
        while (!tails.isEmpty()) {
            Tail tail = tails.remove();
            long blockMillis = tail.use.timeMillis();
            boolean more;
            do {
                if (blockMillis > afterMillis) {
                    window.add(tail.log, tail.use.keys(), blockMillis);
                }
                more = tail.advance();
            } while (more && tail.use.timeMillis() == blockMillis);
            if (more) {
                tails.add(tail);
            }
        }
    }
}
