package granary.localnet;

import granary.runtime.disk.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds the JVM's ahead-of-time cache of the classes that a program uses, once for each build. It then starts sooner,
 * and its processes share the memory. A JVM that finds the cache missing or stale runs without it.
 */
final class ClassCache {
    private static final Logger LOG = LoggerFactory.getLogger(ClassCache.class);
    private static final long TIMEOUT_SECONDS = 120;

    private final List<Path> classPath;
    private final Path cache;
    private final Class<?> training;
    private final String users;

    /** Makes the nodes' cache. */
    ClassCache(List<Path> classPath) {
        this(
                classPath,
                classPath.getFirst().resolveSibling("nodes-" + Runtime.version() + ".aot"),
                ClassCacheTraining.class,
                "nodes");
    }

    /** The training program gets one argument, a folder to create. */
    ClassCache(List<Path> classPath, Path cache, Class<?> training, String users) {
        this.classPath = classPath;
        this.cache = cache;
        this.training = training;
        this.users = users;
    }

    List<String> flags() throws IOException {
        if (Files.notExists(cache) || Files.size(cache) == 0) {
            return List.of();
        }
        // By default the cache is mapped at a random address, so every page is rewritten and none is shared.
        return List.of(
                "-XX:AOTCache=" + cache,
                "-Xlog:aot=off",
                "-XX:+UnlockDiagnosticVMOptions",
                "-XX:ArchiveRelocationMode=0");
    }

    /** The builder must have a node's JVM command, without the main class. */
    void makeIfMissing(ProcessBuilder java) throws IOException {
        // The JVM caches only what comes from jars, and Maven's tests run from folders.
        if (Files.notExists(cache)
                && Files.isWritable(cache.getParent())
                && classPath.stream().allMatch(Files::isRegularFile)) {
            make(java);
        }
    }

    /** A failure leaves an empty file, so that later starts do not try again. */
    private void make(ProcessBuilder java) throws IOException {
        System.err.println("Preparing the " + users + "' classes, once for this build");
        Path folder = Files.createTempDirectory(cache.getParent(), "rehearsal");
        try {
            Path draft = folder.resolve("draft.aot");
            var words = new ArrayList<>(java.command());
            // The JVM of 25.0.3 crashes when it assembles the cache under a node's options for the compilers.
            words.removeIf(word -> word.matches("-XX:(Tier|Compile|CICompiler).*"));
            words.addAll(List.of(
                    "-XX:AOTCacheOutput=" + draft,
                    // Machine code in the cache would tie it to this kind of processor.
                    "-XX:+UnlockDiagnosticVMOptions",
                    "-XX:-AOTAdapterCaching",
                    training.getName(),
                    folder.resolve("network").toString()));
            if (!succeeds(java.command(words).redirectOutput(ProcessBuilder.Redirect.DISCARD))
                    || Files.notExists(draft)) {
                LOG.warn("the training run failed, so {} will start more slowly. Delete {} to try again", users, cache);
                draft = Files.createFile(folder.resolve("empty"));
            }
            Folders.sync(draft);
            Files.move(draft, cache, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Folders.delete(folder);
        }
    }

    private static boolean succeeds(ProcessBuilder program) throws IOException {
        Process process = program.start();
        process.onExit()
                .completeOnTimeout(process, TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .join();
        process.descendants().forEach(ProcessHandle::destroyForcibly);
        return process.destroyForcibly().onExit().join().exitValue() == 0;
    }
}
