package granary.testbed.sim.cost;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The link of one process, or of one machine. Its connections take turns to send, a segment each. What comes in waits in one queue, in the
 * order of its arrival.
 */
public final class AccessLink {
    /** A queue holds this many packets, as Linux's do by default, or this much time if that is more. */
    private static final int QUEUE_BYTES = 1000 * 1514;

    private static final long LEAST_QUEUE_MICROS = 100_000;

    private final Timeline timeline;
    private final int number;
    private final long fullMegabits;
    private final Queue<TcpStream> turns = new ArrayDeque<>();
    private long megabits;
    private boolean throttlesSending;
    private long delayMicros;
    private long sendingUntilNanos;
    private long throttledUntilNanos;
    private long receivingUntilNanos;
    private boolean awaitingWire;

    AccessLink(Timeline timeline, int number, long megabits) {
        this.number = number;
        this.timeline = timeline;
        this.fullMegabits = megabits;
        this.megabits = megabits;
    }

    /** Holds everything that is sent for this long, TCP's acknowledgements included. */
    public void setDelay(long millis) {
        delayMicros = millis * 1000;
    }

    /**
     * Limits both directions. The throttle lies beyond the sender, so all connections wait in one queue there. A limit above
     * the link's own rate lifts it.
     */
    public void setThrottle(long mostMegabits) {
        megabits = Math.min(fullMegabits, mostMegabits);
        throttlesSending = megabits < fullMegabits;
    }

    /** Limits only what comes in. */
    public void setReceivingThrottle(long mostMegabits) {
        megabits = Math.min(fullMegabits, mostMegabits);
        throttlesSending = false;
    }

    int number() {
        return number;
    }

    long delayMicros() {
        return delayMicros;
    }

    /** How long whatever is sent now, an acknowledgement for instance, waits at the throttle. */
    long throttledMicros() {
        return Math.max(0, microsUntil(throttledUntilNanos));
    }

    /** Whether a segment that would wait this long in one of the link's queues finds it full. */
    boolean overflows(long waitMicros) {
        return waitMicros > Math.max(LEAST_QUEUE_MICROS, nanosFor(QUEUE_BYTES) / 1000);
    }

    /** The stream is asked for one segment when its turn comes. */
    void awaitTurn(TcpStream stream) {
        turns.add(stream);
        serve();
    }

    /** Puts a segment on the wire, and says how long it takes until all of it has left. */
    long send(int wireBytes) {
        sendingUntilNanos = Math.max(sendingUntilNanos, timeline.nowMicros() * 1000) + wireBytes * 8000L / fullMegabits;
        if (throttlesSending) {
            throttledUntilNanos = Math.max(throttledUntilNanos, timeline.nowMicros() * 1000) + nanosFor(wireBytes);
        }
        return microsUntil(sendingUntilNanos);
    }

    /** Queues a segment that begins to arrive now, and says how long it takes until all of it is in. */
    long receive(int wireBytes) {
        receivingUntilNanos = Math.max(receivingUntilNanos, timeline.nowMicros() * 1000) + nanosFor(wireBytes);
        return microsUntil(receivingUntilNanos);
    }

    private void serve() {
        if (awaitingWire) {
            return;
        }
        awaitingWire = true;
        while (!turns.isEmpty() && microsUntil(sendingUntilNanos) <= 0) {
            turns.remove().takeTurn();
        }
        awaitingWire = !turns.isEmpty();
        if (awaitingWire) {
            timeline.after(microsUntil(sendingUntilNanos), () -> {
                awaitingWire = false;
                serve();
            });
        }
    }

    private long nanosFor(int bytes) {
        return bytes * 8000L / megabits;
    }

    private long microsUntil(long nanos) {
        return nanos / 1000 - timeline.nowMicros();
    }
}
