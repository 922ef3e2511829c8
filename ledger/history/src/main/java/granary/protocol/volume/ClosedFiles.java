package granary.protocol.volume;

import granary.protocol.port.Disk;
import granary.protocol.port.ImmutableFiles;
import granary.protocol.port.ImmutableFiles.Name;
import granary.protocol.volume.BackgroundPace.Tally;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The closed files that a node must have, of all kinds. Tasks use it. */
public interface ClosedFiles {
    /** The names that are listed at a time. */
    int PAGE = 1000;

    /** The bytes of a file that are read at a time. */
    int READ_BYTES = 1 << 18;

    /** Returns the first names after that one, or the very first. They come in their natural order. */
    List<Name> after(@Nullable Name last, int limit);

    /** Returns false only for a file that does not belong here although its checksums hold, such as another node's. */
    boolean isOwn(Name name, ImmutableFiles.Reader file);

    default long count() {
        return all().count();
    }

    default Stream<Name> all() {
        return Stream.iterate(after(null, PAGE), names -> !names.isEmpty(), names -> after(names.getLast(), PAGE))
                .flatMap(List::stream);
    }

    /** Reads up to so many bytes at the file's end. Even one byte shows a file that is cut, misplaced or another node's. */
    default Optional<FileFlaw> flawOf(ImmutableFiles files, Name name, long mostBytes, Tally tally) {
        try (ImmutableFiles.Reader file = files.open(name)) {
            if (file == null) {
                return Optional.of(FileFlaw.MISSING);
            }
            long offset = Math.max(0, file.length() - mostBytes);
            tally.addBytes(file.length() - offset);
            do {
                if (file.read(offset, Math.clamp(file.length() - offset, 1, READ_BYTES)) == null) {
                    return Optional.of(FileFlaw.DAMAGED);
                }
                offset += READ_BYTES;
            } while (offset < file.length());
            return isOwn(name, file) ? Optional.empty() : Optional.of(FileFlaw.WRONG);
        }
    }

    /** Reads every file that a stopped node has not deleted, and describes those that are flawed. */
    default Stream<String> describeFlaws(Disk disk, Function<Name, String> naming) {
        return new FileFloors(disk)
                .keptOf(this)
                .all()
                .flatMap(name -> flawOf(disk.files(), name, Long.MAX_VALUE, new Tally())
                        .map(flaw -> naming.apply(name) + " is " + flaw.inWords())
                        .stream());
    }
}
