package granary.testbed.sim;

import granary.protocol.codec.Bytes;
import granary.protocol.port.Disk;
import granary.protocol.port.DiskDamagedException;
import granary.protocol.port.ImmutableFiles;
import granary.protocol.port.VoteMark;
import granary.protocol.port.Writes;
import granary.protocol.salvage.SalvageRule;
import granary.protocol.state.Entry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node's disk, which outlives its machines. A write is first waiting, then visible, and at last durable. A crash keeps
 * some first part of those that are not durable: the write that it tears is lost whole, as a checksummed log loses it.
 */
public final class SimDisk {
    private final SimNode node;
    private final SimWorld world;
    private final NavigableMap<byte[], byte[]> visible = newMap();
    private final NavigableMap<byte[], byte[]> durable = newMap();
    private final Set<byte[]> rotten = new TreeSet<>(Arrays::compareUnsigned);
    private final Deque<Writes> waiting = new ArrayDeque<>();
    private final Deque<Writes> unsynced = new ArrayDeque<>();
    private final SimFiles files;
    private long issued;
    private long busyUntilMicros;
    private boolean full;
    private boolean shownRot;
    private boolean tampered;

    /** What was durable at one moment. */
    public record Copy(List<Disk.Entry> entries, Map<ImmutableFiles.Name, SimFiles.Contents> files) {
        public static final Copy EMPTY = new Copy(List.of(), Map.of());

        /** What is left if the database is lost. */
        public Copy onlyFiles() {
            return new Copy(List.of(), files);
        }
    }

    SimDisk(SimNode node, Writes diskHeader) {
        this.node = node;
        this.world = node.world;
        files = new SimFiles(node);
        apply(diskHeader, visible);
        apply(diskHeader, durable);
    }

    public Copy copy() {
        return new Copy(durable.entrySet().stream().map(SimDisk::entry).toList(), new TreeMap<>(files.durable()));
    }

    public SimFiles files() {
        return files;
    }

    /** What a loss of power would leave under this key, unless it has rotted. */
    public byte @Nullable [] durableValue(byte[] key) {
        return rotten.contains(key) ? null : durable.get(key);
    }

    /** The same, but as the machine has reason to believe it: rot counts only once a read has met some. */
    public byte @Nullable [] trustedValue(byte[] key) {
        return shownRot ? durableValue(key) : durable.get(key);
    }

    public boolean hasDurableKey(byte[] key) {
        return durable.containsKey(key);
    }

    public boolean isEmpty() {
        return durable.isEmpty();
    }

    /** What the machine could read now, and no rot, for looking at from outside. */
    public Disk inspect() {
        return new Port(null);
    }

    /** Changes the disk behind the machine's back, and durably. */
    public void tamper(Writes writes) {
        tampered = true;
        apply(writes, visible);
        apply(writes, durable);
        world.observers().forEach(observer -> observer.madeDurable(node, writes));
    }

    /** Until this key is written again, a read that meets it finds damage. */
    public void rot(byte[] key) {
        rotten.add(key);
    }

    /** As if the rot that nothing has read had never been. */
    public void clearRot() {
        rotten.clear();
    }

    public boolean hasRot() {
        return !rotten.isEmpty() || files.hasRot();
    }

    /** The next write fails, which ends the machine. It starts again after {@link #makeRoom}. */
    public void fill() {
        full = true;
    }

    /** No write that is issued from now on ends within this time. */
    public void pauseFor(long millis) {
        busyUntilMicros = Math.max(busyUntilMicros, world.scheduler().nowMicros() + 1000 * millis);
    }

    public void makeRoom() {
        full = false;
        node.onDiskWorking();
    }

    /** Makes what is visible durable, as the system does sooner or later without being asked. */
    public void writeBack() {
        makeDurable(issued - waiting.size());
    }

    public boolean hasUnsyncedWrites() {
        return !waiting.isEmpty() || !unsynced.isEmpty();
    }

    /** What is left once a damaged database has been salvaged. */
    Copy salvaged(SalvageRule rule) {
        List<Disk.Entry> sound = durable.entrySet().stream()
                .filter(stored -> !rotten.contains(stored.getKey()))
                .flatMap(stored -> rule.keep(entry(stored)).stream())
                .toList();
        return new Copy(sound, new TreeMap<>(files.durable()));
    }

    boolean isFull() {
        return full;
    }

    boolean wasTampered() {
        return tampered;
    }

    boolean hasShownRot() {
        return shownRot;
    }

    Disk openFor(SimIncarnation incarnation) {
        return new Port(incarnation);
    }

    /** What a crash spares may still be only in the system's memory, and be lost to the next. */
    void loseSomeOfTail() {
        List<Writes> tail = Stream.concat(unsynced.stream(), full ? Stream.empty() : waiting.stream())
                .toList();
        loseTail();
        waiting.addAll(tail.subList(0, world.random().nextInt(tail.size() + 1)));
        makeVisible(issued);
        if (world.random().nextBoolean()) {
            makeDurable(issued);
        }
    }

