package granary.protocol.volume;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.port.ImmutableFiles;
import granary.protocol.port.ImmutableFiles.Name;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.Writes;
import granary.protocol.volume.BackgroundPace.Tally;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the listed files that are missing or damaged. After a start it reads the end of each, so that a repair need not wait, and then
 * every byte. From then on it goes on looking for them and reading them slowly, but so that a pass never takes a month.
 */
public final class FileScrubber {
    /** Where the slow pass has come to, so that a node that restarts often still reaches every file. */
    public static final Bytes PLACE_KEY = Bytes.wrap(new byte[] {0, 0x22});

    /** After a start, a task opens no further file once it has read this much. */
    private static final long START_SLICE_BYTES = 64 << 20;

    /** What opening a file counts towards such a slice. */
    private static final int OPEN_BYTES = 64 << 10;

    /** Files are read in one sweep then, so this many of their bytes count as one towards the pace. */
    private static final int SWEPT_BYTES_PER_COST = 8;

    /** The pause between two slow slices. */
    private static final long SLICE_MILLIS = 1000;

    /** The least that is read in a slow slice. */
    private static final int SLICE_BYTES = 1 << 20;

    /** A slow pass takes at most so many slices, or 20 days, which leaves a third of a month for the reading and for outages. */
    private static final long PASS_SLICES = 20 * 86_400;

    /** The least that a file counts towards a slow slice. */
    private static final int LEAST_FILE_BYTES = 16 << 10;

    /** The slices between two slow passes. Those only look for missing files. */
    private static final int REST_SLICES = 10;

    private enum Stage {
        ENDS,
        WHOLE_FILES,
        SLOW
    }

    /** The last file that has been read, and how much of the next. */
    private record Place(@Nullable Name after, long offset) implements Encodable {
        static final Place START = new Place(null, 0);

        static Place read(LayoutReader in) {
            return new Place(in.flag() ? readName(in) : null, in.i64());
        }

        private static Name readName(LayoutReader in) {
            String kind = in.text();
            long number = in.i64();
            MalformedException.require(kind.matches("[a-z-]+") && number >= 0, "no file has that name");
            return new Name(kind, number);
        }

        @Override
        public void write(LayoutWriter out) {
            out.flag(after != null);
            if (after != null) {
                out.text(after.kind()).i64(after.number());
            }
            out.i64(offset);
        }
    }

    /** What one slice has found, and how far it has come. Only its task changes it. */
    private static final class Slice {
        final SortedMap<Name, FileFlaw> flaws = new TreeMap<>();
        long readBytes;
        boolean endsPass;
    }

    private final Host host;
    private final BackgroundPace pace;
    private final Disk disk;
    private final FileFloors floors;
    private final ClosedFiles listed;
    private final BiConsumer<Name, FileFlaw> flawed;
    private final Set<Name> replacedDuringSlice = new TreeSet<>();
    private Stage stage;

    // A slice's task has these fields to itself.
    private Place place = Place.START;
    private @Nullable Name lastListed;
    private long fileCount;
    private int restingSlices;

    /** @param flawed is told of a flaw again and again, until the file has been replaced */
    public FileScrubber(
            Host host, BackgroundPace pace, Disk disk, ClosedFiles listed, BiConsumer<Name, FileFlaw> flawed) {
        this(host, pace, disk, new FileFloors(disk), listed, flawed);
    }

    /** Shares the floors with the disk's readers. */
    public FileScrubber(
            Host host,
            BackgroundPace pace,
            Disk disk,
            FileFloors floors,
            ClosedFiles listed,
            BiConsumer<Name, FileFlaw> flawed) {
        this.host = host;
        this.pace = pace;
        this.disk = disk;
        this.floors = floors;
        this.listed = floors.keptOf(listed);
        this.flawed = flawed;
        // Files that are listed later have just been read back.
        stage = listed.after(null, 1).isEmpty() ? Stage.SLOW : Stage.ENDS;
    }

    public void start() {
        byte[] stored = disk.get(PLACE_KEY.array());
        place = stored == null ? Place.START : UnreadableDataException.decodeStored(stored, Place::read);
        floors.start(host);
        goOn();
    }

    /** The scrubber passes over the files below these. */
    public FileFloors floors() {
        return floors;
    }

    /** Whether every file that was missing at the start, or whose end is flawed, has been reported. */
    public boolean hasListedAll() {
        return stage != Stage.ENDS;
    }

    /** Whether every byte has been read since the start, and every flaw reported. */
    public boolean hasReadAll() {
        return stage == Stage.SLOW;
    }

    /** Says that the file has just been published, so that what was found of its predecessor is not reported. */
    public void onReplaced(Name name) {
        replacedDuringSlice.add(name);
    }

    private void goOn() {
        if (stage == Stage.SLOW) {
            scrubSlowly();
        } else {
            checkAfterStart();
        }
    }

