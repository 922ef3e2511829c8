package granary.storage.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.message.StorageMessage.Repairing;
import granary.testbed.sim.SimDisk;
import granary.testbed.sim.SimNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Every honest disk is lost in turn, each as soon as the last node is ready. All the other faults that the layer allows
 * are liars, who sign, keep nothing and claim to be repairing. Each batch has a bare quorum, and many are ordered late.
 */
class RollingLossTest {
    private static final int[] LIARS = {0, 1, 2};

    private final StorageLayer layer = new StorageLayer(StorageLayer.MEDIUM, LIARS);
    private final List<Certified> batches = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyOrderedBatchCanStillBeRead(boolean restored) {
        for (SimNode node : layer.honest()) {
            SimDisk.Copy old = node.disk().copy();
            IntStream.range(0, 4).forEach(_ -> certifyWithABareQuorum());
            node.rollBack(restored ? old : SimDisk.Copy.EMPTY);
            long deadlineMillis = layer.world.elapsedMillis() + 60_000;
            while (!layer.world.reaches(node::isReady, 500)) {
                assertThat(layer.world.elapsedMillis()).isLessThan(deadlineMillis);
                IntStream.of(LIARS).forEach(rank -> layer.liar(rank).send(node.id(), new Repairing()));
                certifyWithABareQuorum();
            }
        }
        layer.world.runFor(layer.lifetimeMillis());

        assertThat(batches)
                .filteredOn(batch -> layer.chain.hasOrdered(batch.batch()))
                .allMatch(batch -> layer.read(batch).holds())
                .hasSizeGreaterThan(100);
    }

    private void certifyWithABareQuorum() {
        var ready =
                new ArrayList<>(layer.honest().stream().filter(SimNode::isReady).toList());
        Collections.shuffle(ready, layer.world.random());
        int honestSigners = layer.world.genesis().storage().quorum() - LIARS.length;
        Certified batch =
                HandCut.of(layer, batches.size() % LIARS.length).certify(ready.subList(0, honestSigners), LIARS);
        batches.add(batch);
        layer.world.after(layer.world.random().nextLong(layer.lifetimeMillis()), () -> layer.chain.see(batch));
    }
}
