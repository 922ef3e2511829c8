import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Runs the compiled tests side by side, for {@code granary test}. Maven would start a module's tests only after those
 * of every module below it, and cannot give a test cores of its own.
 *
 * <p>Arguments: {@code ROOT [--all] [-Dproperty=value...] [NAME...]}
 */
final class TestRun {
    /** Only so that a part that hangs is reported, and the run ends. */
    private static final Duration PATIENCE = Duration.ofMinutes(30);

    private final Path root;
    private final Machine machine;
    private final long startNanos = System.nanoTime();

    private TestRun(Path root, Machine machine) {
        this.root = root;
        this.machine = machine;
    }

    static void main(String[] arguments) throws IOException, InterruptedException, ExecutionException {
        Path root = Path.of(arguments[0]);
        var names = new HashSet<>(List.of(arguments).subList(1, arguments.length));
        boolean all = names.remove("--all");
        List<String> properties =
                names.stream().filter(word -> word.startsWith("-D")).toList();
        names.removeAll(properties);

        var machine = new Machine();
        List<Part> parts;
        try {
            parts = new Catalogue(root, machine.cores(), properties).parts(all, names);
        } catch (IllegalArgumentException unknownName) {
            System.err.println("granary: " + unknownName.getMessage() + ". See granary test --help.");
            System.exit(2);
            return;
        }
        Runtime.getRuntime().addShutdownHook(new Thread(() -> endDescendants(ProcessHandle.current())));
        var run = new TestRun(root, machine);
        System.exit(run.report(run.runAll(parts)) ? 0 : 1);
    }

    static Path logs(Path root) {
        return root.resolve("target/test-logs");
    }

    private List<Result> runAll(List<Part> parts) throws IOException, InterruptedException, ExecutionException {
        Files.createDirectories(logs(root));
        System.out.printf("Running %d parts on %s. Logs are in %s.%n", parts.size(), machine, logs(root));
        var running = new ArrayList<Future<Result>>();
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            var waiting = new ArrayList<>(parts);
            while (!waiting.isEmpty()) {
                Part part = waiting.stream()
                        .filter(next ->
                                !next.usesArchive() || running.getFirst().isDone())
                        .findFirst()
                        .orElse(waiting.getFirst());
                if (part.usesArchive()) {
                    // The archive is built by the first part.
                    running.getFirst().get();
                }
                waiting.remove(part);
                List<Integer> cores = machine.borrow(part.cores());
                running.add(threads.submit(() -> {
                    try {
                        return run(part, cores);
                    } finally {
                        machine.giveBack(cores);
                    }
                }));
            }
        }
        var results = new ArrayList<Result>();
        for (Future<Result> result : running) {
            results.add(result.get());
        }
        return results;
    }

    private Result run(Part part, List<Integer> cores) throws IOException, InterruptedException {
        long began = seconds();
        Process process = new ProcessBuilder(machine.confine(part, cores))
                .directory(part.folder().toFile())
                .redirectInput(new File("/dev/null"))
                .redirectErrorStream(true)
                .redirectOutput(log(part).toFile())
                .start();
        String remark = "";
        if (!process.waitFor(PATIENCE)) {
            endDescendants(process.toHandle());
            process.destroyForcibly().waitFor();
            remark = "\nIt was killed after " + PATIENCE.toMinutes() + " minutes.";
        }
        String printed = new String(Files.readAllBytes(log(part)), UTF_8) + remark;
        Result result = Result.of(part, process.exitValue() == 0, printed);
        System.out.printf(
                "%4d s  %-6s %-36s %4d s on %d: %s%n",
                seconds(),
                result.failed() == 0 ? "ok" : "FAILED",
                part.name(),
                seconds() - began,
                cores.size(),
                counts(List.of(result)));
        return result;
    }

    private boolean report(List<Result> results) {
        List<Result> failures =
                results.stream().filter(result -> result.failed() > 0).toList();
        for (Result failure : failures) {
            System.out.printf("%n===== %s, from %s%n", failure.part().name(), log(failure.part()));
            failure.excerpt().forEach(System.out::println);
        }
        System.out.println();
        for (Result failure : failures) {
            System.out.printf(
                    "FAILED %s. To run it again: ./granary test %s%n",
                    failure.part().name(), failure.part().rerun());
        }
        System.out.println(counts(results));
        return failures.isEmpty();
    }

    private static String counts(List<Result> results) {
        int skipped = results.stream().mapToInt(Result::skipped).sum();
        return "%d passed, %d failed%s"
                .formatted(
                        results.stream().mapToInt(Result::passed).sum(),
                        results.stream().mapToInt(Result::failed).sum(),
                        skipped == 0 ? "" : ", " + skipped + " skipped");
    }

    private static void endDescendants(ProcessHandle process) {
        process.descendants().toList().forEach(ProcessHandle::destroy);
    }

    private Path log(Part part) {
        return logs(root).resolve(part.name() + ".log");
    }

    private long seconds() {
        return Duration.ofNanos(System.nanoTime() - startNanos).toSeconds();
    }
}
