package granary.runtime.disk;

import granary.protocol.codec.Bytes;
import granary.protocol.genesis.Layer;
import granary.protocol.port.Disk;
import granary.protocol.port.Writes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.DBOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link BlockingStore} on RocksDB. It is opened to write only after an {@link OpeningCheck} that writes nothing. */
final class RocksStore implements BlockingStore {
    private static final Logger LOG = LoggerFactory.getLogger(RocksStore.class);
    /** The lowest key of the second column family. */
    private static final byte[] SHORT_LIVED = {(byte) Writes.SHORT_LIVED};

    /** What a batch spends on a change beside its key and value. */
    private static final int CHANGE_BYTES = 16;

    static {
        RocksLibrary.load();
    }

    private final RocksSettings settings;
    private final OpeningCheck check;
    private final RocksDB db;

    /** The column families, in the order of their keys. The database closes them. */
    private final List<ColumnFamilyHandle> families;

    /** This is null in a store that is only read. */
    private final @Nullable Writing writing;

    private final BlobGarbageCollector sweeper;
    private final RangeReclaimer reclaimer;
    private final ListedFiles listedFiles;
    private final WriteOptions writeOptions = new WriteOptions();
    /** A task of an ended machine may still be reading, and RocksDB would crash the process if closed under it. */
    private final ReadWriteLock closing = new ReentrantReadWriteLock();

    private CommitTally tally;
    private boolean closed;

    private record Writing(PinnedFolder folder, SyncWatermark mark, CurrentLog log) {}

    private interface Call<T extends @Nullable Object> {
        T make() throws RocksDBException, IOException;
    }

    private RocksStore(
            Path folder,
            RocksSettings settings,
            OpeningCheck check,
            RocksDB db,
            List<ColumnFamilyHandle> families,
            @Nullable Writing writing,
            CommitTally tally) {
        this.settings = settings;
        this.check = check;
        this.db = db;
        this.families = families;
        this.writing = writing;
        this.tally = tally;
        sweeper = new BlobGarbageCollector(db);
        reclaimer = new RangeReclaimer(db);
        listedFiles = new ListedFiles(db, folder);
    }

    /** Opens or creates the store. The store closes the folder, and so does this method if it fails. */
    static RocksStore open(PinnedFolder folder, Layer layer) throws IOException {
        SyncWatermark mark = null;
        try {
            // Opening to write deletes the files that RocksDB does not list, which may be all that is left of a write.
            if (!new OpeningCheck(folder.path()).isNew()) {
                openToRead(folder.path()).close();
            }
            folder.deleteOtherLinks();
            mark = SyncWatermark.open(folder.path());
            return open(folder.path(), layer, new Writing(folder, mark, new CurrentLog(folder.path())));
        } catch (IOException | RuntimeException e) {
            folder.close();
            if (mark != null) {
                mark.close();
            }
            throw e;
        }
    }

    /** The layer only sizes the caches, and is not known before the data is read. */
    static RocksStore openToRead(Path folder) throws IOException {
        return open(folder, Layer.STORAGE, null);
    }

    private static RocksStore open(Path folder, Layer layer, @Nullable Writing writing) throws IOException {
        var check = new OpeningCheck(folder);
        boolean create = check.isNew() && writing != null;
        if (writing == null) {
            // Every existing store is opened to read before it is opened to write.
            check.requireReadableRecords();
        }
        var settings = new RocksSettings(layer);
        RocksDB db = null;
        RocksStore store = null;
        try {
            var families = new ArrayList<ColumnFamilyHandle>();
            DBOptions options = settings.database().setCreateIfMissing(create);
            db = writing != null
                    ? RocksDB.open(options, folder.toString(), settings.families(), families)
                    : RocksDB.openReadOnly(options, folder.toString(), settings.familiesIn(folder), families);
            CommitTally tally = check.commitsOf(db, families);
            if (writing == null) {
                check.requireListedFiles(db);
            } else {
                // The replay has made all that it found durable, and the caller may now rely on it.
                writing.mark().advanceTo(tally.commits());
                writing.log().moveToNewer();
            }
            store = new RocksStore(folder, settings, check, db, families, writing, tally);
            return store;
        } catch (RocksDBException e) {
            throw check.diagnoseOpening(e);
        } finally {
            if (store == null) {
                if (db != null) {
                    db.close();
                }
                settings.close();
            }
        }
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        return whileOpen(() -> db.get(familyOf(key), key));
    }

    @Override
    public List<Disk.Entry> scan(byte[] from, byte[] until, int limit) {
        return range(familiesOf(from, until), from, until, limit, RocksIterator::seekToFirst);
    }

