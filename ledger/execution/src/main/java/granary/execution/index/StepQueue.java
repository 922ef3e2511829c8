package granary.execution.index;

import java.util.ArrayDeque;
import java.util.Deque;

/** Runs asynchronous steps strictly one after another, although each may wait for a task or for the disk. */
final class StepQueue {
    /** Calls back when it is done. */
    interface Step {
        void take(Runnable done);
    }

    private final Deque<Step> steps = new ArrayDeque<>();
    private boolean looping;
    private boolean awaitingStep;

    int size() {
        return steps.size();
    }

    void add(Step step) {
        steps.add(step);
        takeSteps();
    }

    /** This is a loop and not a recursion, because many steps in a row may complete at once. */
    private void takeSteps() {
        if (looping) {
            return;
        }
        looping = true;
        while (!awaitingStep && !steps.isEmpty()) {
            awaitingStep = true;
            steps.remove().take(() -> {
                awaitingStep = false;
                takeSteps();
            });
        }
        looping = false;
    }
}
