package granary.execution.scenario;

import granary.protocol.port.Workers;
import granary.testbed.sim.NodeFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Keeps a node's background tasks from starting until the test lets them. */
final class HeldBackground {
    private final List<Runnable> held = new ArrayList<>();
    private boolean released;

    NodeFactory around(NodeFactory program) {
        return (identity, host, disk) -> program.create(identity, host.with(around(host.workers())), disk);
    }

    void release() {
        released = true;
        held.forEach(Runnable::run);
        held.clear();
    }

    private Workers around(Workers workers) {
        return new Workers() {
            @Override
            public <T> void run(Supplier<T> task, Consumer<T> done) {
                workers.run(task, done);
            }

            @Override
            public <T> void runInBackground(Supplier<T> task, Consumer<T> done) {
                if (released) {
                    workers.runInBackground(task, done);
                } else {
                    held.add(() -> workers.runInBackground(task, done));
                }
            }
        };
    }
}
