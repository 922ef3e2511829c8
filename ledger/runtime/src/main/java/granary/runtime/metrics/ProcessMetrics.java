package granary.runtime.metrics;

import granary.runtime.monitor.ProcessStats;
import java.util.HashMap;
import java.util.Optional;

/** Adds a process's processor and memory metrics to a scrape, under the customary Prometheus names. */
public final class ProcessMetrics {
    private ProcessMetrics() {}

    public static void addTo(Exposition page) {
        var metrics = new HashMap<String, Long>();
        ProcessStats.addTo(metrics);
        Optional.ofNullable(metrics.get("process.cpu_millis"))
                .ifPresent(millis -> page.counter("process_cpu_seconds_total", "Processor time used.")
                        .seconds(millis));
        Optional.ofNullable(metrics.get("process.rss_bytes"))
                .ifPresent(bytes -> page.gauge("process_resident_memory_bytes", "Resident memory.")
                        .sample(bytes));
        ProcessHandle.current()
                .info()
                .startInstant()
                .ifPresent(start -> page.gauge("process_start_time_seconds", "When the process started.")
                        .seconds(start.toEpochMilli()));
        Runtime jvm = Runtime.getRuntime();
        page.gauge("granary_heap_used_bytes", "Heap in use, garbage included.")
                .sample(jvm.totalMemory() - jvm.freeMemory());
        page.gauge("granary_heap_limit_bytes", "The most heap that it may use.").sample(jvm.maxMemory());
    }
}