    void loseTail() {
        waiting.clear();
        unsynced.clear();
        visible.clear();
        visible.putAll(durable);
    }

    void replace(Copy contents) {
        files.replace(contents.files());
        durable.clear();
        rotten.clear();
        shownRot = false;
        contents.entries()
                .forEach(entry -> durable.put(entry.key().array(), entry.value().array()));
        loseTail();
    }

    private void makeVisible(long upTo) {
        while (issued - waiting.size() < upTo) {
            Writes writes = waiting.remove();
            apply(writes, visible);
            unsynced.add(writes);
        }
    }

    private void makeDurable(long upTo) {
        makeVisible(upTo);
        while (issued - waiting.size() - unsynced.size() < upTo) {
            Writes writes = unsynced.remove();
            apply(writes, durable);
            world.observers().forEach(observer -> observer.madeDurable(node, writes));
        }
    }

    private void apply(Writes writes, NavigableMap<byte[], byte[]> map) {
        for (Writes.Change change : writes.changes()) {
            switch (change) {
                case Writes.Put(Bytes key, Bytes value) -> {
                    map.put(key.array(), value.array());
                    rotten.remove(key.array());
                }
                case Writes.Delete(Bytes key) -> map.remove(key.array());
                case Writes.DeleteRange(Bytes from, Bytes until) ->
                    range(map, from.array(), until.array()).clear();
            }
        }
        rotten.removeIf(key -> !map.containsKey(key));
    }

    private static NavigableMap<byte[], byte[]> range(NavigableMap<byte[], byte[]> map, byte[] from, byte[] until) {
        return Arrays.compareUnsigned(from, until) < 0 ? map.subMap(from, true, until, false) : newMap();
    }

    private static NavigableMap<byte[], byte[]> newMap() {
        return new TreeMap<>(Arrays::compareUnsigned);
    }

    private static Disk.Entry entry(Map.Entry<byte[], byte[]> stored) {
        return new Disk.Entry(Bytes.wrap(stored.getKey()), Bytes.wrap(stored.getValue()));
    }

    /** The disk as one life of the machine sees it or, with no life, as an inspector does. */
    private final class Port implements Disk {
        private final @Nullable SimIncarnation incarnation;

        Port(@Nullable SimIncarnation incarnation) {
            this.incarnation = incarnation;
        }

        @Override
        public byte @Nullable [] get(byte[] key) {
            requireSound(key);
            byte[] value = visible.get(key);
            return value == null ? null : value.clone();
        }

        @Override
        public List<Entry> scan(byte[] from, byte[] until, int limit) {
            var entries = new ArrayList<Entry>();
            for (var stored : range(visible, from, until).entrySet()) {
                if (entries.size() == limit) {
                    break;
                }
                entries.add(read(stored));
            }
            return entries;
        }

        @Override
        public @Nullable Entry last(byte[] from, byte[] until) {
            var stored = range(visible, from, until).lastEntry();
            return stored == null ? null : read(stored);
        }

        @Override
        public void write(Writes writes, Runnable written) {
            issue(writes, world.conditions().syncMicros() / 8, SimDisk.this::makeVisible, written);
        }

        @Override
        public void sync(Writes writes, Runnable durable) {
            issue(writes, world.conditions().syncMicros(), SimDisk.this::makeDurable, durable);
        }

        @Override
        public ImmutableFiles files() {
            return files.openFor(incarnation);
        }

        @Override
        public VoteMark voteMark() {
            return node.voteMark().openFor(Objects.requireNonNull(incarnation));
        }

        private void issue(Writes writes, int usualMicros, LongConsumer finish, Runnable callback) {
            if (incarnation == null || incarnation.hasEnded()) {
                return;
            }
            waiting.add(writes);
            long number = ++issued;
            if (!full && world.random().nextBoolean()) {
                makeVisible(number);
            }
            incarnation.write(
                    writes,
                    () -> awaitDevice(incarnation, usualMicros, () -> {
                        finish.accept(number);
                        callback.run();
                    }));
        }

        private void awaitDevice(SimIncarnation writer, int usualMicros, Runnable done) {
            long nowMicros = world.scheduler().nowMicros();
            busyUntilMicros = Math.max(busyUntilMicros, nowMicros + node.delayOfWorkMicros(usualMicros));
            writer.runAfter(busyUntilMicros - nowMicros, () -> {
                if (full) {
                    node.onWriteFailed();
                } else {
                    done.run();
                }
            });
        }

        private Entry read(Map.Entry<byte[], byte[]> stored) {
            requireSound(stored.getKey());
            return new Entry(
                    Bytes.wrap(stored.getKey().clone()),
                    Bytes.wrap(stored.getValue().clone()));
        }

        private void requireSound(byte[] key) {
            if (incarnation != null && rotten.contains(key)) {
                shownRot = true;
                throw new DiskDamagedException("a checksum does not match");
            }
        }
    }
}
