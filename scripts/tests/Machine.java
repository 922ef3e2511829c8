import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Lends cores to parts, and keeps parts from each other's cores and ports where the system allows that. */
final class Machine {
    private static final long BYTES_PER_CORE = 3L << 30;

    private final int cores;
    private final boolean pins;
    private final List<String> ownLoopback;
    private final BlockingQueue<Integer> free = new LinkedBlockingQueue<>();

    Machine() throws IOException, InterruptedException {
        int processors = Runtime.getRuntime().availableProcessors();
        long memory =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        cores = Math.clamp(memory / BYTES_PER_CORE, Math.min(2, processors), processors);

        var allowed = new ArrayList<>(allowedProcessors());
        // A container's quota is a share of all processors, and none of them is its own.
        pins = allowed.size() == processors && succeeds(List.of("taskset", "--version"));
        // So that two runs on one machine do not both begin with the first core.
        Collections.shuffle(allowed);
        IntStream.range(0, cores).forEach(i -> free.add(pins ? allowed.get(i) : i));

        var unshare = new ArrayList<>(List.of("unshare", "--net"));
        if (!System.getProperty("user.name").equals("root")) {
            unshare.addAll(List.of("--map-current-user", "--keep-caps"));
        }
        // The right that brings the interface up would also let a test write to its read-only files.
        unshare.addAll(List.of("sh", "-c", "ip link set lo up && exec setpriv --ambient-caps=-all \"$@\"", "sh"));
        ownLoopback =
                succeeds(Stream.concat(unshare.stream(), Stream.of("true")).toList()) ? unshare : List.of();
    }

    int cores() {
        return cores;
    }

    /** Waits until that many are free. */
    List<Integer> borrow(int count) throws InterruptedException {
        var borrowed = new ArrayList<Integer>();
        while (borrowed.size() < count) {
            borrowed.add(free.take());
        }
        return borrowed;
    }

    void giveBack(List<Integer> borrowed) {
        free.addAll(borrowed);
    }

    /** Tests stop networks and start them again. On a shared loopback, another test could take their ports meanwhile. */
    List<String> confine(Part part, List<Integer> borrowed) {
        var command = new ArrayList<String>();
        if (pins) {
            String list = borrowed.stream().map(String::valueOf).collect(Collectors.joining(","));
            command.addAll(List.of("taskset", "--cpu-list", list));
        }
        if (part.kind() != Part.Kind.DOWNLOADING_SCRIPT) {
            command.addAll(ownLoopback);
        }
        command.addAll(part.command());
        return command;
    }

    @Override
    public String toString() {
        return "%d cores (%s), %s"
                .formatted(
                        cores,
                        pins ? "pinned" : "not pinned",
                        ownLoopback.isEmpty() ? "with one loopback for all" : "with separate loopbacks");
    }

    /** Linux lists them as in {@code 0-3,8}. Other systems do not say. */
    private static List<Integer> allowedProcessors() throws IOException {
        Path status = Path.of("/proc/self/status");
        if (!Files.exists(status)) {
            return List.of();
        }
        return Files.readAllLines(status).stream()
                .filter(line -> line.startsWith("Cpus_allowed_list:"))
                .flatMap(line -> Stream.of(line.split("\\s+")[1].split(",")))
                .map(range -> range.split("-"))
                .flatMap(ends -> IntStream.rangeClosed(
                                Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]))
                        .boxed())
                .toList();
    }

    private static boolean succeeds(List<String> command) throws InterruptedException {
        var builder = new ProcessBuilder(command).redirectErrorStream(true);
        try {
            return builder.redirectOutput(ProcessBuilder.Redirect.DISCARD)
                            .start()
                            .waitFor()
                    == 0;
        } catch (IOException notInstalled) {
            return false;
        }
    }
}
