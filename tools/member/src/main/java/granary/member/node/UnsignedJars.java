package granary.member.node;

import granary.runtime.disk.Folders;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;

/**
 * Gives nodes copies of the libraries that their makers have signed, without the signatures. The {@link NodeCache} can hold no class
 * of a signed jar, and the JVM compares such a signature with no trusted key. See journal/compile-once.md.
 */
public final class UnsignedJars {
    private static final Pattern SIGNATURE = Pattern.compile("META-INF/[^/]+\\.(SF|RSA|DSA|EC)");

    private UnsignedJars() {}

    /** Puts the copies in a folder beside the first jar. */
    public static void make(ClassPath original) throws IOException {
        for (Path entry : original.entries()) {
            if (Files.isRegularFile(entry)) {
                copyIfSigned(entry, copiesOf(entry, original));
            }
        }
    }

    /** A library that has been replaced since its copy was made is used as it is. */
    public static ClassPath in(ClassPath original) {
        return new ClassPath(original.entries().stream()
                .map(entry -> {
                    Path copies = copiesOf(entry, original);
                    Path copy = Files.isDirectory(copies) ? copyIn(copies, entry) : entry;
                    return Files.isRegularFile(copy) ? copy : entry;
                })
                .toList());
    }

    private static Path copiesOf(Path entry, ClassPath original) {
        return original.entries().getFirst().resolveSibling("unsigned").resolve(entry.getFileName());
    }

    private static Path copyIn(Path copies, Path jar) {
        return copies.resolve(JarChecksum.of(List.of(jar)) + ".jar");
    }

    private static void copyIfSigned(Path jar, Path copies) throws IOException {
        List<String> signatures;
        Manifest manifest;
        try (var signed = new JarFile(jar.toFile(), false)) {
            signatures = signed.stream()
                    .map(ZipEntry::getName)
                    .filter(SIGNATURE.asMatchPredicate())
                    .toList();
            manifest = signed.getManifest();
        }
        if (signatures.isEmpty() || manifest == null) {
            return;
        }
        // The sections hold a digest for each class, and are parsed at every start.
        manifest.getEntries().clear();
        Path draft = Files.createTempFile(Files.createDirectories(copies), "copying", null);
        Files.copy(jar, draft, StandardCopyOption.REPLACE_EXISTING);
        try (FileSystem contents = FileSystems.newFileSystem(draft)) {
            for (String name : signatures) {
                Files.delete(contents.getPath(name));
            }
            try (var out = Files.newOutputStream(contents.getPath(JarFile.MANIFEST_NAME))) {
                manifest.write(out);
            }
        }
        Folders.sync(draft);
        Files.move(draft, copyIn(copies, jar), StandardCopyOption.ATOMIC_MOVE);
    }
}
