package granary.testbed.sim.chaos;

import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Collectors;

/**
 * Names the seed of a run that is taking very long, and says where it is. A run's own deadlines are in simulated time,
 * which an endless loop never reaches. It only warns, so that no verdict depends on the speed of the machine.
 */
public final class Watchdog implements AutoCloseable {
    private static final int FRAMES_SHOWN = 16;

    private final ScheduledThreadPoolExecutor timer = new ScheduledThreadPoolExecutor(1);
    private final long overdueMillis;
    private final Consumer<String> warn;

    public Watchdog(Duration overdue, Consumer<String> warn) {
        this.overdueMillis = overdue.toMillis();
        this.warn = warn;
        timer.setRemoveOnCancelPolicy(true);
    }

    public <T> LongFunction<T> watching(LongFunction<T> run) {
        return seed -> {
            Thread runner = Thread.currentThread();
            Future<?> alarm = timer.scheduleAtFixedRate(
                    () -> warn.accept(describe(seed, runner)), overdueMillis, overdueMillis, TimeUnit.MILLISECONDS);
            try {
                return run.apply(seed);
            } catch (VirtualMachineError e) {
                warn.accept("Seed %d ended in %s".formatted(seed, e));
                throw e;
            } finally {
                alarm.cancel(false);
            }
        };
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }

    private static String describe(long seed, Thread runner) {
        return Arrays.stream(runner.getStackTrace())
                .limit(FRAMES_SHOWN)
                .map(frame -> "\n    at " + frame)
                .collect(Collectors.joining("", "Seed " + seed + " is still running,", ""));
    }
}
