package granary.execution.archive;

import granary.execution.ledger.keys.KeyLogGrowth;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerkleFrontier;
import granary.protocol.genesis.Genesis;
import granary.protocol.keys.KeyLog;
import granary.protocol.keys.log.KeyLogPage;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.port.Disk;
import granary.protocol.port.ImmutableFiles.Name;
import granary.protocol.port.Writes;
import granary.protocol.register.KeyLogHead;
import granary.protocol.register.RecordKey;
import granary.protocol.rows.ClosedChain;
import granary.protocol.rows.ClosedRows;
import granary.protocol.rows.FileCatalogue;
import granary.protocol.rows.LostRowsException;
import granary.protocol.rows.RowCheck;
import granary.protocol.rows.RowLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * The entries of the key logs that have left the window. A file has consecutive pages of one log. The subtrees over them stay in
 * the database, and each page is checked against those.
 */
public final class ClosedKeyLogs implements ClosedRows {
    public static final String KIND = "keys";

    /** A file of a key log has a page for each this many blocks of a volume. */
    private static final int VOLUME_BLOCKS_PER_PAGE = 128;

    /** A file's number is its log's times this, plus its place in the log. */
    private static final long FILES_PER_LOG = 1_000_000_000;

    /**
     * The pages that a file has lost.
     *
     * @param ends the frontier at the end of each page
     * @param blocks no other block has an entry in these pages
     */
    public record LostPages(long file, RecordKey.OfKeyLog log, List<MerkleFrontier> ends, ClosedChain.Span blocks) {}

    /**
     * The files of one log that pruning deletes.
     *
     * @param subtrees deletes the subtrees over them, except those that later pages' proofs need
     */
    public record Cut(Name series, long lowestKept, Writes subtrees) {}

    /** A run's key has its log's number, and then the index after its last entry. */
    record Layout(Hash label, long entriesPerFile) implements RowLayout {
        static Layout of(Genesis genesis) {
            return new Layout(
                    genesis.network(),
                    (long) Math.ceilDiv(genesis.volumes().blocks(), VOLUME_BLOCKS_PER_PAGE) * KeyLogPage.ENTRIES);
        }

        @Override
        public String kind() {
            return KIND;
        }

        @Override
        public List<Integer> tables() {
            return List.of(ArchiveTable.KEY_USES.tag());
        }

        @Override
        public long numberOf(byte[] key) {
            return RowLayout.numberIn(key, 0) * FILES_PER_LOG
                    + Math.clamp((RowLayout.numberIn(key, 1) - 1) / entriesPerFile, 0, FILES_PER_LOG - 1);
        }

        @Override
        public byte[] firstKey(int table, long number) {
            return ArchiveTable.KEY_USES.key(number / FILES_PER_LOG, firstIndex(number) + 1);
        }

        long firstIndex(long number) {
            return number % FILES_PER_LOG * entriesPerFile;
        }

        long endIndex(long number) {
            return firstIndex(number) + entriesPerFile;
        }
    }

    private final Archive archive;
    private final Layout layout;
    private final long windowMillis;
    private final Consumer<LostPages> fetcher;

    public ClosedKeyLogs(Genesis genesis, Archive archive, Consumer<LostPages> fetcher) {
        this.archive = archive;
        this.fetcher = fetcher;
        layout = Layout.of(genesis);
        windowMillis = genesis.timing().idWindowMillis();
    }

    public static RowLayout layout(Genesis genesis) {
        return Layout.of(genesis);
    }

    /** Returns the numbers of the files to which a block has added. */
    public static LongStream filesOf(Genesis genesis, KeyLogGrowth growth) {
        long firstOfLog = growth.head().key().number() * FILES_PER_LOG;
        long entriesPerFile = Layout.of(genesis).entriesPerFile;
        return LongStream.rangeClosed(
                firstOfLog + growth.first() / entriesPerFile,
                firstOfLog + (growth.head().size() - 1) / entriesPerFile);
    }

    @Override
    public RowLayout layout() {
        return layout;
    }

    /** Each log has its own newest file, so no one number divides the closed ones from the others. */
    @Override
    public long closedBelow() {
        return 0;
    }

    @Override
    public boolean hasClosedRows() {
        return archive.keyLogHeads().stream().anyMatch(head -> head.size() > layout.entriesPerFile);
    }

    @Override
    public boolean holds(long number) {
        return archive.sizeOf(logOf(number)) > layout.endIndex(number);
    }