    private void checkAfterStart() {
        long mostBytes = stage == Stage.ENDS ? 1 : Long.MAX_VALUE;
        pace.run(host, 0, tally -> checkMore(mostBytes, tally), slice -> {
            report(slice);
            host.monitor().count(StartStatus.BYTES_METRIC, slice.readBytes);
            if (slice.endsPass) {
                stage = stage == Stage.ENDS ? Stage.WHOLE_FILES : Stage.SLOW;
            }
            goOn();
        });
    }

    private void scrubSlowly() {
        Place before = place;
        pace.run(host, SLICE_MILLIS, this::scrubMore, slice -> {
            report(slice);
            if (slice.endsPass) {
                host.monitor().count("file_scrub_passes", 1);
            }
            if (!place.equals(before)) {
                disk.write(new Writes().put(PLACE_KEY.array(), place.encode()), () -> {});
            }
            scrubSlowly();
        });
    }

    private void report(Slice slice) {
        slice.flaws.keySet().removeIf(name -> replacedDuringSlice.contains(name) || floors.isDeleted(name));
        replacedDuringSlice.clear();
        slice.flaws.forEach(flawed);
    }

    /** Runs as a task. */
    private Slice checkMore(long mostBytes, Tally tally) {
        var slice = new Slice();
        List<Name> names = listed.after(lastListed, ClosedFiles.PAGE);
        var read = new Tally();
        int opened = 0;
        while (opened < names.size() && read.bytes() + (long) opened * OPEN_BYTES < START_SLICE_BYTES) {
            Name name = names.get(opened++);
            listed.flawOf(disk.files(), name, mostBytes, read).ifPresent(flaw -> slice.flaws.put(name, flaw));
        }
        slice.readBytes = read.bytes();
        tally.addBytes((read.bytes() + (long) opened * OPEN_BYTES) / SWEPT_BYTES_PER_COST);
        slice.endsPass = opened == names.size() && opened < ClosedFiles.PAGE;
        lastListed = slice.endsPass ? null : names.get(opened - 1);
        return slice;
    }

    /** Runs as a task. */
    private Slice scrubMore(Tally tally) {
        var slice = new Slice();
        if (lastListed == null) {
            fileCount = listed.count();
        }
        if (fileCount > 0) {
            findMissing(slice.flaws, tally);
            slice.endsPass = restingSlices == 0 && !readMore(slice.flaws, tally);
            restingSlices = slice.endsPass ? REST_SLICES : Math.max(0, restingSlices - 1);
        }
        return slice;
    }

    private void findMissing(Map<Name, FileFlaw> flaws, Tally tally) {
        List<Name> names = listed.after(lastListed, ClosedFiles.PAGE);
        tally.addRows(names.size(), 0);
        lastListed = names.size() < ClosedFiles.PAGE ? null : names.getLast();
        names.stream()
                .collect(Collectors.groupingBy(Name::kind, TreeMap::new, Collectors.toList()))
                .forEach((kind, ofKind) -> {
                    long from = ofKind.getFirst().number();
                    var present = new TreeSet<>(
                            disk.files().numbers(kind, from, ofKind.getLast().number() + 1));
                    ofKind.stream()
                            .filter(name -> !present.contains(name.number()))
                            .forEach(name -> flaws.put(name, FileFlaw.MISSING));
                });
    }

    /** Returns false at the end of a pass. A file gets at most its equal share of a pass, so a large one among many is read faster. */
    private boolean readMore(Map<Name, FileFlaw> flaws, Tally tally) {
        for (long spent = 0; spent < SLICE_BYTES; ) {
            List<Name> next = listed.after(place.after, 1);
            if (next.isEmpty()) {
                place = Place.START;
                return false;
            }
            Name name = next.getFirst();
            try (ImmutableFiles.Reader file = disk.files().open(name)) {
                long length = file == null ? 0 : file.length();
                long offset = place.offset < length ? place.offset : 0;
                int bytes = Math.clamp(length - offset, 1, SLICE_BYTES);
                if (file == null || file.read(offset, bytes) == null) {
                    flaws.put(name, file == null ? FileFlaw.MISSING : FileFlaw.DAMAGED);
                } else if (offset == 0 && !listed.isOwn(name, file)) {
                    flaws.put(name, FileFlaw.WRONG);
                }
                boolean goesOn = !flaws.containsKey(name) && offset + bytes < length;
                place = goesOn ? new Place(place.after, offset + bytes) : new Place(name, 0);
                long speedUp = 1 + Math.max(length, LEAST_FILE_BYTES) * fileCount / PASS_SLICES / SLICE_BYTES;
                spent += Math.ceilDiv(Math.max(bytes, LEAST_FILE_BYTES), speedUp);
                tally.addBytes(Math.max(bytes, LEAST_FILE_BYTES));
            }
        }
        return true;
    }
}
