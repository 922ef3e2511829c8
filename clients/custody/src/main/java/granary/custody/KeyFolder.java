package granary.custody;

import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signer;
import granary.runtime.SetupException;
import granary.runtime.disk.Folders;
import granary.runtime.disk.TimedFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A folder of named keys, each in a file {@code keys/NAME.key} that only its owner can read. It is thread-safe. */
public final class KeyFolder {
    private static final Pattern NAME = Pattern.compile("[a-z][a-z0-9-]{0,39}");
    private static final String SUFFIX = ".key";

    private final Path folder;
    private final SortedMap<String, StoredKey> read = new ConcurrentSkipListMap<>();

    /** @param dir the folder of a local network or of a member, or any other */
    public KeyFolder(Path dir) {
        folder = dir.resolve("keys");
    }

    public static boolean isName(String text) {
        return NAME.matcher(text).matches();
    }

    public Path fileOf(String name) {
        if (!isName(name)) {
            throw new SetupException(
                    "a key's name starts with a letter, and has up to 40 small letters, digits and dashes");
        }
        return folder.resolve(name + SUFFIX);
    }

    /** Makes the folder if need be, and returns the file that a new key of that name is to have. */
    public Path prepare(String name) {
        Path file = fileOf(name);
        try {
            Files.createDirectories(
                    folder, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
            Folders.sync(folder.toAbsolutePath().resolveSibling("."));
            return file;
        } catch (IOException e) {
            throw SetupException.unwritable(file, e);
        }
    }

    /** Returns the keys by name, including those that other processes have made meanwhile. */
    public synchronized SortedMap<String, StoredKey> all() {
        names().forEach(this::load);
        return new TreeMap<>(read);
    }

    /** A file that cannot be read is an error only if no other has the key. A key that has been read needs no disk. */
    public Optional<Signer> find(PublicKey key) {
        return among(read, key).or(() -> {
            List<SetupException> failures = TimedFiles.read("keys", this, this::loadAll);
            Optional<Signer> found = among(read, key);
            if (found.isEmpty() && !failures.isEmpty()) {
                throw failures.getFirst();
            }
            return found;
        });
    }

    private synchronized List<SetupException> loadAll() {
        var failures = new ArrayList<SetupException>();
        for (String name : names()) {
            try {
                load(name);
            } catch (SetupException e) {
                failures.add(e);
            }
        }
        return failures;
    }

    private void load(String name) {
        read.computeIfAbsent(name, _ -> KeyFiles.read(fileOf(name)));
    }

    private List<String> names() {
        if (!Files.isDirectory(folder)) {
            return List.of();
        }
        try (Stream<Path> files = Files.list(folder)) {
            return files.map(file -> file.getFileName().toString())
                    .filter(name -> name.endsWith(SUFFIX))
                    .map(name -> name.substring(0, name.length() - SUFFIX.length()))
                    .filter(KeyFolder::isName)
                    .toList();
        } catch (IOException e) {
            throw new SetupException("cannot read " + folder + ": " + e, e);
        }
    }

    private static Optional<Signer> among(SortedMap<String, StoredKey> signers, PublicKey key) {
        return signers.values().stream()
                .filter(signer -> signer.publicKey().equals(key))
                .map(Signer.class::cast)
                .findFirst();
    }
}
