package granary.protocol.rows;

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
import granary.protocol.volume.StartCheck;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the listed files that are missing or damaged. Their numbers have holes, so it goes by the {@link FileCatalogue}. It
 * begins with a {@link StartCheck} of them all, and then goes on looking for them, and reading every byte against its checksum.
 */
final class CatalogueScrubber {
    /** The pause between two slices of scrubbing files. */
    private static final long SLICE_MILLIS = 1000;

    /** The least that is read of files in a slice. */
    private static final int SLICE_BYTES = 1 << 20;

    /** The pace rises with the number of files, so that a pass takes at most so many slices, or 20 days. */
    private static final long PASS_SLICES = 20 * 86_400;

    /** The least that a file counts towards a slice. */
    private static final int LEAST_FILE_BYTES = 16 << 10;

    /** The files that are looked for in a slice. */
    private static final int NAMES_PER_SLICE = 1000;

    private static final byte[] PLACE_KEY = {0, 0x22};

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

    private record Findings(List<Name> lost, boolean endedPass) {}

    private final Host host;
    private final Disk disk;
    private final DamagedFiles damaged;
    private final List<RowLayout> layouts;
    private final StartCheck startCheck = new StartCheck();

    // A slice's task has these fields to itself.
    private Place place = Place.START;
    private @Nullable Name lastListed;
    private long listed;
    private long fileCount = -1;

    CatalogueScrubber(Host host, Disk disk, DamagedFiles damaged, List<RowLayout> layouts) {
        this.host = host;
        this.disk = disk;
        this.damaged = damaged;
        this.layouts = layouts;
    }

    void start() {
        byte[] stored = disk.get(PLACE_KEY);
        place = stored == null ? Place.START : UnreadableDataException.decodeStored(stored, Place::read);
        scrub();
    }

    private void scrub() {
        Place before = place;
        long beganMillis = host.clock().steadyMillis();
        host.workers().runInBackground(this::scrubSlice, findings -> {
            damaged.add(findings.lost);
            startCheck.reportTo(host.monitor());
            if (fileCount >= 0) {
                damaged.onAllListed();
            }
            if (findings.endedPass) {
                host.monitor().count("file_scrub_passes", 1);
            }
            if (findings.endedPass || !place.equals(before)) {
                disk.write(new Writes().put(PLACE_KEY, place.encode()), () -> {});
            }
            if (fileCount < 0) {
                StartCheck.afterSlice(host, beganMillis, this::scrub);
            } else {
                host.clock().after(SLICE_MILLIS, this::scrub);
            }
        });
    }

    private Findings scrubSlice() {
        var lost = new ArrayList<Name>();
        if (fileCount < 0) {
            checkMore(lost);
        } else {
            listMore(lost);
        }
        return new Findings(lost, fileCount > 0 && !readMore(lost));
    }

    private void checkMore(List<Name> lost) {
        List<Name> names = FileCatalogue.FILED.after(disk, lastListed, NAMES_PER_SLICE);
        for (Name name : names) {
            startCheck
                    .flawOf(disk.files(), name, StartCheck.Depth.WHOLE, file -> isOwn(name, file))
                    .ifPresent(_ -> lost.add(name));
            lastListed = name;
            listed++;
            if (startCheck.endsSlice()) {
                return;
            }
        }
        if (names.size() < NAMES_PER_SLICE) {
            endListing();
        }
    }

    private void endListing() {
        lastListed = null;
        fileCount = listed;
        listed = 0;
    }

    private void listMore(List<Name> lost) {
        List<Name> names = FileCatalogue.FILED.after(disk, lastListed, NAMES_PER_SLICE);
        names.stream()
                .collect(Collectors.groupingBy(Name::kind, TreeMap::new, Collectors.toList()))
                .forEach((kind, ofKind) -> {
                    var present = new TreeSet<>(disk.files()
                            .numbers(
                                    kind,
                                    ofKind.getFirst().number(),
                                    ofKind.getLast().number() + 1));
                    ofKind.stream()
                            .filter(name -> !present.contains(name.number()))
                            .forEach(lost::add);
                });
        listed += names.size();
        if (names.size() < NAMES_PER_SLICE) {
            endListing();
        } else {
            lastListed = names.getLast();
        }
    }

    /** Returns false at the end of a pass. No file takes more than its equal share of a pass. */
    private boolean readMore(List<Name> lost) {
        for (long spent = 0; spent < SLICE_BYTES; ) {
            List<Name> next = FileCatalogue.FILED.after(disk, place.after, 1);
            if (next.isEmpty()) {
                place = Place.START;
                return false;
            }
            try (ImmutableFiles.Reader file = disk.files().open(next.getFirst())) {
                long length = file == null ? 0 : file.length();
                long offset = place.offset < length ? place.offset : 0;
                int bytes = Math.clamp(length - offset, 1, SLICE_BYTES);
                boolean sound = file != null
                        && file.read(offset, bytes) != null
                        && (offset > 0 || isOwn(next.getFirst(), file));
                if (!sound) {
                    lost.addAll(next);
                }
                place = sound && offset + bytes < length
                        ? new Place(place.after, offset + bytes)
                        : new Place(next.getFirst(), 0);
                long speedUp = 1 + Math.max(length, LEAST_FILE_BYTES) * fileCount / PASS_SLICES / SLICE_BYTES;
                spent += Math.ceilDiv(Math.max(bytes, LEAST_FILE_BYTES), speedUp);
            }
        }
        return true;
    }

    /** A file from another node or network has sound checksums, and is of no use here. */
    private boolean isOwn(Name name, ImmutableFiles.Reader file) {
        return layouts.stream()
                .filter(layout -> layout.kind().equals(name.kind()))
                .allMatch(layout -> RowFile.hasLabel(file, layout.label()));
    }
}
