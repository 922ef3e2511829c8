package granary.execution.catchup;

import granary.execution.archive.Archive;
import granary.execution.archive.StoredKeyLogs;
import granary.execution.ledger.keys.KeyLogGrowth;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.MerkleFrontier;
import granary.protocol.keys.log.KeyLogPage;
import granary.protocol.message.ChunkQuery;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.Writes;
import granary.protocol.register.KeyLogHead;
import granary.protocol.register.RecordKey;
import java.util.List;
import java.util.Optional;

/**
 * Backfills what a stretch of blocks appended to the key logs, a page at a time and newest first.
 *
 * <p>A page is checked against the frontier at its end, which the register or the page after it has proven, and brings
 * the frontier at its start. A log is followed back until a page starts before the stretch, which shows that nothing was
 * left out. Nothing is remembered between stretches: the pages on disk say where to go on.
 */
final class KeyLogBackfill {
    private record Fetched(Writes writes, MerkleFrontier before, long firstHeight) {}

    private final Archive archive;
    private final ChunkFetcher fetcher;
    private final List<KeyLogHead> heads;

    /** The heads are those of a height at or above every block that will be filled. */
    KeyLogBackfill(Archive archive, ChunkFetcher fetcher, List<KeyLogHead> heads) {
        this.archive = archive;
        this.fetcher = fetcher;
        this.heads = heads;
    }

    /** Returns a download for each log, of the entries of the blocks from {@code first} to {@code last}. Later ones are held. */
    List<DownloadQueue.Download> downloads(long first, long last) {
        return heads.stream()
                .<DownloadQueue.Download>map(head -> stored -> fill(head, first, last, stored))
                .toList();
    }

    /** Returns the download of just the page that ends on this frontier. */
    DownloadQueue.Download onePage(RecordKey.OfKeyLog log, MerkleFrontier trusted) {
        var wanted = new ChunkQuery.Uses(log, trusted.size());
        return stored -> fetcher.fetch(
                wanted, answer -> check(answer, wanted, trusted), page -> archive.store(page.writes, stored));
    }

    private void fill(KeyLogHead head, long first, long last, Runnable stored) {
        StoredKeyLogs logs = archive.keyLogs();
        archive.query(
                () -> highestMissing(logs, head, first, last),
                fetcher.takeUnlessReset(missing ->
                        missing.ifPresentOrElse(trusted -> fetch(head, trusted, first, last, stored), stored)));
    }

    /** Runs as a task. Returns the frontier at the end of the highest page that is needed and not stored. */
    private static Optional<MerkleFrontier> highestMissing(StoredKeyLogs logs, KeyLogHead head, long first, long last) {
        long start = logs.pageBeforeRecent(head, use -> use.height() > last);
        for (; start >= 0; start -= KeyLogPage.ENTRIES) {
            long end = KeyLogPage.endOf(start, head.size());
            if (!logs.holdsPageUpTo(head.key(), end)) {
                return Optional.of(end == head.size() ? head.frontier() : required(logs.frontier(head.key(), end)));
            }
            if (required(logs.entry(head.key(), start)).height() < first) {
                break;
            }
        }
        return Optional.empty();
    }

    private void fetch(KeyLogHead head, MerkleFrontier trusted, long first, long last, Runnable stored) {
        var wanted = new ChunkQuery.Uses(head.key(), trusted.size());
        fetcher.fetch(wanted, answer -> check(answer, wanted, trusted), page -> {
            boolean done = page.before.size() == 0 || page.firstHeight < first;
            // Pages that are stored already are passed over, since the peers may lack just those.
            long nextLast = Math.min(last, page.firstHeight - 1);
            archive.store(page.writes, fetcher.unlessReset(done ? stored : () -> fill(head, first, nextLast, stored)));
        });
    }

    /** Runs as a task. */
    private static Fetched check(byte[] answer, ChunkQuery.Uses wanted, MerkleFrontier trusted) {
        KeyLogPage page = LayoutReader.decode(answer, KeyLogPage::read);
        RecordKey.OfKeyLog log = wanted.log();
        MalformedException.require(page.before().size() == wanted.from(), "the page starts at another entry");
        var growth = KeyLogGrowth.of(log, page.before(), page.uses());
        MalformedException.require(growth.head().frontier().equals(trusted), "the entries are not those of the log");
        var writes = new Writes();
        StoredKeyLogs.putPeaks(writes, log, page.before());
        StoredKeyLogs.put(writes, growth);
        return new Fetched(writes, page.before(), page.uses().get(0).height());
    }

    private static <T> T required(Optional<T> stored) {
        return stored.orElseThrow(() -> new UnreadableDataException("a part of a stored page of a key log is missing"));
    }
}
