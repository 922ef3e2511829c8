package granary.client.journal;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * What a journal serves as, wherever its files lie. While one journal is away another may stand in for it, and nothing
 * in the first would show that. So the {@link MachineMemory} notes which journal was last opened in each place.
 *
 * @param dir the member's folder
 * @param purpose tells that folder's journals apart
 */
public record JournalPlace(Path dir, String purpose) {
    /** Returns the folder's names. A symbolic link may be switched to another disk, and one folder may be reached by several. */
    public static Set<Path> pathsTo(Path folder) throws IOException {
        return pathsTo(folder, working(), entered());
    }

    /** The process knows its {@code working} folder only by its real path. The shell knows how it was {@code entered}. */
    public static Set<Path> pathsTo(Path folder, Path working, Path entered) throws IOException {
        Path given = working.resolve(folder).normalize();
        Path real = working.resolve(folder).toRealPath();
        var paths = new LinkedHashSet<>(List.of(real, given));
        Path whole = wholePath(folder, working, entered);
        // After a link, ".." leads to the parent of its target, so the shorter path may name another folder.
        if (leadsTo(whole.normalize(), real)) {
            paths.add(whole.normalize());
        }
        // Only the whole path is the same for every target of the link.
        if (!entered.equals(working) && isCurrent(entered, working)) {
            paths.add(whole);
        }
        return paths;
    }

    /** Returns the way to the folder through the shell's working one, with each ".." kept. */
    private static Path wholePath(Path folder, Path working, Path entered) throws IOException {
        Path given = working.resolve(folder).normalize();
        return isCurrent(entered, working) ? entered.resolve(working.relativize(given)) : given;
    }

    private static boolean isCurrent(Path entered, Path working) throws IOException {
        return entered.isAbsolute() && leadsTo(entered, working);
    }

    private static Path working() {
        return Path.of("").toAbsolutePath();
    }

    private static Path entered() {
        return Path.of(System.getenv().getOrDefault("PWD", "/"));
    }

    private static boolean leadsTo(Path path, Path folder) throws IOException {
        return Files.exists(path) && Files.isSameFile(path, folder);
    }

    /**
     * Ends the count of any other journal that has served here, so that it recovers if it comes back. Returns whether
     * the next one will find this one in the same way.
     */
    boolean takeFor(long journal, Hash network, MachineMemory machine, Path ownedFile) throws IOException {
        return takeFor(journal, network, machine, ownedFile, working(), entered());
    }

    boolean takeFor(long journal, Hash network, MachineMemory machine, Path ownedFile, Path working, Path entered)
            throws IOException {
        var paths = new LinkedHashSet<>(pathsTo(dir, working, entered));
        Path whole = wholePath(dir, working, entered);
        if (!paths.contains(whole)) {
            // Noting this for every working folder would have no bound. A note shows that this one has been a link.
            if (!servedAt(whole, network, machine, ownedFile).isEmpty()) {
                paths.add(whole);
            }
        } else if (!paths.contains(whole.normalize())
                && !servedAt(whole, network, machine, ownedFile).contains(journal)
                && servedAt(whole.normalize(), network, machine, ownedFile).stream()
                        .anyMatch(other -> other != journal)) {
            // The link may have replaced a real folder. The other journal may also still be in use, so it keeps its
            // place.
            JournalCount.end(machine, journal, ownedFile);
        }
        // What root makes in another user's folder stands in for that user's journal.
        boolean byRoot = Files.getAttribute(ownedFile, "unix:uid").equals(0);
        boolean noted = true;
        for (Path path : paths) {
            String prefix = prefixOf(path, network);
            if (byRoot && !Files.getAttribute(dir, "unix:uid").equals(0)) {
                var _ = endOthers(prefix, journal, machine, dir, ownedFile);
            }
            // Every user can read the prefix, so the name's end is random.
            Encodable note = out -> out.i64(journal);
            noted &= endOthers(prefix, journal, machine, ownedFile, ownedFile)
                    || machine.note(prefix + "%016x".formatted(new SecureRandom().nextLong()), ownedFile, note);
        }
        return noted;
    }

    private String prefixOf(Path path, Hash network) {
        return "place-%016x-"
                .formatted(HashDomain.LEAF
                        .hash(out -> out.put(network).text(path.toString()).text(purpose))
                        .word0());
    }

    /** Returns the journals that are noted under the path. */
    private List<Long> servedAt(Path path, Hash network, MachineMemory machine, Path ownedFile) throws IOException {
        return machine.namesWith(prefixOf(path, network), ownedFile).stream()
                .map(name -> machine.recall(name, ownedFile, LayoutReader::i64).orElse(0L))
                .toList();
    }

    /**
     * Returns whether this journal's own note is among those of the owner of {@code theirs}. If another's is, this one
     * has been stood in for too, unless it is new.
     */
    private static boolean endOthers(String prefix, long journal, MachineMemory machine, Path theirs, Path ownedFile)
            throws IOException {
        boolean noted = false;
        for (String name : machine.namesWith(prefix, theirs)) {
            long last = machine.recall(name, theirs, LayoutReader::i64).orElse(0L);
            if (last == journal) {
                noted = true;
            } else {
                JournalCount.end(machine, last, theirs);
                JournalCount.end(machine, journal, ownedFile);
                machine.forgetAll(name, theirs);
            }
        }
        return noted;
    }
}
