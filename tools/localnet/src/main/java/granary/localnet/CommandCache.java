package granary.localnet;

import granary.member.node.ClassPath;
import granary.runtime.NativeLibraries;
import java.io.File;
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
        var words = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-XX:+UseSerialGC",
                "-Xmx2g"));
        words.addAll(NativeLibraries.unpack(jvmFiles));
        ClassPath classPath = ClassPath.whole();
        var java =
                new ProcessBuilder(words).redirectInput(new File("/dev/null")).redirectErrorStream(true);
        java.environment().put("CLASSPATH", classPath.toString());
        new ClassCache(classPath.entries(), jvmFiles.resolve("commands.aot"), training, "commands").makeIfMissing(java);
    }
}
