package granary.protocol.rows;

import granary.protocol.crypto.Hash;
import granary.protocol.port.Disk;
import granary.protocol.port.ImmutableFiles;
import granary.protocol.port.ImmutableFiles.Name;
import granary.protocol.volume.ClosedFiles;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The files in an orderer's or an executor's {@link FileCatalogue}. Each must bear the label that is given for its kind, if any is, and be the one that was listed. */
public record FileInventory(Disk disk, Map<String, Hash> labels) implements ClosedFiles {
    /** Reads every file of a stopped node, and describes those that are flawed. */
    public static List<String> flawedFiles(Disk disk, Map<String, Hash> labels) {
        return new FileInventory(disk, labels)
                .describeFlaws(disk, Name::toString)
                .toList();
    }

    @Override
    public List<Name> after(@Nullable Name last, int limit) {
        return FileCatalogue.FILED.after(disk, last, limit);
    }

    @Override
    public boolean isOwn(Name name, ImmutableFiles.Reader file) {
        Hash label = labels.get(name.kind());
        return (label == null || RowFile.hasLabel(file, label))
                && RowFile.hasFingerprint(file, FileCatalogue.FILED.fingerprintOf(disk, name));
    }
}
