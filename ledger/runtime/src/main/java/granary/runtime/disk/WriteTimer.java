package granary.runtime.disk;

/** Tells any thread how long the one write that is under way has taken. */
final class WriteTimer {
    private volatile boolean writing;
    private volatile long beganNanos;

    void time(Runnable write) {
        beganNanos = System.nanoTime();
        writing = true;
        try {
            write.run();
        } finally {
            writing = false;
        }
    }

    /** Returns zero if there is no write. */
    long waitMillis() {
        return writing ? Math.max(0, (System.nanoTime() - beganNanos) / 1_000_000) : 0;
    }
}
