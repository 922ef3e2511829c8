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
        return pathsTo(
                folder, Path.of("").toAbsolutePath(), Path.of(System.getenv().getOrDefault("PWD", "/")));
    }

    /** The process knows its {@code working} folder only by its real path. The shell knows how it was {@code entered}. */
    public static Set<Path> pathsTo(Path folder, Path working, Path entered) throws IOException {
        Path given = working.resolve(folder).normalize();
        Path real = working.resolve(folder).toRealPath();
        var paths = new LinkedHashSet<>(List.of(real, given));
        if (entered.isAbsolute() && leadsTo(entered, working)) {
            // After a link, ".." leads to the parent of its target, so the shorter path may name another folder.
            Path whole = entered.resolve(working.relativize(given));
            if (leadsTo(whole.normalize(), real)) {
                paths.add(whole.normalize());
            }
            // Only the whole path is the same for every target of the link.
            if (!entered.equals(working)) {
                paths.add(whole);
            }
        }
        return paths;
    }

    private static boolean leadsTo(Path path, Path folder) throws IOException {
        return Files.exists(path) && Files.isSameFile(path, folder);
    }

    /**
     * Ends the count of any other journal that has served here, so that it recovers if it comes back. Returns whether
     * the next one will find this one in the same way.
     */
    boolean takeFor(long journal, Hash network, MachineMemory machine, Path ownedFile) throws IOException {
        // What root makes in another user's folder stands in for that user's journal.
        boolean byRoot = Files.getAttribute(ownedFile, "unix:uid").equals(0);
        boolean noted = true;
        for (Path path : pathsTo(dir)) {
            String prefix = "place-%016x-"
                    .formatted(HashDomain.LEAF
                            .hash(out -> out.put(network).text(path.toString()).text(purpose))
                            .word0());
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
