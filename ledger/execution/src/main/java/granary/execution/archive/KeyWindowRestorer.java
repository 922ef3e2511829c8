package granary.execution.archive;

import granary.execution.ledger.keys.KeyLogMerge;
import granary.execution.ledger.keys.KeyWindow;
import granary.protocol.keys.log.KeyLogPage;
import granary.protocol.keys.log.TimedKeys;
import granary.protocol.port.Parallel;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.register.KeyLogHead;
import java.util.Iterator;
import java.util.List;
import java.util.stream.LongStream;

/** Rebuilds the window of payment keys from the tails of the stored key logs. */
record KeyWindowRestorer(StoredKeyLogs stored, Parallel parallel) {
    /** The entries of a key log that one core reads at a time while the window of keys is rebuilt. */
    private static final int ENTRIES_PER_READ = KeyLogPage.ENTRIES / 2;

    /** Each log's tail is read in this many rounds, so that only such a part of the window waits in memory to be merged. */
    private static final int ROUNDS = 16;

    /** Adds every use that is later than that time. */
    void fill(KeyWindow window, List<KeyLogHead> heads, long afterMillis) {
        List<Long> starts = parallel.map(
                heads.size(), log -> stored.pageBeforeRecent(heads.get(log), use -> use.timeMillis() > afterMillis));
        var merge = new KeyLogMerge();
        for (int log = 0; log < heads.size(); log++) {
            merge.add(heads.get(log).key(), tail(heads.get(log), starts.get(log)));
        }
        merge.fill(window, afterMillis);
    }

    /** A round's reads run side by side, so a window that one member has filled loads as quickly as any other. */
    private Iterator<TimedKeys> tail(KeyLogHead head, long start) {
        long perRound = Math.ceilDiv(head.size() - start, ROUNDS * ENTRIES_PER_READ) * ENTRIES_PER_READ;
        return LongStream.iterate(start, from -> from < head.size(), from -> from + perRound)
                .mapToObj(from -> parallel.map(
                        (int) Math.ceilDiv(Math.min(perRound, head.size() - from), ENTRIES_PER_READ),
                        part -> read(head, from + (long) part * ENTRIES_PER_READ)))
                .flatMap(List::stream)
                .iterator();
    }

    private TimedKeys read(KeyLogHead head, long from) {
        return stored.entries(head.key(), from, Math.min(head.size(), from + ENTRIES_PER_READ))
                .orElseThrow(() -> new UnreadableDataException("recent entries are missing from a key log"))
                .timedKeys();
    }
}
