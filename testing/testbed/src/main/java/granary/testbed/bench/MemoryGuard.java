package granary.testbed.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/**
 * Watches the machine's memory during a run. The heaps that genesis allows thirteen executors add up to more than one
 * machine has, so no limit on a single process keeps the kernel from killing something that it chooses itself.
 */
final class MemoryGuard implements AutoCloseable {
    static final Path LINUX_MEMORY = Path.of("/proc/meminfo");

    /** This is more than the processes take between two looks and while they are being stopped. */
    private static final long RESERVE_BYTES = 2L << 30;

    private static final Duration INTERVAL = Duration.ofMillis(100);

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("memory-guard").daemon().factory());

    /** Reports the bytes that are left, once, when they are too few. Without such a file it does nothing. */
    void start(Path memoryFile, LongConsumer onShortage) {
        var _ = timer.scheduleWithFixedDelay(
                () -> shortage(memoryFile).ifPresent(leftBytes -> {
                    timer.shutdown();
                    onShortage.accept(leftBytes);
                }),
                0,
                INTERVAL.toMillis(),
                TimeUnit.MILLISECONDS);
    }

    /** Returns the bytes that are left, if they are too few. */
    static OptionalLong shortage(Path memoryFile) {
        try (Stream<String> lines = Files.lines(memoryFile)) {
            return lines.filter(line -> line.startsWith("MemAvailable:"))
                    .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
                    .filter(bytes -> bytes < RESERVE_BYTES)
                    .findFirst();
        } catch (IOException notLinux) {
            return OptionalLong.empty();
        }
    }

    @Override
    public void close() {
        timer.shutdown();
    }
}