    /** It stays within one column family, copies nothing, and leaves the cache to the rows that transfers need. */
    @Override
    public Disk.Skimmed skim(byte[] from, byte[] until, int limit, long mostBytes) {
        ColumnFamilyHandle family = familyOf(from);
        byte[] end = endIn(family, until);
        if (isEmpty(from, end)) {
            return new Disk.Skimmed(Bytes.wrap(until), 0, 0);
        }
        return iterating(family, from, end, false, cursor -> {
            var nothing = new byte[0];
            int rows = 0;
            long bytes = 0;
            for (cursor.seekToFirst(); cursor.isValid(); cursor.next()) {
                bytes += cursor.value(nothing);
                if (++rows >= limit || bytes >= mostBytes) {
                    byte[] key = cursor.key();
                    return new Disk.Skimmed(Bytes.wrap(Arrays.copyOf(key, key.length + 1)), rows, bytes);
                }
            }
            return new Disk.Skimmed(Bytes.wrap(end), rows, bytes);
        });
    }

    @Override
    public Disk.@Nullable Entry last(byte[] from, byte[] until) {
        List<Disk.Entry> found = range(familiesOf(from, until).reversed(), from, until, 1, RocksIterator::seekToLast);
        return found.isEmpty() ? null : found.getFirst();
    }

    @Override
    public void apply(List<Writes> group, boolean sync) {
        whileOpen(() -> {
            // A batch that grows copies itself to fresh memory each time.
            long bytes = group.stream()
                    .mapToLong(writes ->
                            writes.putBytes() + CHANGE_BYTES * (writes.changes().size() + 8L))
                    .sum();
            try (var batch = new WriteBatch((int) Math.min(bytes, Integer.MAX_VALUE))) {
                boolean changesShortLived = false;
                for (Writes writes : group) {
                    for (Writes.Change change : writes.changes()) {
                        add(batch, change);
                        changesShortLived |= isShortLived(change);
                    }
                }
                CommitTally next = tally.count(batch, families, changesShortLived);
                db.write(writeOptions.setSync(sync), batch);
                tally = next;
                if (writing != null && !writing.log().tookWrite()) {
                    if (writing.log().mayHaveMissedALog()) {
                        flushLog(writing);
                    } else {
                        replaceLog(writing);
                    }
                }
                if (sync && writing != null) {
                    writing.mark().advanceTo(tally.commits());
                    requireInPlace();
                }
                sweeper.wrote(batch.getDataSize());
                return batch.count();
            }
        });
    }

    @Override
    public void checkFiles() {
        whileOpen(() -> {
            if (writing != null) {
                requireInPlace();
                Optional<String> lost = listedFiles.lostFromNextPage();
                if (lost.isPresent()) {
                    throw gone(writing, lost.get());
                }
                if (!writing.log().isThere()) {
                    replaceLog(writing);
                }
            }
            return db;
        });
    }

    @Override
    public void reclaim(byte[] from, byte[] until) {
        reclaimer.add(from, until);
    }

    @Override
    public void compact() {
        whileOpen(() -> {
            for (ColumnFamilyHandle family : families) {
                db.compactRange(family);
            }
            return db;
        });
    }

    @Override
    public void close() {
        closing.writeLock().lock();
        try {
            if (!closed) {
                closed = true;
                saveLostLog();
                sweeper.close();
                reclaimer.close();
                db.close();
                writeOptions.close();
                settings.close();
                if (writing != null) {
                    writing.folder().close();
                    writing.mark().close();
                    writing.log().close();
                }
            }
        } catch (IOException e) {
            LOG.warn("the disk did not close cleanly: {}. What was synced is safe; check the device", e.toString());
        } finally {
            closing.writeLock().unlock();
        }
    }

    private List<Disk.Entry> range(
            List<ColumnFamilyHandle> inOrder, byte[] from, byte[] until, int limit, Consumer<RocksIterator> seek) {
        var entries = new ArrayList<Disk.Entry>();
        inOrder.forEach(family -> entries.addAll(range(family, from, until, limit - entries.size(), seek)));
        return entries;
    }

    private List<Disk.Entry> range(
            ColumnFamilyHandle family, byte[] from, byte[] until, int limit, Consumer<RocksIterator> seek) {
        if (limit <= 0 || isEmpty(startIn(family, from), endIn(family, until))) {
            return List.of();
        }
        return iterating(family, startIn(family, from), endIn(family, until), true, cursor -> {
            var entries = new ArrayList<Disk.Entry>();
            for (seek.accept(cursor); cursor.isValid(); cursor.next()) {
                entries.add(new Disk.Entry(Bytes.wrap(cursor.key()), Bytes.wrap(cursor.value())));
                if (entries.size() == limit) {
                    break;
                }
            }
            return entries;
        });
    }

