package granary.testbed.aged;

import granary.protocol.codec.Bytes;
import granary.protocol.genesis.Epoch;
import granary.protocol.port.Clock;
import granary.protocol.port.Disk;
import granary.protocol.port.FixedMembership;
import granary.protocol.port.Host;
import granary.protocol.port.ImmutableFiles;
import granary.protocol.port.Workers;
import granary.protocol.port.Writes;
import granary.runtime.monitor.MetricsRegistry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The ports of a node with no peers, on one thread. Its database is in memory, and neither tasks nor writes take any time. */
final class InstantHost implements Clock, Workers, Disk {
    private final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
    private final NavigableMap<Long, Queue<Runnable>> events = new TreeMap<>();
    private final ImmutableFiles files;
    private long nowMillis;

    InstantHost(ImmutableFiles files) {
        this.files = files;
    }

    Host in(Epoch epoch) {
        return new Host(
                this, null, this, new MetricsRegistry(), new SplittableRandom(), new FixedMembership(epoch, this));
    }

    void runFor(long millis) {
        long endMillis = nowMillis + millis;
        while (!events.isEmpty() && events.firstKey() <= endMillis) {
            nowMillis = events.firstKey();
            events.pollFirstEntry().getValue().forEach(Runnable::run);
        }
        nowMillis = endMillis;
    }

    Writes allRows() {
        var writes = new Writes();
        rows.forEach(writes::put);
        return writes;
    }

    @Override
    public long wallMillis() {
        return nowMillis;
    }

    @Override
    public long steadyMillis() {
        return nowMillis;
    }

    @Override
    public Timer after(long delayMillis, Runnable event) {
        Queue<Runnable> due = events.computeIfAbsent(nowMillis + delayMillis, _ -> new ArrayDeque<>());
        due.add(event);
        return () -> due.remove(event);
    }

    @Override
    public <T> void run(Supplier<T> task, Consumer<T> done) {
        after(0, () -> done.accept(task.get()));
    }

    @Override
    public <T> void runInBackground(Supplier<T> task, Consumer<T> done) {
        run(task, done);
    }

    @Override
    public byte[] get(byte[] key) {
        return rows.get(key);
    }

    @Override
    public List<Entry> scan(byte[] from, byte[] until, int limit) {
        var found = new ArrayList<Entry>();
        for (var each = range(from, until).entrySet().iterator(); each.hasNext() && found.size() < limit; ) {
            found.add(entryOf(each.next()));
        }
        return found;
    }

    @Override
    public Entry last(byte[] from, byte[] until) {
        var last = range(from, until).lastEntry();
        return last == null ? null : entryOf(last);
    }

    @Override
    public void write(Writes writes, Runnable written) {
        for (Writes.Change change : writes.changes()) {
            switch (change) {
                case Writes.Put(Bytes key, Bytes value) -> rows.put(key.array(), value.array());
                case Writes.Delete(Bytes key) -> rows.remove(key.array());
                case Writes.DeleteRange(Bytes from, Bytes until) ->
                    range(from.array(), until.array()).clear();
            }
        }
        after(0, written);
    }

    @Override
    public void sync(Writes writes, Runnable durable) {
        write(writes, durable);
    }

    @Override
    public ImmutableFiles files() {
        return files;
    }

    private NavigableMap<byte[], byte[]> range(byte[] from, byte[] until) {
        return rows.subMap(from, true, Arrays.compareUnsigned(from, until) < 0 ? until : from, false);
    }

    private static Entry entryOf(Map.Entry<byte[], byte[]> row) {
        return new Entry(Bytes.wrap(row.getKey()), Bytes.wrap(row.getValue()));
    }
}
