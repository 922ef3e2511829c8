package granary.member.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** B3247. The replacement has the old jar's name, length and time. */
class ReplacedJarTest {
    @TempDir
    Path lib;

    @Test
    void theCacheOfTheOldJarsIsNotUsed() throws IOException {
        var jars = new ClassPath(List.of(jar("first.jar", "code"), jar("rules.jar", "old")));
        Files.writeString(NodeCache.of(jars).file(), "the old classes");
        assertThat(NodeCache.of(jars).flags()).isNotEmpty();

        jar("rules.jar", "new");

        assertThat(NodeCache.of(jars).flags()).isEmpty();
    }

    @Test
    void theUnsignedCopyOfTheOldJarIsNotUsed() throws IOException {
        var jars = new ClassPath(List.of(jar("signed.jar", "old")));
        UnsignedJars.make(jars);
        assertThat(UnsignedJars.in(jars)).isNotEqualTo(jars);

        jar("signed.jar", "new");

        assertThat(UnsignedJars.in(jars)).isEqualTo(jars);
    }

    private Path jar(String name, String contents) throws IOException {
        Path file = lib.resolve(name);
        try (var out = new JarOutputStream(Files.newOutputStream(file), new Manifest())) {
            out.putNextEntry(new JarEntry("META-INF/MAKER.SF"));
            out.write(contents.getBytes(StandardCharsets.UTF_8));
        }
        return Files.setLastModifiedTime(file, FileTime.fromMillis(0));
    }
}
