package granary.runtime.monitor;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Reads this process's id, processor time and memory use from the operating system. */
public final class ProcessStats {
    /** The most heap that the process may use is reported under this name. */
    public static final String HEAP_LIMIT_METRIC = "process.heap_limit_bytes";

    private static final Path LINUX_STATUS = Path.of("/proc/self/status");

    private ProcessStats() {}

    public static void addTo(Map<String, Long> metrics) {
        metrics.put("process.pid", ProcessHandle.current().pid());
        metrics.put(HEAP_LIMIT_METRIC, Runtime.getRuntime().maxMemory());
        // This clock is monotonic. Machines that both ask this process can compare their own through it.
        metrics.put("process.clock_micros", System.nanoTime() / 1000);
        var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        metrics.put("process.cpu_millis", TimeUnit.NANOSECONDS.toMillis(system.getProcessCpuTime()));
        memoryBytes("VmRSS:").ifPresent(bytes -> metrics.put("process.rss_bytes", bytes));
        memoryBytes("VmHWM:").ifPresent(bytes -> metrics.put("process.max_rss_bytes", bytes));
    }

    private static OptionalLong memoryBytes(String label) {
        try (Stream<String> lines = Files.lines(LINUX_STATUS)) {
            return lines.filter(line -> line.startsWith(label))
                    .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
                    .findFirst();
        } catch (IOException notLinux) {
            return OptionalLong.empty();
        }
    }
}
