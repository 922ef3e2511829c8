package granary.member.node;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.ZipFile;

/** The class path for a process that this one starts. In a checkout, a node must not inherit the testbed's code. */
public record ClassPath(List<Path> entries) {
    private static final List<String> TESTBED = List.of("granary/testbed/");

    /** These packages read banks' files and speak to their databases. A node has no use for them. */
    private static final List<String> BACK_OFFICE = List.of(
            "granary/backoffice/",
            "com/prowidesoftware/",
            "jakarta/xml/bind/",
            "org/glassfish/jaxb/",
            "org/postgresql/");

    public static ClassPath whole() {
        return new ClassPath(inherited().toList());
    }

    /** Returns this process's class path without the testbed. */
    public static ClassPath product() {
        return new ClassPath(inherited().filter(entry -> !holds(entry, TESTBED)).toList());
    }

    public static ClassPath ofNode() {
        return new ClassPath(product().entries().stream()
                .filter(entry -> !holds(entry, BACK_OFFICE))
                .toList());
    }

    /** The testbed comes last, because a cache of a node's classes serves only a class path that begins with them. */
    public static ClassPath withTestbed() {
        return new ClassPath(Stream.concat(
                        ofNode().entries().stream(), inherited().filter(entry -> holds(entry, TESTBED)))
                .toList());
    }

    /** Returns the class path in the form that {@code java} takes. */
    @Override
    public String toString() {
        return entries.stream().map(Path::toString).collect(Collectors.joining(File.pathSeparator));
    }

    private static Stream<Path> inherited() {
        return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
                .filter(entry -> !entry.isEmpty())
                .map(entry -> Path.of(entry).toAbsolutePath());
    }

    private static boolean holds(Path entry, List<String> packages) {
        if (!Files.isRegularFile(entry)) {
            return packages.stream().map(entry::resolve).anyMatch(Files::exists);
        }
        try (var jar = new ZipFile(entry.toFile())) {
            return packages.stream().anyMatch(name -> jar.getEntry(name) != null);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
