package granary.runtime.disk;

/** Waits uninterruptibly for a thread to end. */
final class Threads {
    private Threads() {}

    /** Not even an interrupt may cut this short, since the database is closed next. */
    static void awaitEnd(Thread thread) {
        boolean interrupted = false;
        while (thread.isAlive()) {
            try {
                thread.join();
            } catch (InterruptedException e) {
                interrupted = true;
            }
        }
        if (interrupted) {
            Thread.currentThread().interrupt();
        }
    }
}
