package granary.protocol.rows;

import granary.protocol.crypto.Hash;
import granary.protocol.port.Disk;
import granary.protocol.volume.StartCheck;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Checks a stopped orderer's or executor's files, for an operator to inspect. */
public final class FileInventory {
    /** The names that an inspection reads at a time. */
    private static final int NAMES_PER_SCAN = 1000;

    private FileInventory() {}

    /** Reads every listed file, and describes those that are missing, damaged, or lack the label that is given for their kind. */
    public static List<String> flawedFiles(Disk disk, Map<String, Hash> labels) {
        return Stream.iterate(
                        FileCatalogue.FILED.after(disk, null, NAMES_PER_SCAN),
                        names -> !names.isEmpty(),
                        names -> FileCatalogue.FILED.after(disk, names.getLast(), NAMES_PER_SCAN))
                .flatMap(List::stream)
                .flatMap(name -> StartCheck.flawInWhole(
                        disk.files(),
                        name,
                        file -> !labels.containsKey(name.kind()) || RowFile.hasLabel(file, labels.get(name.kind())))
                        .map(flaw -> name + " is " + flaw.inWords())
                        .stream())
                .toList();
    }
}
