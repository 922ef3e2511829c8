package granary.ordering.vote;

import granary.protocol.genesis.NodeId;
import granary.protocol.port.Workers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Queues the signature checks that peers' messages need, and runs them as tasks. Each peer has one running check and a
 * bounded queue, so a flooding peer delays only itself. Checks of one subject run one after another, so that when
 * thirty peers send the same thing the first valid copy makes the rest needless.
 */
public final class SignatureCheckQueue {
    /**
     * The signature checks that one peer may have waiting. A queue has room for several full answers to a request for
     * certificates.
     */
    private static final int MAX_QUEUED = 128;

    private final Workers workers;
    private final Map<NodeId, Queue<Check<?>>> queues = new HashMap<>();

    /** The subjects being checked, each with the queues that wait for it. */
    private final Map<Object, List<Queue<Check<?>>>> running = new HashMap<>();

    /**
     * One check, whose {@code needed} is asked again when the check's turn comes.
     *
     * @param isBrief whether it is small, and its sender can cause only a few like it in a view
     */
    public record Check<T>(
            Object subject, BooleanSupplier needed, Supplier<T> task, Consumer<T> done, boolean isBrief) {
        public Check(Object subject, BooleanSupplier needed, Supplier<T> task, Consumer<T> done) {
            this(subject, needed, task, done, false);
        }
    }

    public SignatureCheckQueue(Workers workers) {
        this.workers = workers;
    }

    /** Drops the check if the sender's queue is full. */
    public void submit(NodeId sender, Check<?> check) {
        Queue<Check<?>> queue = queues.computeIfAbsent(sender, _ -> new ArrayDeque<>());
        if (queue.size() < MAX_QUEUED && check.needed().getAsBoolean()) {
            queue.add(check);
            if (queue.size() == 1) {
                advance(queue);
            }
        }
    }

    private void advance(Queue<Check<?>> queue) {
        while (!queue.isEmpty() && !queue.element().needed().getAsBoolean()) {
            queue.remove();
        }
        if (!queue.isEmpty()) {
            List<Queue<Check<?>>> waiting = running.get(queue.element().subject());
            if (waiting == null) {
                run(queue.element(), queue);
            } else {
                waiting.add(queue);
            }
        }
    }

    private <T> void run(Check<T> check, Queue<Check<?>> queue) {
        var waiting = new ArrayList<Queue<Check<?>>>();
        running.put(check.subject(), waiting);
        Consumer<T> done = result -> {
            check.done().accept(result);
            running.remove(check.subject());
            queue.remove();
            waiting.add(queue);
            waiting.forEach(this::advance);
        };
        if (check.isBrief()) {
            workers.runBriefly(check.task(), done);
        } else {
            workers.run(check.task(), done);
        }
    }
}
