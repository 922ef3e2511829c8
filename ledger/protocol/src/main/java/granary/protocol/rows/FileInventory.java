package granary.protocol.rows;

import granary.protocol.port.Disk;
import granary.protocol.port.ImmutableFiles;
import granary.protocol.port.ImmutableFiles.Name;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Checks a stopped orderer's or executor's files, for an operator to inspect. */
public final class FileInventory {
    /** The names that an inspection reads at a time. */
    private static final int NAMES_PER_SCAN = 1000;

    /** The bytes of a file that an inspection reads at a time. */
    private static final int READ_BYTES = 1 << 20;

    private FileInventory() {}

    /** Reads every listed file, and describes those that are missing or damaged. */
    public static List<String> flawedFiles(Disk disk) {
        return Stream.iterate(
                        FileCatalogue.FILED.after(disk, null, NAMES_PER_SCAN),
                        names -> !names.isEmpty(),
                        names -> FileCatalogue.FILED.after(disk, names.getLast(), NAMES_PER_SCAN))
                .flatMap(List::stream)
                .flatMap(name -> flawOf(disk.files(), name).stream())
                .toList();
    }

    private static Optional<String> flawOf(ImmutableFiles files, Name name) {
        try (ImmutableFiles.Reader file = files.open(name)) {
            if (file == null) {
                return Optional.of(name + " is missing");
            }
            boolean sound = LongStream.iterate(
                            0, offset -> offset == 0 || offset < file.length(), offset -> offset + READ_BYTES)
                    .allMatch(offset -> file.read(offset, Math.clamp(file.length() - offset, 1, READ_BYTES)) != null);
            return sound ? Optional.empty() : Optional.of(name + " is damaged");
        }
    }
}
