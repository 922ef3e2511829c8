package granary.localnet;

import granary.runtime.SetupException;
import granary.runtime.disk.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Moves a stopped node's data to another disk, and leaves a link in its place. */
final class DataMove {
    private DataMove() {}

    /** Does nothing if the data is there already. The original goes only once the copy is on disk. */
    static void move(Path data, Path target) throws IOException {
        if (Files.exists(target) && Files.isSameFile(data, target)) {
            return;
        }
        if (Files.isSymbolicLink(data) || Files.exists(target)) {
            throw new SetupException("cannot move " + data + " to " + target + ": it was moved before, or that exists");
        }
        Path parent = Files.createDirectories(Objects.requireNonNull(target.getParent()));
        try (Stream<Path> tree = Files.walk(data)) {
            List<Path> parts = tree.map(data::relativize).toList();
            for (Path part : parts) {
                Files.copy(data.resolve(part), target.resolve(part));
            }
            for (Path part : parts) {
                Folders.sync(target.resolve(part));
            }
        }
        Folders.sync(parent);
        Folders.delete(data);
        Folders.sync(Files.createSymbolicLink(data, target).resolveSibling(""));
    }
}
