package granary.testbed.sim;

import granary.protocol.codec.Bytes;
import granary.protocol.port.ImmutableFiles;
import granary.protocol.port.ImmutableFiles.Name;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A node's files of closed history, which outlive its machines and a damaged {@link SimDisk}. A crash deletes the drafts,
 * and one that comes while a draft is being published may or may not lose the rename.
 */
public final class SimFiles {
    /** Damage costs this much of a file. It is far less than on a real disk, so that small files have sound parts too. */
    private static final int CHUNK_BYTES = 256;

    /** The steps of moving data into a file, in their order. */
    public enum Step {
        CREATE,
        APPEND,
        SYNC,
        /** The rename is lost. */
        BEFORE_RENAME,
        /** The file has its name, and the machine has not heard so. */
        AFTER_RENAME
    }

    /** A file's bytes, and the numbers of its damaged chunks. */
    public record Contents(Bytes bytes, Set<Integer> rotten) {
        public byte @Nullable [] read(long offset, int length) {
            if (offset < 0 || length < 0 || offset > bytes.length() - length) {
                return null;
            }
            boolean sound = length == 0
                    || rotten.stream()
                            .noneMatch(chunk ->
                                    chunk >= offset / CHUNK_BYTES && chunk <= (offset + length - 1) / CHUNK_BYTES);
            return sound ? Arrays.copyOfRange(bytes.array(), (int) offset, (int) offset + length) : null;
        }

        private Contents withRotAt(long offset) {
            var more = new TreeSet<>(rotten);
            more.add(Math.floorMod(offset, bytes.length()) / CHUNK_BYTES);
            return new Contents(bytes, more);
        }
    }

    /** Ends a task whose process has died under it. */
    static final class ProcessDied extends RuntimeException {
        private static final long serialVersionUID = 1L;
    }

    private final SimNode node;
    private final NavigableMap<Name, Contents> files = new TreeMap<>();
    private final Map<Step, Runnable> traps = new EnumMap<>(Step.class);
    private final Set<Name> unavailable = new TreeSet<>();
    private long roomBytes = Long.MAX_VALUE;
    private boolean tearsNextDraft;

    SimFiles(SimNode node) {
        this.node = node;
    }

    /** All that a loss of power would leave. */
    public NavigableMap<Name, Contents> durable() {
        return Collections.unmodifiableNavigableMap(files);
    }

    /** Damages the file at this offset, taken modulo its length, until the file is replaced. */
    public void rot(Name name, long offset) {
        files.computeIfPresent(name, (_, contents) -> contents.withRotAt(offset));
    }

    /** Makes all that has rotted readable again, as when a cable is mended. */
    public void mend() {
        files.replaceAll((_, contents) -> new Contents(contents.bytes(), Set.of()));
    }

    /** Files that the node has set aside do not count. */
    public boolean hasRot() {
        return files.entrySet().stream()
                .anyMatch(file -> !file.getValue().rotten().isEmpty()
                        && file.getKey().equals(file.getKey().original()));
    }

    /** Deletes the file behind the machine's back. */
    public void remove(Name name) {
        files.remove(name);
    }

    /** While a file is not available, it cannot be opened. */
    public void setAvailable(Name name, boolean isAvailable) {
        if (isAvailable) {
            unavailable.remove(name);
        } else {
            unavailable.add(name);
        }
    }

    /** Puts other contents there, with checksums that hold. */
    public void tamper(Name name, byte[] bytes) {
        files.put(name, new Contents(Bytes.wrap(bytes), Set.of()));
    }

    /** The device will say that it has synced the next draft, having written only a part. Reading it back shows that. */
    public void tearNextDraft() {
        tearsNextDraft = true;
    }

    /** Sets what {@link ImmutableFiles#hasRoomFor} allows. Writes fail only on a {@linkplain SimDisk#fill full disk}. */
    public void setRoom(long bytes) {
        roomBytes = bytes;
    }

    /** Cuts the node's power the next time that it takes this step, and leaves it down. */
    public void crashAt(Step step) {
        at(step, node::cutPower);
    }

