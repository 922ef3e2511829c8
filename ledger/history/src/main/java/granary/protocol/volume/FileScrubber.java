package granary.protocol.volume;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.port.ImmutableFiles;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.Writes;
import granary.protocol.volume.StartCheck.Depth;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;

/**
 * Finds the files of one kind that are missing or damaged. It begins with a {@link StartCheck} of them all, and then goes on listing them,
 * and reading every byte against its checksum. It reads faster as the files grow in number, so that a pass never takes a month.
 */
public final class FileScrubber {
    /** The pause between two slices. */
    private static final long SLICE_MILLIS = 1000;

    /** The least that is read in a slice. */
    private static final int SLICE_BYTES = 1 << 20;

    /** A pass takes at most so many slices, or 20 days, which leaves a third of a month for the reading and for outages. */
    private static final long PASS_SLICES = 20 * 86_400;

    /** The least that a file counts towards a slice. */
    private static final int LEAST_FILE_BYTES = 16 << 10;

    /** The pause between complete passes, in slices. Listing goes on meanwhile. */
    private static final int REST_SLICES = 10;

    /** The numbers that are listed at a time. */
    private static final int PAGE = 1000;

    private record Cursor(long number, long offset) implements Encodable {
        static final Cursor START = new Cursor(0, 0);

        static Cursor read(LayoutReader in) {
            return new Cursor(in.i64(), in.i64());
        }

        @Override
        public void write(LayoutWriter out) {
            out.i64(number).i64(offset);
        }
    }

    private record Findings(Cursor next, SortedMap<Long, FileFlaw> flaws) {}

    /** The part of a node that keeps the files. */
    public interface Owner {
        /** The files from number 0 to below this must exist. */
        long count();

        /** Runs as a task, once a pass. Returns false only for contents that are wrong although their checksums hold. */
        boolean isRight(long number, ImmutableFiles.Reader file);

        /** Is told again and again, until the file has been replaced. */
        void onFlaw(long number, FileFlaw flaw);
    }

    private record ChecksumsOnly(LongSupplier expected, LongConsumer lost) implements Owner {
        @Override
        public long count() {
            return expected.getAsLong();
        }

        @Override
        public boolean isRight(long number, ImmutableFiles.Reader file) {
            return true;
        }

        @Override
        public void onFlaw(long number, FileFlaw flaw) {
            lost.accept(number);
        }
    }

    private final Host host;
    private final Disk disk;
    private final ImmutableFiles files;
    private final byte[] cursorKey;
    private final String kind;
    private final Owner owner;
    private final StartCheck startCheck = new StartCheck();
    private final Set<Long> replacedDuringSlice = new TreeSet<>();
    private Cursor cursor = Cursor.START;
    private long nextToList;
    private boolean listedAll;
    private boolean readAll;
    private int restingSlices;

    /**
     * Creates a scrubber that does nothing until it is started.
     *
     * @param cursorKey where on the disk the scrubber keeps its place, so that a node that restarts often still reaches every file
     * @param count says that the files from number 0 to below this must exist
     * @param lost is told of each that is missing or damaged, again and again until it has been replaced
     */
    public FileScrubber(Host host, Disk disk, byte[] cursorKey, String kind, LongSupplier count, LongConsumer lost) {
        this(host, disk, cursorKey, kind, new ChecksumsOnly(count, lost));
    }

    public FileScrubber(Host host, Disk disk, byte[] cursorKey, String kind, Owner owner) {
        this.host = host;
        this.disk = disk;
        this.cursorKey = cursorKey.clone();
        this.kind = kind;
        this.owner = owner;
        files = disk.files();
    }

    public void start() {
        byte[] stored = disk.get(cursorKey);
        cursor = stored == null ? Cursor.START : UnreadableDataException.decodeStored(stored, Cursor::read);
        checkFrom(0, Depth.END);
    }

    /** Whether every byte has been read since the start, and every flaw reported. */
    public boolean hasReadAll() {
        return readAll;
    }

    /** Whether every file that was missing at the start, or whose end is flawed, has been reported. */
    public boolean hasListedAll() {
        return listedAll;
    }

    /** Says that the file has just been published, so that what was found of its predecessor is not reported. */
    public void onReplaced(long number) {
        replacedDuringSlice.add(number);
    }

