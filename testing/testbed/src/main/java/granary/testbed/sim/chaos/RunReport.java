package granary.testbed.sim.chaos;

import granary.testbed.sim.NetworkSize;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Objects;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * What one run did.
 *
 * @param fired how often each fault really happened
 * @param answers how often clients got each answer
 * @param counters what the machines counted, which shows the paths that the run drove them down
 */
public record RunReport(
        long seed,
        SizeDistribution sizes,
        NetworkSize size,
        long traceHash,
        long events,
        long simulatedMillis,
        SortedMap<String, Long> fired,
        SortedMap<String, Long> answers,
        SortedMap<String, Long> counters,
        @Nullable Throwable failure) {
    /** What went wrong, if anything did, and the command that shows it again. */
    public String describe() {
        return "Seed %d (%s) at %d ms: %s%n  Replay it: ./granary sim --seed %d --size %s --trace"
                .formatted(
                        seed,
                        size,
                        simulatedMillis,
                        failure == null ? "no violation" : failure.getMessage(),
                        seed,
                        sizes);
    }

    public String describeWithStack() {
        var stack = new StringWriter();
        if (failure != null) {
            Objects.requireNonNullElse(failure.getCause(), failure).printStackTrace(new PrintWriter(stack));
        }
        return stack + describe();
    }
}
