package granary.client.keys;

import granary.client.answer.KeyLogReading;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.MerkleFrontier;
import granary.protocol.keys.PaymentKey;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.port.Disk;
import granary.runtime.disk.CacheStore;
import granary.runtime.disk.TimedFiles;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A local copy of the start of one key log, by key, with the Merkle frontier of exactly the uses that it holds. It takes only
 * a page that continues that frontier, so each page proves the whole cache.
 *
 * <p>An instance never forgets: after any failure it stays broken, and is replaced by
 * another with a cursor of its own. So a cursor is never paired with a store that has less.
 */
final class KeyCache implements AutoCloseable {
    /** It is shorter than any payment key. */
    private static final Bytes FRONTIER = Bytes.wrap(new byte[] {'f'});

    /** A page with its rows, which any thread may prepare. */
    record Prepared(KeyLogReading page, MerkleFrontier after, List<Disk.Entry> rows) {}

    private final CacheStore store;
    private volatile MerkleFrontier frontier;
    private volatile KeyCursor cursor = KeyCursor.UNPROVEN;
    private volatile long confirmedMillis;
    private volatile @Nullable RuntimeException failure;

    KeyCache(Path folder) {
        store = new CacheStore(folder);
        try {
            byte[] stored = store.get(FRONTIER.array());
            frontier = stored == null ? MerkleFrontier.EMPTY : LayoutReader.decode(stored, MerkleFrontier::read);
        } catch (RuntimeException e) {
            store.close();
            throw e;
        }
    }

    KeyCursor cursor() {
        return cursor;
    }

    /** The time of the latest cursor whose epoch was seen to go on after it had been read, or 0. */
    long confirmedMillis() {
        return confirmedMillis;
    }

    void confirm(KeyCursor earlier) {
        confirmedMillis = earlier.timeMillis();
    }

    Optional<KeyUse> find(PaymentKey key) {
        try {
            return Optional.ofNullable(store.get(key.encode())).map(bytes -> LayoutReader.decode(bytes, KeyUse::read));
        } catch (RuntimeException e) {
            // A disk that hangs has not damaged the cache.
            if (!TimedFiles.isTimeout(e)) {
                failure = e;
            }
            throw e;
        }
    }

    /** If this is 0, nothing ties what the store may hold to any ledger. */
    long size() {
        return frontier.size();
    }

    /** Throws what a look-up has failed with, if any has. */
    void requireIntact() {
        RuntimeException seen = failure;
        if (seen != null) {
            throw seen;
        }
    }

    static Prepared prepare(KeyLogReading page) {
        MerkleFrontier after = page.frontierAt(page.end());
        var rows = new ArrayList<Disk.Entry>(page.uses().size() + 1);
        rows.add(new Disk.Entry(FRONTIER, Bytes.wrap(after.encode())));
        for (KeyUse use : page.uses()) {
            Bytes value = Bytes.wrap(use.encode());
            use.keys()
                    .forEach(key -> rows.add(new Disk.Entry(
                            Bytes.wrap(new LayoutWriter(16).put(key).toArray()), value)));
        }
        rows.sort((left, right) ->
                Arrays.compareUnsigned(left.key().array(), right.key().array()));
        return new Prepared(page, after, rows);
    }

    /** Adds a page that reaches the cache's end. Throws if the cache is not the start of that page's log. */
    void add(Prepared next) {
        if (!next.page().frontierAt(size()).equals(frontier)) {
            throw notOfThisLog();
        }
        if (next.after().size() > size()) {
            store.put(next.rows());
            frontier = next.after();
        }
    }

    static IllegalStateException notOfThisLog() {
        return new IllegalStateException("it holds uses that the ledger's log does not, and is read anew");
    }

    /** All that the new cursor covers must have been added. */
    void advance(KeyCursor next) {
        cursor = next;
    }

    @Override
    public void close() {
        store.close();
    }
}