    private void checkFrom(long first, Depth depth) {
        long expected = owner.count();
        if (first >= expected && depth == Depth.END) {
            listedAll = true;
            checkFrom(0, Depth.WHOLE);
            return;
        }
        if (first >= expected) {
            readAll = true;
            host.clock().after(SLICE_MILLIS, this::scrubSlice);
            return;
        }
        replacedDuringSlice.clear();
        long beganMillis = host.clock().steadyMillis();
        host.workers().runInBackground(() -> checkSlice(first, expected, depth), findings -> {
            report(findings);
            startCheck.reportTo(host.monitor());
            StartCheck.afterSlice(
                    host, beganMillis, () -> checkFrom(findings.next().number(), depth));
        });
    }

    /** Runs as a task. */
    private Findings checkSlice(long first, long expected, Depth depth) {
        var found = new TreeMap<Long, FileFlaw>();
        long next = first;
        do {
            long number = next++;
            startCheck
                    .flawOf(files, new ImmutableFiles.Name(kind, number), depth, file -> owner.isRight(number, file))
                    .ifPresent(flaw -> found.put(number, flaw));
        } while (!startCheck.endsSlice() && next < expected);
        return new Findings(new Cursor(next, 0), found);
    }

    private void report(Findings findings) {
        findings.flaws().keySet().removeAll(replacedDuringSlice);
        findings.flaws().forEach(owner::onFlaw);
    }

    private void scrubSlice() {
        long expected = owner.count();
        replacedDuringSlice.clear();
        if (expected == 0) {
            host.clock().after(SLICE_MILLIS, this::scrubSlice);
            return;
        }
        long listFrom = nextToList < expected ? nextToList : 0;
        long listUntil = Math.min(expected, listFrom + PAGE);
        boolean reads = restingSlices == 0;
        restingSlices = Math.max(0, restingSlices - 1);
        Cursor from = cursor;
        host.workers()
                .runInBackground(
                        () -> {
                            var found = new TreeMap<Long, FileFlaw>();
                            absent(listFrom, listUntil).forEach(number -> found.put(number, FileFlaw.MISSING));
                            Cursor next = reads ? readSlice(from, expected, found) : from;
                            return new Findings(next, found);
                        },
                        findings -> {
                            report(findings);
                            nextToList = listFrom + PAGE;
                            if (reads) {
                                advanceTo(findings.next(), expected);
                            }
                            host.clock().after(SLICE_MILLIS, this::scrubSlice);
                        });
    }

    private void advanceTo(Cursor next, long expected) {
        cursor = next;
        if (next.number() >= expected) {
            host.monitor().count("file_scrub_passes", 1);
            cursor = Cursor.START;
            restingSlices = REST_SLICES;
        }
        disk.write(new Writes().put(cursorKey, cursor.encode()), () -> {});
    }

    /** Runs as a task. */
    private List<Long> absent(long from, long until) {
        var present = new TreeSet<>(files.numbers(kind, from, until));
        return LongStream.range(from, until)
                .filter(number -> !present.contains(number))
                .boxed()
                .toList();
    }

    /** Runs as a task. A file gets at most its equal share of a pass, so a large one among many is read several times as fast. */
    private Cursor readSlice(Cursor from, long expected, Map<Long, FileFlaw> found) {
        long number = from.number();
        long offset = from.offset();
        for (long spent = 0; spent < SLICE_BYTES && number < expected; ) {
            try (ImmutableFiles.Reader file = files.open(new ImmutableFiles.Name(kind, number))) {
                long length = file == null ? 0 : file.length();
                long start = offset < length ? offset : 0;
                int bytes = Math.clamp(length - start, 1, SLICE_BYTES);
                boolean sound = file != null && file.read(start, bytes) != null;
                spent += Math.max(bytes, LEAST_FILE_BYTES)
                        / (1 + Math.max(length, LEAST_FILE_BYTES) * expected / PASS_SLICES / SLICE_BYTES);
                offset = start + bytes;
                if (file == null) {
                    found.put(number, FileFlaw.MISSING);
                } else if (!sound) {
                    found.put(number, FileFlaw.DAMAGED);
                } else if (start == 0 && !owner.isRight(number, file)) {
                    found.put(number, FileFlaw.WRONG);
                }
                if (!sound || offset == length) {
                    number++;
                    offset = 0;
                }
            }
        }
        return new Cursor(number, offset);
    }
}
