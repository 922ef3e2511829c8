package granary.testbed.sim;

import granary.protocol.port.Clock;
import granary.testbed.sim.cost.Timeline;
import java.util.PriorityQueue;

/** Simulated time. Events run in order of time, and those due together in the order they were scheduled. */
final class Scheduler implements Timeline {
    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private long nowMicros;
    private long scheduled;

    static final class Event implements Clock.Timer, Comparable<Event> {
        private final long dueMicros;
        private final long number;
        private final Runnable action;
        private boolean cancelled;

        private Event(long dueMicros, long number, Runnable action) {
            this.dueMicros = dueMicros;
            this.number = number;
            this.action = action;
        }

        @Override
        public void cancel() {
            cancelled = true;
        }

        @Override
        public int compareTo(Event other) {
            int byTime = Long.compare(dueMicros, other.dueMicros);
            return byTime != 0 ? byTime : Long.compare(number, other.number);
        }
    }

    @Override
    public long nowMicros() {
        return nowMicros;
    }

    @Override
    public Clock.Timer after(long delayMicros, Runnable action) {
        var event = new Event(nowMicros + Math.max(0, delayMicros), scheduled++, action);
        events.add(event);
        return event;
    }

    /** Runs the next event. If none is due by the deadline, it moves time there instead and returns false. */
    boolean step(long deadlineMicros) {
        while (!events.isEmpty() && events.element().dueMicros <= deadlineMicros) {
            Event event = events.remove();
            if (!event.cancelled) {
                nowMicros = event.dueMicros;
                event.action.run();
                return true;
            }
        }
        nowMicros = Math.max(nowMicros, deadlineMicros);
        return false;
    }
}
