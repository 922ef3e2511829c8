package granary.execution.archive;

import granary.execution.ledger.keys.KeyWindow;
import granary.protocol.keys.log.KeyLogPage;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.keys.log.PackedUses;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.register.KeyLogHead;
import java.util.Collection;
import java.util.Comparator;
import java.util.PriorityQueue;

/** Rebuilds the window of payment keys from the tails of the stored key logs, which it merges by time. */
final class KeyWindowRestorer {
    /**
     * The entries of each key log that are in memory while the window of keys is rebuilt. Every log is being read at
     * once, so each is read in small parts.
     */
    private static final int ENTRIES_PER_READ = KeyLogPage.ENTRIES / 8;

    private KeyWindowRestorer() {}

    /** Adds every use that is later than that time. */
    static void fill(KeyWindow window, StoredKeyLogs stored, Collection<KeyLogHead> heads, long afterMillis) {
        var tails = new PriorityQueue<Tail>(Comparator.comparingLong(tail -> tail.use.timeMillis()));
        for (KeyLogHead head : heads) {
            tails.add(new Tail(stored, head, stored.pageBeforeRecent(head, use -> use.timeMillis() > afterMillis)));
        }
        while (!tails.isEmpty()) {
            Tail tail = tails.remove();
            long blockMillis = tail.use.timeMillis();
            boolean more;
            do {
                if (blockMillis > afterMillis) {
                    window.add(tail.head.key(), tail.use.keys(), blockMillis);
                }
                more = tail.advance();
            } while (more && tail.use.timeMillis() == blockMillis);
            if (more) {
                tails.add(tail);
            }
        }
    }

    /** A cursor on one log. */
    private static final class Tail {
        private final StoredKeyLogs stored;
        private final KeyLogHead head;
        private PackedUses part = PackedUses.NONE;
        private long index;
        private KeyUse use;

        Tail(StoredKeyLogs stored, KeyLogHead head, long pageStart) {
            this.stored = stored;
            this.head = head;
            index = pageStart;
            use = read();
        }

        /** Returns false at the log's end. */
        boolean advance() {
            if (++index == head.size()) {
                return false;
            }
            use = read();
            return true;
        }

        private KeyUse read() {
            if (index % ENTRIES_PER_READ == 0) {
                part = stored.entries(head.key(), index, Math.min(head.size(), index + ENTRIES_PER_READ))
                        .orElseThrow(() -> new UnreadableDataException("recent entries are missing from a key log"));
            }
            return part.get((int) (index % ENTRIES_PER_READ));
        }
    }
}