    /** A start reads back to the last page that begins before the window, which must therefore come after this file. */
    @Override
    public Predicate<Disk> dueness(long number) {
        long afterMillis = archive.checkpointMillis() - windowMillis;
        ArchiveGap gap = archive.gap();
        return rows -> {
            var logs = new StoredKeyLogs(rows);
            return FileCatalogue.FILED.has(rows, layout.nameOf(number))
                    || (logs.entry(logOf(number), layout.endIndex(number))
                                    .filter(next -> next.timeMillis() <= afterMillis)
                                    .isPresent()
                            && (gap.isClosed()
                                    || logs.entry(logOf(number), layout.firstIndex(number))
                                            .filter(first -> gap.endsBefore(first.height()))
                                            .isPresent()));
        };
    }

    @Override
    public RowCheck check(long number) {
        return new PageWalk(number);
    }

    /** Returns a task that finds the files which only the blocks through a height need. */
    public LongFunction<List<Cut>> cuts() {
        List<KeyLogHead> heads = archive.keyLogHeads();
        StoredKeyLogs logs = archive.keyLogs();
        return last -> heads.stream()
                .filter(head -> head.size() > layout.entriesPerFile)
                .flatMap(head -> LostRowsException.unlessLost(() -> cut(logs, head, last)).flatMap(cut -> cut).stream())
                .toList();
    }

    /** The page with the last entry of those blocks stays, because a start and a backfill read back to it. */
    private Optional<Cut> cut(StoredKeyLogs logs, KeyLogHead head, long last) {
        long page = logs.pageBeforeRecent(head, use -> use.height() > last);
        long series = head.key().number() * FILES_PER_LOG;
        long lowestKept = series + page / layout.entriesPerFile;
        return logs.entry(head.key(), page)
                .filter(use -> use.height() <= last)
                .flatMap(_ -> logs.frontier(head.key(), layout.firstIndex(lowestKept)))
                .map(frontier -> {
                    var subtrees = new Writes()
                            .deleteRange(
                                    ArchiveTable.KEY_SUBTREE.key(head.key().number()),
                                    ArchiveTable.KEY_SUBTREE.key(head.key().number(), frontier.size() + 1));
                    StoredKeyLogs.putPeaks(subtrees, head.key(), frontier);
                    return new Cut(layout.nameOf(series), lowestKept, subtrees);
                });
    }

    private static RecordKey.OfKeyLog logOf(long number) {
        int log = (int) (number / FILES_PER_LOG);
        return new RecordKey.OfKeyLog(log >> Byte.SIZE, KeyLog.ALL.get(log & 0xff));
    }

    private final class PageWalk implements RowCheck {
        private final RecordKey.OfKeyLog log;
        private final long end;
        private final List<MerkleFrontier> lost = new ArrayList<>();
        private final long number;
        private long next;
        private long firstHeight;
        private long lastHeight;

        PageWalk(long number) {
            this.number = number;
            log = logOf(number);
            next = layout.firstIndex(number);
            end = layout.endIndex(number);
        }

        @Override
        public boolean step(Disk rows, Writes recomputed) {
            var logs = new StoredKeyLogs(rows);
            MerkleFrontier before = frontier(logs, next);
            MerkleFrontier after = frontier(logs, next + KeyLogPage.ENTRIES);
            logs.entries(log, next, after.size())
                    .ifPresentOrElse(
                            uses -> MalformedException.require(
                                    uses.appendTo(before).equals(after), "the entries are not those of the key log"),
                            () -> lost.add(after));
            next = after.size();
            if (next == end && !lost.isEmpty()) {
                long start = lost.getFirst().size() - KeyLogPage.ENTRIES;
                firstHeight = start == 0 ? 1 : heightOf(logs, start - 1).orElse(1L);
                lastHeight = heightOf(logs, lost.getLast().size()).orElse(Long.MAX_VALUE);
            }
            return next < end;
        }

        @Override
        public boolean foundAll() {
            return lost.isEmpty();
        }

        @Override
        public void repair(long damagedFrom) {
            fetcher.accept(new LostPages(
                    number,
                    log,
                    lost,
                    new ClosedChain.Span(firstHeight, Math.min(lastHeight, archive.checkpointHeight()))));
        }

        private Optional<Long> heightOf(StoredKeyLogs logs, long index) {
            return LostRowsException.unlessLost(() -> logs.entry(log, index))
                    .flatMap(entry -> entry.map(KeyUse::height));
        }

        private MerkleFrontier frontier(StoredKeyLogs logs, long size) {
            return logs.frontier(log, size)
                    .orElseThrow(() -> new MalformedException("a subtree of the key log is missing"));
        }
    }
}
