package granary.runtime;

import granary.runtime.disk.Folders;
import java.io.IOException;
import java.io.InputStream;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Objects;

/**
 * Unpacks the native libraries once, for all the processes on a machine to share. Otherwise each library copies its
 * native code to a temporary file in every process, and leaves it behind if the process is killed meanwhile.
 * {@code scripts/launch} gives a command the same flags if it finds the library that is unpacked last.
 */
public final class NativeLibraries {
    private static final String ACCP = "/com/amazon/corretto/crypto/provider/libamazonCorrettoCryptoProvider.so";
    private static final List<String> LINUX_X86_64 = List.of(
            "/librocksdbjni-linux64.so",
            "/META-INF/native/libnetty_transport_native_epoll_x86_64.so",
            "/META-INF/native/libnetty_tcnative_linux_x86_64.so",
            ACCP);

    private NativeLibraries() {}

    /** Unpacks under the folder, unless that is done, and returns the flags with which a JVM will use the result. */
    public static List<String> unpack(Path under) throws IOException {
        if (!System.getProperty("os.name").equals("Linux")
                || !System.getProperty("os.arch").equals("amd64")) {
            return List.of();
        }
        List<URL> sources = LINUX_X86_64.stream()
                .map(name -> Objects.requireNonNull(NativeLibraries.class.getResource(name), name))
                .toList();
        // The jars' names carry their versions, so an upgrade gets a new folder.
        // Where the jars are is left out, so that an unpacked release can be moved.
        List<String> jars = sources.stream()
                .map(source -> source.getPath().replaceFirst(".*/([^/]*)!.*", "$1"))
                .toList();
        Path folder = Files.createDirectories(under.resolve(Integer.toHexString(jars.hashCode())));
        for (URL source : sources) {
            Path target =
                    folder.resolve(source.getPath().substring(source.getPath().lastIndexOf('/') + 1));
            if (Files.notExists(target)) {
                copy(source, Files.createTempFile(folder, "unpacking", null), target);
            }
        }
        return List.of("-Djava.library.path=" + folder, "-Dcom.amazon.corretto.crypto.provider.useExternalLib=true");
    }

    private static void copy(URL source, Path partial, Path target) throws IOException {
        try (InputStream in = source.openStream()) {
            Files.copy(in, partial, StandardCopyOption.REPLACE_EXISTING);
            Folders.sync(partial);
            Files.move(partial, target, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(partial);
        }
    }
}