    private <T> T iterating(
            ColumnFamilyHandle family, byte[] from, byte[] until, boolean fillsCache, Function<RocksIterator, T> read) {
        return whileOpen(() -> {
            try (var lower = new Slice(from);
                    var upper = new Slice(until);
                    var options = new ReadOptions();
                    var cursor = db.newIterator(
                            family,
                            options.setIterateLowerBound(lower)
                                    .setIterateUpperBound(upper)
                                    .setFillCache(fillsCache))) {
                T result = read.apply(cursor);
                // An iterator that meets damage merely stops, as it does at the end.
                cursor.status();
                return result;
            }
        });
    }

    private void add(WriteBatch batch, Writes.Change change) throws RocksDBException {
        switch (change) {
            case Writes.Put(var key, var value) -> batch.put(familyOf(key.array()), key.array(), value.array());
            case Writes.Delete(var key) -> batch.delete(familyOf(key.array()), key.array());
            case Writes.DeleteRange(var from, var until) -> {
                for (ColumnFamilyHandle family : familiesOf(from.array(), until.array())) {
                    byte[] start = startIn(family, from.array());
                    byte[] end = endIn(family, until.array());
                    if (!isEmpty(start, end)) {
                        batch.deleteRange(family, start, end);
                    }
                }
            }
        }
    }

    private boolean isShortLived(Writes.Change change) {
        Bytes highestKey = switch (change) {
            case Writes.Put put -> put.key();
            case Writes.Delete delete -> delete.key();
            case Writes.DeleteRange range -> range.until();
        };
        return familyIndex(highestKey.array()) > 0;
    }

    private ColumnFamilyHandle familyOf(byte[] key) {
        return families.get(familyIndex(key));
    }

    private int familyIndex(byte[] key) {
        return key.length > 0 && Byte.toUnsignedInt(key[0]) >= Writes.SHORT_LIVED ? families.size() - 1 : 0;
    }

    private List<ColumnFamilyHandle> familiesOf(byte[] from, byte[] until) {
        return families.subList(familyIndex(from), Math.max(familyIndex(from), familyIndex(until)) + 1);
    }

    /** A range is cut to the family's own keys, since the {@link CommitTally} lies beyond them. */
    private byte[] startIn(ColumnFamilyHandle family, byte[] from) {
        return families.indexOf(family) > familyIndex(from) ? SHORT_LIVED : from;
    }

    private byte[] endIn(ColumnFamilyHandle family, byte[] until) {
        return families.indexOf(family) < familyIndex(until) ? SHORT_LIVED : until;
    }

    private static boolean isEmpty(byte[] from, byte[] until) {
        return Arrays.compareUnsigned(from, until) >= 0;
    }

    private <T extends @Nullable Object> T whileOpen(Call<T> call) {
        closing.readLock().lock();
        try {
            if (closed) {
                throw new DiskFailedException("the disk is closed");
            }
            return call.make();
        } catch (RocksDBException e) {
            requireInPlace();
            throw check.diagnoseLater(e);
        } catch (IOException e) {
            throw new DiskFailedException(e.toString(), e);
        } finally {
            closing.readLock().unlock();
        }
    }

    /** What is written to a folder that has moved would be missing at the next start, so it must not be confirmed. */
    private void requireInPlace() {
        if (writing != null && !writing.folder().isInPlace()) {
            throw new DiskFailedException(writing.folder().name() + " has been moved, unmounted or mounted over");
        }
        if (writing != null && !writing.mark().isInPlace()) {
            throw gone(writing, SyncWatermark.FILE);
        }
    }

    /**
     * All that a deleted or cut log held is still in memory, and a flush puts it into tables and begins another log.
     * Halting would lose it, and on all nodes at once if somebody tidies away their {@code *.log} files.
     */
    private void flushLog(Writing open) throws RocksDBException, IOException {
        requireInPlace();
        try (var options = new FlushOptions()) {
            db.flush(options.setWaitForFlush(true), families);
        }
        open.log().moveToNewer();
    }

    private void replaceLog(Writing open) throws RocksDBException, IOException {
        flushLog(open);
        LOG.warn(
                "the log of {} was deleted or cut, so its content has been saved anew. Let nothing tidy files there",
                open.folder().name());
    }

    /** RocksDB does not flush when it closes, so this is the last chance for what is only in memory. */
    private void saveLostLog() {
        try {
            if (writing != null && !writing.log().isThere()) {
                replaceLog(writing);
            }
        } catch (RocksDBException | IOException | DiskFailedException e) {
            LOG.warn("a lost log could not be saved anew: {}. The next opening judges what is left", e.toString());
        }
    }

    /** This is a failure, and not yet damage: the next opening judges what is left. */
    private static DiskFailedException gone(Writing open, String file) {
        return new DiskFailedException(
                open.folder().name().resolve(file) + " has been deleted or replaced while in use");
    }
}
