package granary.localnet;

import granary.member.node.ClassPath;
import granary.runtime.NativeLibraries;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Prepares what {@code scripts/launch} needs to start a command quickly: unpacked native code, and a class cache. */
public final class CommandCache {
    private CommandCache() {}

    /** Does nothing if the folder has them already, or is read-only. */
    public static void makeIfMissing(Path jvmFiles, Class<?> training) throws IOException {
        if (!Files.isWritable(Files.exists(jvmFiles) ? jvmFiles : jvmFiles.resolveSibling("."))) {
            return;
        }
        var flags = new ArrayList<>(List.of(
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-XX:+UseSerialGC",
                "-Xmx2g"));
        flags.addAll(NativeLibraries.unpack(jvmFiles));
        new ClassCache(ClassPath.whole(), jvmFiles.resolve("commands.aot"), training, "commands")
                .makeIfMissing(flags, List.of());
    }
}
