package granary.testbed.sim.cost;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;
import java.util.function.LongUnaryOperator;

/**
 * A machine's thread, or a pool of workers. Sources of jobs take turns of a millisecond, as the runtime's links and its
 * mailbox do, so that a flood from one peer holds up only that peer. Sources that share a {@link Turn} have one between them.
 */
public final class SimThreads {
    private static final long TURN_MICROS = 1000;

    /** After this long a thread goes to the back of the queue for a core, even in the middle of a job. */
    private static final long TIME_SLICE_MICROS = 3000;

    private final Timeline timeline;
    private final Cores cores;
    private final WorkMeter meter;
    private final LongUnaryOperator microsOfNanos;
    private final Source mailbox = new Source(new Turn(1));
    private final Deque<Turn> turns = new ArrayDeque<>();
    private int idleThreads;
    private boolean paused;
    private boolean ended;

    /** Jobs that run in the order in which they came. */
    public static final class Source {
        private final Queue<Runnable> jobs = new ArrayDeque<>(4);
        private final Turn turn;
        private long usedMicros;

        Source(Turn turn) {
            this.turn = turn;
        }
    }

    /** The sources that share one turn, and have jobs. The turn lasts as long as it had to wait, within its limits. */
    public static final class Turn {
        private final Deque<Source> sources = new ArrayDeque<>(1);
        private final long longestMicros;
        private long waitingSinceMicros;
        private long leftMicros;

        /** The turn is at most as long as so many ordinary ones. */
        public Turn(int mostTurns) {
            longestMicros = mostTurns * TURN_MICROS;
        }

        private void waitFrom(long micros) {
            waitingSinceMicros = micros;
            leftMicros = 0;
        }

        private void use(long micros, long nowMicros) {
            if (leftMicros == 0) {
                leftMicros = Math.clamp(nowMicros - waitingSinceMicros, TURN_MICROS, longestMicros);
            }
            leftMicros -= micros;
        }
    }

    SimThreads(int threads, Timeline timeline, Cores cores, WorkMeter meter, LongUnaryOperator microsOfNanos) {
        this.idleThreads = threads;
        this.timeline = timeline;
        this.cores = cores;
        this.meter = meter;
        this.microsOfNanos = microsOfNanos;
    }

    public void submit(Runnable job) {
        submit(mailbox, job);
    }

    public void submit(Source source, Runnable job) {
        if (ended) {
            return;
        }
        if (source.jobs.isEmpty()) {
            if (source.turn.sources.isEmpty()) {
                source.turn.waitFrom(timeline.nowMicros());
                turns.add(source.turn);
            }
            source.usedMicros = 0;
            source.turn.sources.add(source);
        }
        source.jobs.add(job);
        wakeOne();
    }

    void setPaused(boolean paused) {
        this.paused = paused;
        for (int left = idleThreads; left > 0; left--) {
            wakeOne();
        }
    }

    void end() {
        ended = true;
        turns.clear();
    }

    private boolean hasWork() {
        return !paused && !turns.isEmpty();
    }

    private void wakeOne() {
        if (idleThreads > 0 && hasWork()) {
            idleThreads--;
            cores.acquire(() -> runNext(TIME_SLICE_MICROS));
        }
    }

    private void runNext(long sliceMicros) {
        if (!hasWork()) {
            idleThreads++;
            cores.release();
            return;
        }
        Turn turn = turns.element();
        Source source = turn.sources.element();
        Runnable job = source.jobs.remove();
        if (source.jobs.isEmpty()) {
            turn.sources.remove();
        }
        if (turn.sources.isEmpty()) {
            turns.remove();
        }
        WorkMeter.Bill bill = meter.measure(job);
        long micros = microsOfNanos.applyAsLong(bill.nanos + meter.costs().eventNanos());
        source.usedMicros += micros;
        if (source.usedMicros >= TURN_MICROS && source.equals(turn.sources.peek())) {
            source.usedMicros = 0;
            turn.sources.add(turn.sources.remove());
        }
        turn.use(micros, timeline.nowMicros());
        if (turn.leftMicros <= 0 && turn.equals(turns.peek())) {
            turn.waitFrom(timeline.nowMicros() + micros);
            turns.add(turns.remove());
        }
        spend(bill, micros, sliceMicros);
    }

    private void spend(WorkMeter.Bill bill, long micros, long sliceMicros) {
        if (micros > sliceMicros && !ended) {
            timeline.after(sliceMicros, () -> {
                cores.release();
                cores.acquire(() -> spend(bill, micros - sliceMicros, TIME_SLICE_MICROS));
            });
            return;
        }
        timeline.after(ended ? 0 : micros, () -> {
            if (!ended) {
                bill.effects.forEach(Runnable::run);
            }
            runNext(sliceMicros - micros);
        });
    }
}
