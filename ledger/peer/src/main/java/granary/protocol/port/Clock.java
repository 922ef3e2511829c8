package granary.protocol.port;

/**
 * The port through which a state machine reads the time and sets timers. A timer's event comes on the machine's thread.
 */
public interface Clock {
    /** Unix time, which may be wrong and may jump. Only liveness may depend on it. */
    long wallMillis();

    /** Monotonic time, which never goes back and means nothing across a restart. */
    long steadyMillis();

    Timer after(long delayMillis, Runnable event);

    /** Runs the event every period, for as long as the machine lives. */
    default void every(long periodMillis, Runnable event) {
        after(periodMillis, () -> {
            every(periodMillis, event);
            event.run();
        });
    }

    interface Timer {
        Timer NONE = () -> {};

        /** The event will not run. Cancelling after it has run is harmless. */
        void cancel();
    }
}
