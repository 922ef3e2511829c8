package granary.execution.scenario;

import granary.protocol.message.ChainMessage.AncestorsRequest;
import granary.protocol.port.Host;
import granary.protocol.port.ImmutableFiles.Name;
import granary.protocol.port.Workers;
import granary.testbed.sim.SimNode;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** B2443. One attempt at a lost file finds out which blocks to fetch, and another writes the file once they have come. */
class StalledRepairTest {
    private final AgedLayer aged = new AgedLayer(8, 3);
    private final SimNode node = aged.node;
    private long stallMillis;
    private boolean hasAsked;

    @Test
    void aStallDuringTheFirstAttemptDoesNotPutOffTheSecond() {
        node.wrap(program -> (identity, host, disk) -> program.create(identity, host.with(stalling(host)), disk));
        node.restart();
        Name file = aged.awaitFile("chain");
        aged.world.links().rewrite(envelope -> {
            hasAsked |= envelope.from().equals(node) && envelope.message() instanceof AncestorsRequest;
            return envelope.message();
        });

        node.disk().files().remove(file);
        aged.awaitMetric(node, "history.files_damaged", 1);
        stallMillis = 2000;
        aged.world.runUntil(() -> hasAsked);
        stallMillis = 0;

        aged.world.allowWaitsOf(10_000);
        aged.awaitMetric(node, "history.files_repaired", 1);
    }

    private Workers stalling(Host host) {
        return new Workers() {
            @Override
            public <T> void run(Supplier<T> task, Consumer<T> done) {
                host.workers().run(task, done);
            }

            @Override
            public <T> void runInBackground(Supplier<T> task, Consumer<T> done) {
                host.clock().after(stallMillis, () -> host.workers().runInBackground(task, done));
            }
        };
    }
}
