package granary.client.keys;

import granary.client.answer.KeyLogReading;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.keys.PaymentKey;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.port.Disk;
import granary.runtime.disk.CacheStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A local copy of one key log, by key. An instance never forgets: after any failure it stays broken, and is replaced by
 * another with a cursor of its own. So a cursor is never paired with a store that has less.
 */
final class KeyCache implements AutoCloseable {
    /** It is shorter than any payment key. */
    private static final Bytes CURSOR = Bytes.wrap(new byte[] {'c'});

    private static final Bytes REACH = Bytes.wrap(new byte[] {'r'});

    /** The last use that may have been added. Pages are stored before the cursor moves, so it may lie beyond that. */
    record Reach(long index, KeyUse use) {}

    private final CacheStore store;
    private volatile Optional<Reach> reach;
    private volatile KeyCursor cursor;
    private volatile @Nullable RuntimeException failure;

    KeyCache(Path folder) {
        store = new CacheStore(folder);
        try {
            byte[] stored = store.get(CURSOR.array());
            cursor = stored == null
                    ? KeyCursor.unproven(0)
                    : KeyCursor.unproven(LayoutReader.decode(stored, LayoutReader::i64));
            reach = Optional.ofNullable(store.get(REACH.array()))
                    .map(bytes -> LayoutReader.decode(bytes, in -> new Reach(in.i64(), KeyUse.read(in))))
                    .filter(last -> last.index() >= cursor.size() - 1);
        } catch (RuntimeException e) {
            store.close();
            throw e;
        }
    }

    KeyCursor cursor() {
        return cursor;
    }

    Optional<KeyUse> find(PaymentKey key) {
        try {
            return Optional.ofNullable(store.get(key.encode())).map(bytes -> LayoutReader.decode(bytes, KeyUse::read));
        } catch (RuntimeException e) {
            failure = e;
            throw e;
        }
    }

    /** If this is empty, nothing ties what the store may hold to any ledger. */
    Optional<Reach> reach() {
        return reach;
    }

    /** Throws what a look-up has failed with, if any has. */
    void requireIntact() {
        RuntimeException seen = failure;
        if (seen != null) {
            throw seen;
        }
    }

    /** Pages may be added in any order and at once, since a use is true wherever the cursor stands. */
    void add(KeyLogReading page) {
        List<KeyUse> uses = page.uses();
        if (!uses.isEmpty()) {
            extendTo(new Reach(page.from() + uses.size() - 1, uses.getLast()));
        }
        var rows = new ArrayList<Disk.Entry>(uses.size());
        for (KeyUse use : uses) {
            Bytes value = Bytes.wrap(use.encode());
            use.keys()
                    .forEach(key -> rows.add(new Disk.Entry(
                            Bytes.wrap(new LayoutWriter(16).put(key).toArray()), value)));
        }
        rows.sort((left, right) ->
                Arrays.compareUnsigned(left.key().array(), right.key().array()));
        store.put(rows);
    }

    /** All that the new cursor covers must have been added. */
    void advance(KeyCursor next) {
        store.put(List.of(new Disk.Entry(
                CURSOR, Bytes.wrap(new LayoutWriter(8).i64(next.size()).toArray()))));
        cursor = next;
    }

    @Override
    public void close() {
        store.close();
    }

    private synchronized void extendTo(Reach next) {
        if (reach.filter(last -> last.index() >= next.index()).isEmpty()) {
            store.put(List.of(new Disk.Entry(
                    REACH,
                    Bytes.wrap(
                            new LayoutWriter().i64(next.index()).put(next.use()).toArray()))));
            reach = Optional.of(next);
        }
    }
}
