package granary.protocol.limit;

import granary.protocol.genesis.Peer;
import granary.protocol.port.Clock;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Schedules jobs for peers fairly, with bounded concurrency and within a {@link SharedRate}. Each payer's jobs start in
 * order, and the payers that are within their rate are served in round robin. The caller bounds how many jobs a peer
 * may have waiting.
 *
 * <p>A rate does not bound the time that jobs take on the machine's thread, since on a slow machine it refills as fast as
 * they spend it. So after each slice of that time no job starts until the machine's other events have had their turn.
 */
public final class FairScheduler {
    /** Work that is done for one peer. */
    public interface Job {
        /** The job must report its cost exactly once, when it has finished. It may do so before it returns. */
        void start(LongConsumer finished);
    }

    private static final long SLICE_MILLIS = 5;

    private final Clock clock;
    private final SharedRate rate;
    private final int jobsAtOnce;

    /** Only payers with jobs waiting are here, and the one that was served last is last. */
    private final SequencedMap<Peer, Deque<Job>> waiting = new LinkedHashMap<>();

    private Clock.Timer timer = Clock.Timer.NONE;
    private long timerDueMillis = Long.MAX_VALUE;
    private int running;
    private boolean starting;
    private long sliceUsedMillis;

    public FairScheduler(Clock clock, long costPerSecond, long burstEach, int jobsAtOnce) {
        this.clock = clock;
        this.jobsAtOnce = jobsAtOnce;
        rate = new SharedRate(clock, costPerSecond, burstEach);
    }

    /** The job may start before this returns. */
    public void submit(Peer peer, Job job) {
        waiting.computeIfAbsent(SharedRate.payerOf(peer), _ -> new ArrayDeque<>())
                .add(job);
        startJobs();
    }

    /** Returns how many jobs of the peer's payer have not started. */
    public int waitingFor(Peer peer) {
        Deque<Job> jobs = waiting.get(SharedRate.payerOf(peer));
        return jobs == null ? 0 : jobs.size();
    }

    /** This is a loop, and not a chain of calls, since many jobs in a row may finish at once. */
    private void startJobs() {
        if (starting) {
            return;
        }
        starting = true;
        for (var turn = nextTurn(); turn != null; turn = nextTurn()) {
            long beganMillis = clock.steadyMillis();
            start(turn.getKey(), turn.getValue());
            useSlice(clock.steadyMillis() - beganMillis);
        }
        starting = false;
    }

    private void useSlice(long millis) {
        sliceUsedMillis += millis;
        if (sliceUsedMillis >= SLICE_MILLIS) {
            clock.after(1, () -> {
                sliceUsedMillis = 0;
                startJobs();
            });
        }
    }

    private void start(Peer payer, Deque<Job> jobs) {
        Job job = jobs.remove();
        if (jobs.isEmpty()) {
            waiting.remove(payer);
        } else {
            waiting.putLast(payer, jobs);
        }
        running++;
        job.start(cost -> {
            running--;
            rate.charge(payer, cost);
            startJobs();
        });
    }

    private Map.@Nullable Entry<Peer, Deque<Job>> nextTurn() {
        if (running == jobsAtOnce || waiting.isEmpty() || sliceUsedMillis >= SLICE_MILLIS) {
            return null;
        }
        long soonestMillis = Long.MAX_VALUE;
        for (Map.Entry<Peer, Deque<Job>> payer : waiting.entrySet()) {
            soonestMillis = Math.min(soonestMillis, rate.waitMillis(payer.getKey()));
            if (soonestMillis == 0) {
                return payer;
            }
        }
        wakeAfter(soonestMillis);
        return null;
    }

    private void wakeAfter(long delayMillis) {
        long dueMillis = clock.steadyMillis() + delayMillis;
        if (dueMillis < timerDueMillis) {
            timer.cancel();
            timerDueMillis = dueMillis;
            timer = clock.after(delayMillis, () -> {
                timerDueMillis = Long.MAX_VALUE;
                startJobs();
            });
        }
    }
}
