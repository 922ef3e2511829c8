package granary.execution.archive;

import granary.execution.ledger.keys.KeyLogMerge;
import granary.execution.ledger.keys.KeyWindow;
import granary.protocol.keys.log.KeyLogPage;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.register.KeyLogHead;
import java.util.Collection;
import java.util.stream.LongStream;

/** Rebuilds the window of payment keys from the tails of the stored key logs. */
final class KeyWindowRestorer {
    /**
     * The entries of each key log that are in memory while the window of keys is rebuilt. Every log is being read at
     * once, so each is read in small parts.
     */
    private static final int ENTRIES_PER_READ = KeyLogPage.ENTRIES / 8;

    private KeyWindowRestorer() {}

    /** Adds every use that is later than that time. */
    static void fill(KeyWindow window, StoredKeyLogs stored, Collection<KeyLogHead> heads, long afterMillis) {
        var merge = new KeyLogMerge();
        for (KeyLogHead head : heads) {
            long start = stored.pageBeforeRecent(head, use -> use.timeMillis() > afterMillis);
            merge.add(
                    head.key(),
                    LongStream.iterate(start, index -> index < head.size(), index -> index + ENTRIES_PER_READ)
                            .mapToObj(index -> stored.entries(
                                            head.key(), index, Math.min(head.size(), index + ENTRIES_PER_READ))
                                    .orElseThrow(() ->
                                            new UnreadableDataException("recent entries are missing from a key log")))
                            .iterator());
        }
        merge.fill(window, afterMillis);
    }
}