    /** Runs the fault once, in the middle of the task that next takes this step. */
    public void at(Step step, Runnable fault) {
        traps.put(step, fault);
    }

    /** Forgets the faults that have been asked for and have not happened. */
    public void disarm() {
        traps.clear();
        tearsNextDraft = false;
    }

    void replace(Map<Name, Contents> contents) {
        files.clear();
        files.putAll(contents);
    }

    /** With no incarnation, the files can only be read. */
    ImmutableFiles openFor(@Nullable SimIncarnation incarnation) {
        return new Port(incarnation);
    }

    private record OpenFile(Contents contents) implements ImmutableFiles.Reader {
        @Override
        public long length() {
            return contents.bytes().length();
        }

        @Override
        public byte @Nullable [] read(long offset, int length) {
            return contents.read(offset, length);
        }

        @Override
        public void close() {}
    }

    private final class Port implements ImmutableFiles {
        private final @Nullable SimIncarnation incarnation;

        Port(@Nullable SimIncarnation incarnation) {
            this.incarnation = incarnation;
        }

        @Override
        public @Nullable Reader open(Name name) {
            Contents contents = files.get(name);
            return contents == null ? null : unavailable.contains(name) ? Reader.UNAVAILABLE : new OpenFile(contents);
        }

        @Override
        public Draft create(Name name) {
            take(Step.CREATE);
            return new PendingFile(name);
        }

        @Override
        public void setAside(Name name, int copy) {
            requireAlive();
            Contents contents = files.get(name);
            if (contents != null) {
                files.put(name.aside(copy), contents);
                delete(name);
            }
        }

        @Override
        public void delete(Name name) {
            requireAlive();
            files.remove(name);
            node.world.observers().forEach(observer -> observer.fileChanged(node, name));
        }

        @Override
        public List<Long> numbers(String kind, long from, long until) {
            return from >= until
                    ? List.of()
                    : files.subMap(new Name(kind, from), new Name(kind, until)).keySet().stream()
                            .map(Name::number)
                            .toList();
        }

        @Override
        public OptionalLong last(String kind) {
            Name last = files.floorKey(new Name(kind, Long.MAX_VALUE));
            return last != null && last.kind().equals(kind) ? OptionalLong.of(last.number()) : OptionalLong.empty();
        }

        @Override
        public boolean hasRoomFor(long bytes) {
            return bytes <= roomBytes;
        }

        private void take(Step step) {
            requireAlive();
            Runnable fault = traps.remove(step);
            if (fault != null) {
                fault.run();
            } else if (node.disk().isFull()) {
                node.onWriteFailed();
            }
            requireAlive();
        }

        private void requireAlive() {
            if (Objects.requireNonNull(incarnation, "these files are only to be read")
                    .hasEnded()) {
                throw new ProcessDied();
            }
        }

        private final class PendingFile implements Draft {
            private final Name name;
            private final ByteArrayOutputStream appended = new ByteArrayOutputStream();
            private @Nullable Contents synced;

            PendingFile(Name name) {
                this.name = name;
            }

            @Override
            public void append(byte[] bytes) {
                take(Step.APPEND);
                appended.writeBytes(bytes);
            }

            @Override
            public Reader sync() {
                take(Step.SYNC);
                if (appended.size() == 0 || synced != null) {
                    throw new IllegalStateException(name + " is empty, or has been synced already");
                }
                var whole = new Contents(Bytes.wrap(appended.toByteArray()), Set.of());
                synced = tearsNextDraft ? whole.withRotAt(node.world.random().nextInt(appended.size())) : whole;
                tearsNextDraft = false;
                return new OpenFile(synced);
            }

            @Override
            public void publish() {
                take(Step.BEFORE_RENAME);
                files.put(name, Objects.requireNonNull(synced, "the draft has not been synced"));
                node.world.observers().forEach(observer -> observer.fileChanged(node, name));
                take(Step.AFTER_RENAME);
            }

            @Override
            public void discard() {
                synced = null;
            }
        }
    }
}
