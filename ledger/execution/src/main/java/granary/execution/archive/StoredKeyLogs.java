package granary.execution.archive;

import static granary.execution.ledger.keys.KeyLogGrowth.GROUP;
import static granary.execution.ledger.keys.KeyLogGrowth.GROUP_LEVEL;

import granary.execution.ledger.keys.KeyLogGrowth;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerkleFrontier;
import granary.protocol.crypto.MerkleFrontier.Subtree;
import granary.protocol.keys.log.KeyLogPage;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.keys.log.PackedUses;
import granary.protocol.port.Disk;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.Writes;
import granary.protocol.register.KeyLogHead;
import granary.protocol.register.RecordKey;
import granary.protocol.rows.LostRowsException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Reads and writes the key logs on disk. It holds no state, so tasks may use it.
 *
 * <p>Entries are stored in runs that never cross a multiple of {@link KeyLogGrowth#GROUP}. A block and a peer's page may
 * both supply an entry, so runs may overlap. What is stored of a page always starts at its first entry and has no hole:
 * a peer's page comes whole, and a block runs only on a log whose last page is stored. A node that holds a block also
 * holds the pages with that block's entries.
 */
public final class StoredKeyLogs {
    /** The runs of a key log's entries that are read from the disk at a time. */
    private static final int RUNS_PER_SCAN = 1024;

    private final Disk disk;

    public StoredKeyLogs(Disk disk) {
        this.disk = disk;
    }

    public static void put(Writes writes, KeyLogGrowth growth) {
        RecordKey.OfKeyLog log = growth.head().key();
        long size = growth.head().size();
        for (long first = growth.first(); first < size; ) {
            long end = Math.min(size, groupStart(first) + GROUP);
            writes.put(
                    ArchiveTable.KEY_USES.key(log.number(), end, first),
                    growth.uses().copyOfRange((int) (first - growth.first()), (int) (end - growth.first())));
            first = end;
        }
        growth.completed().forEach(node -> putNode(writes, log, node.subtree(), node.root()));
    }

    /** Stores the frontier at the start of a page, so that the page can be proven although earlier ones are missing. */
    public static void putPeaks(Writes writes, RecordKey.OfKeyLog log, MerkleFrontier frontier) {
        List<Subtree> peaks = MerkleFrontier.cover(0, frontier.size());
        for (int i = 0; i < peaks.size(); i++) {
            putNode(writes, log, peaks.get(i), frontier.peaks().get(i));
        }
    }

    /** Whether the page that has the entry just before that index is stored up to there. */
    public boolean holdsPageUpTo(RecordKey.OfKeyLog log, long end) {
        return !disk.scan(runsEndingAt(log, end), runsEndingAt(log, end + 1), 1).isEmpty();
    }

    /** Returns the entries from one index up to another, unless some are missing. */
    public Optional<PackedUses> entries(RecordKey.OfKeyLog log, long from, long end) {
        var out = new LayoutWriter((int) (end - from) * KeyUse.MIN_BYTES);
        byte[] start = runsEndingAt(log, from + 1);
        byte[] until = runsEndingAt(log, groupStart(end - 1) + GROUP + 1);
        for (long next = from; next < end; ) {
            List<Disk.Entry> runs = disk.scan(start, until, (int) Math.min(RUNS_PER_SCAN, end - next));
            if (runs.isEmpty()) {
                return Optional.empty();
            }
            for (Disk.Entry run : runs) {
                next = take(run, next, end, out);
            }
            start = runs.getLast().nextKey();
        }
        return Optional.of(unpack(Bytes.wrap(out.toArray()), end - from));
    }

    /** Returns the log's frontier as it was at that size, unless a part of it is missing. */
    public Optional<MerkleFrontier> frontier(RecordKey.OfKeyLog log, long size) {
        long grouped = groupStart(size);
        return roots(log, MerkleFrontier.cover(0, grouped))
                .flatMap(peaks ->
                        entries(log, grouped, size).map(rest -> rest.appendTo(new MerkleFrontier(grouped, peaks))));
    }

    /** Returns the page that starts at an index, proven against the head, unless a part of it is missing. */
    public Optional<KeyLogPage> page(KeyLogHead head, long from) {
        long end = KeyLogPage.endOf(from, head.size());
        return entries(head.key(), from, end)
                .flatMap(uses -> frontier(head.key(), from)
                        .flatMap(before -> rootsAfter(head, end).map(later -> new KeyLogPage(before, uses, later))));
    }

    /**
     * Returns the start of the page that has the last entry which is not recent, or 0 if all are. The log must have an
     * entry. Recent entries must be stored, and must all come after the others.
     */
    public long pageBeforeRecent(KeyLogHead head, Predicate<KeyUse> isRecent) {
        long low = 0;
        long high = (head.size() - 1) / KeyLogPage.ENTRIES;
        while (low < high) {
            long middle = (low + high + 1) / 2;
            if (LostRowsException.unlessLost(() -> entry(head.key(), middle * KeyLogPage.ENTRIES))
                    .flatMap(Function.identity())
                    .filter(isRecent)
                    .isPresent()) {
                high = middle - 1;
            } else {
                low = middle;
            }
        }
        return low * KeyLogPage.ENTRIES;
    }

    public Optional<KeyUse> entry(RecordKey.OfKeyLog log, long index) {
        return entries(log, index, index + 1)
                .map(one -> UnreadableDataException.decodeStored(one.bytes().array(), KeyUse::read));
    }

    /** Subtrees that are smaller than a group follow a page only as the log's last peaks. */
    private Optional<List<Hash>> rootsAfter(KeyLogHead head, long end) {
        List<Subtree> rest = MerkleFrontier.cover(end, head.size());
        List<Subtree> stored =
                rest.stream().filter(subtree -> subtree.level() >= GROUP_LEVEL).toList();
        List<Hash> peaks = head.frontier().peaks();
        return roots(head.key(), stored).map(found -> {
            var all = new ArrayList<>(found);
            all.addAll(peaks.subList(peaks.size() - (rest.size() - stored.size()), peaks.size()));
            return all;
        });
    }

    private Optional<List<Hash>> roots(RecordKey.OfKeyLog log, List<Subtree> subtrees) {
        var roots = new ArrayList<Hash>();
        for (Subtree subtree : subtrees) {
            byte[] stored = disk.get(keyOf(log, subtree));
            if (stored == null) {
                return Optional.empty();
            }
            roots.add(UnreadableDataException.decodeStored(stored, Hash::read));
        }
        return Optional.of(roots);
    }

    /** Copies what the run has of the wanted entries, if it has the next one, and returns the index after that. */
    private static long take(Disk.Entry run, long next, long end, LayoutWriter out) {
        ByteBuffer key = ByteBuffer.wrap(run.key().array());
        long runEnd = key.getLong(1 + Long.BYTES);
        long runFirst = key.getLong(1 + 2 * Long.BYTES);
        long taken = Math.min(end, runEnd);
        if (runFirst > next || taken <= next) {
            return next;
        }
        if (runFirst == next && taken == runEnd) {
            out.raw(run.value().array());
        } else {
            out.raw(unpack(run.value(), runEnd - runFirst)
                    .copyOfRange((int) (next - runFirst), (int) (taken - runFirst)));
        }
        return taken;
    }

    private static PackedUses unpack(Bytes stored, long count) {
        return UnreadableDataException.unlessMalformed("a key log does not hold together", () -> {
            var uses = new PackedUses(stored);
            MalformedException.require(uses.count() == count, "a run has the wrong length");
            return uses;
        });
    }

    private static void putNode(Writes writes, RecordKey.OfKeyLog log, Subtree subtree, Hash root) {
        writes.put(keyOf(log, subtree), root.encode());
    }

    private static byte[] keyOf(RecordKey.OfKeyLog log, Subtree subtree) {
        return ArchiveTable.KEY_SUBTREE.key(log.number(), subtree.end(), subtree.level());
    }

    private static byte[] runsEndingAt(RecordKey.OfKeyLog log, long end) {
        return ArchiveTable.KEY_USES.key(log.number(), end);
    }

    private static long groupStart(long index) {
        return Math.floorDiv(index, GROUP) * GROUP;
    }
}
