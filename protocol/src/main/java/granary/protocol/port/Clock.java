package granary.protocol.port;

/** Time and timers. A timer's event comes on the machine's thread. */
public interface Clock {
    /** Unix time, which may be wrong and may jump. Only liveness may depend on it. */
    long wallMillis();

    /** Never goes back, and means nothing across a restart. */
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

        /** The event will not run. Harmless if it has. */
        void cancel();
    }
}
