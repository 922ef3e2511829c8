package granary.localnet;

import granary.member.node.ClassPath;
import granary.runtime.disk.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds the JVM's ahead-of-time cache of the classes that a program uses, once for each build. It then starts sooner,
 * and its processes share the memory. A JVM that finds the cache missing or stale runs without it.
 */
final class ClassCache {
    private static final Logger LOG = LoggerFactory.getLogger(ClassCache.class);
    private static final long TIMEOUT_SECONDS = 120;

    private final ClassPath classPath;
    private final Path cache;
    private final Class<?> training;
    private final String users;

    /** The training program gets one argument, a folder to create. */
    ClassCache(ClassPath classPath, Path cache, Class<?> training, String users) {
        this.classPath = classPath;
        this.cache = cache;
        this.training = training;
        this.users = users;
    }

    /** The JVM of 25.0.3 crashes if it assembles a cache under options for the compilers, so those go in {@code trainingFlags}. */
    void makeIfMissing(List<String> flags, List<String> trainingFlags) throws IOException {
        // The JVM caches only what comes from jars, and Maven's tests run from folders.
        if (Files.notExists(cache)
                && Files.isWritable(cache.getParent())
                && classPath.entries().stream().allMatch(Files::isRegularFile)) {
            make(flags, trainingFlags);
        }
    }

    /** A failure leaves an empty file, so that later starts do not try again. */
    private void make(List<String> flags, List<String> trainingFlags) throws IOException {
        System.err.println("Preparing the " + users + "' classes, once for this build");
        Path folder = Files.createTempDirectory(cache.getParent(), "rehearsal");
        try {
            Path draft = folder.resolve("draft.aot");
            var common = new ArrayList<>(flags);
            // Machine code in the cache would tie it to this kind of processor.
            common.addAll(List.of("-XX:+UnlockDiagnosticVMOptions", "-XX:-AOTAdapterCaching"));
            common.add("-XX:AOTConfiguration=" + folder.resolve("record"));
            var record = new ArrayList<>(trainingFlags);
            record.addAll(List.of(
                    "-XX:AOTMode=record",
                    training.getName(),
                    folder.resolve("network").toString()));
            if (!succeeds(common, record)
                    || !succeeds(common, List.of("-XX:AOTMode=create", "-XX:AOTCache=" + draft))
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

    private boolean succeeds(List<String> common, List<String> step) throws IOException {
        List<String> words = Stream.concat(common.stream(), step.stream()).toList();
        Process process = JavaCommand.java(List.of(), classPath, words)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        process.onExit()
                .completeOnTimeout(process, TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .join();
        process.descendants().forEach(ProcessHandle::destroyForcibly);
        return process.destroyForcibly().onExit().join().exitValue() == 0;
    }
}
