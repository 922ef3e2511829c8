package granary.member.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Names jars by their contents. Whatever is made from jars has this in its name, and so is not found once one of them has been replaced.
 * Their times would not do, since archives and images set those freely.
 */
final class JarChecksum {
    private JarChecksum() {}

    static String of(List<Path> jars) {
        var checksum = new CRC32C();
        for (Path jar : jars.stream().filter(Files::isRegularFile).toList()) {
            try (var file = FileChannel.open(jar)) {
                checksum.update(file.map(FileChannel.MapMode.READ_ONLY, 0, file.size()));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return HexFormat.of().toHexDigits((int) checksum.getValue());
    }
}
