package granary.testbed.bench;

import granary.testbed.bench.drive.LoadDriver;
import granary.testbed.bench.measure.RunClock;
import granary.testbed.bench.measure.UsageMeter;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Waits from time 0 until the last outcome, taking a sample and reporting progress every second. */
final class MeasuredPeriod {
    private static final long SECOND_MICROS = 1_000_000;
    private static final long POLL_MICROS = 20_000;
    private static final int SECONDS_PER_NEWS = 5;

    /** Outcomes that a fault holds up are awaited if it ends within this time of the load. */
    private static final long FAULT_OVERTIME_MICROS = 600 * SECOND_MICROS;

    private final RunClock clock;
    private final LoadDriver driver;
    private final UsageMeter meter;
    private final Runnable everySecond;
    private final Consumer<String> progress;
    private long seconds;
    private long answeredAtLastNews;
    private long secondOfLastNews;

    MeasuredPeriod(
            RunClock clock, LoadDriver driver, UsageMeter meter, Runnable everySecond, Consumer<String> progress) {
        this.clock = clock;
        this.driver = driver;
        this.meter = meter;
        this.everySecond = everySecond;
        this.progress = progress;
    }

    /** Gives up once the load and the faults are over and no outcome has come for as long as the patience lasts. */
    void await(RunPlan runPlan, Duration timeout) {
        long loadEnd = runPlan.loadMicros();
        long quietSince = Math.max(loadEnd, runPlan.lastFaultEndBy(loadEnd + FAULT_OVERTIME_MICROS));
        long answered = 0;
        while (clock.micros() < loadEnd || !driver.isDone()) {
            poll(runPlan);
            if (driver.answered() > answered) {
                answered = driver.answered();
                quietSince = Math.max(quietSince, clock.micros());
            } else if (clock.micros() - quietSince > timeout.toMillis() * 1000) {
                progress.accept("no outcome for " + timeout.toSeconds() + " s: the rest are unknown");
                return;
            }
        }
    }

    /** Waits for a director, and throws what it threw. */
    void await(RunPlan runPlan, CompletableFuture<Void> direction) {
        while (!direction.isDone()) {
            poll(runPlan);
        }
        direction.join();
    }

    private void poll(RunPlan runPlan) {
        clock.sleepUntil(clock.micros() + POLL_MICROS);
        if (clock.micros() / SECOND_MICROS > seconds) {
            seconds = clock.micros() / SECOND_MICROS;
            onSecond(runPlan);
        }
    }

    private void onSecond(RunPlan runPlan) {
        // It also throws if the members have broken down, which should not wait for the end of the load.
        driver.isDone();
        if (seconds >= secondOfLastNews + SECONDS_PER_NEWS) {
            long answered = driver.answered();
            progress.accept("%d s: %,d of %,d answered, %,d/s, %,d waiting"
                    .formatted(
                            seconds,
                            answered,
                            runPlan.load().rows(),
                            (answered - answeredAtLastNews) / (seconds - secondOfLastNews),
                            driver.due() - answered));
            answeredAtLastNews = answered;
            secondOfLastNews = seconds;
        }
        everySecond.run();
        meter.sample(clock);
    }
}
