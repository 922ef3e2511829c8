package granary.client.journal;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.HashDomain;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * What the running machine knows, and no snapshot of a disk takes back: which boot this is, and how far each journal has
 * come during it. A machine that has no id of its boot, or no such folder, notices only copies of files.
 *
 * @param boot tells this boot from any other
 * @param folder is kept in memory, and may be open to all users
 */
public record MachineMemory(long boot, Path folder) {
    public static final MachineMemory LOCAL = new MachineMemory(localBoot(), Path.of("/dev/shm"));

    /** Returns the last generation that was noted for the journal, or 0. */
    long generationOf(String journal, Path ownedFile) {
        try {
            byte[] noted = isOwn(place(journal), ownedFile) ? Files.readAllBytes(place(journal)) : new byte[0];
            return noted.length == Long.BYTES ? LayoutReader.decode(noted, LayoutReader::i64) : 0;
        } catch (IOException _) {
            return 0;
        }
    }

    /** Unlike a channel, this stream is not closed by an interrupt. */
    void note(String journal, Path ownedFile, long generation) {
        Path file = place(journal);
        try {
            if (Files.notExists(file, NOFOLLOW_LINKS) || isOwn(file, ownedFile)) {
                try (OutputStream out = Files.newOutputStream(file, CREATE, WRITE, NOFOLLOW_LINKS)) {
                    out.write(new LayoutWriter().i64(generation).toArray());
                }
            }
        } catch (IOException _) {
            // The marks and the boot still tell most copies, so a machine without the folder may go on paying.
        }
    }

    /** Another user's file could say anything. */
    private static boolean isOwn(Path file, Path ownedFile) throws IOException {
        return Files.getAttribute(file, "unix:uid", NOFOLLOW_LINKS).equals(Files.getAttribute(ownedFile, "unix:uid"));
    }

    private Path place(String journal) {
        return folder.resolve("granary-journal-" + journal);
    }

    private static long localBoot() {
        try {
            return HashDomain.LEAF
                    .hash(Files.readAllBytes(Path.of("/proc/sys/kernel/random/boot_id")))
                    .word0();
        } catch (IOException _) {
            return 0;
        }
    }
}
