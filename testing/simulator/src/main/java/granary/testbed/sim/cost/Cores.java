package granary.testbed.sim.cost;

import java.util.ArrayDeque;
import java.util.Queue;

/** Simulated processor cores, which threads get in the order in which they ask. */
final class Cores {
    private final Queue<Runnable> waiting = new ArrayDeque<>();
    private int free;
    private boolean handingOut;

    Cores(int count) {
        free = count;
    }

    /** The thread must {@link #release} the core when its turn is over. */
    void acquire(Runnable thread) {
        waiting.add(thread);
        handOut();
    }

    void release() {
        free++;
        handOut();
    }

    private void handOut() {
        if (handingOut) {
            return;
        }
        handingOut = true;
        while (free > 0 && !waiting.isEmpty()) {
            free--;
            waiting.remove().run();
        }
        handingOut = false;
    }
}
