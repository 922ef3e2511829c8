package granary.storage.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.protocol.port.Disk;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.Writes;
import granary.storage.StorageInventory;
import granary.storage.store.BatchKey;
import granary.storage.store.StorageTable;
import granary.testbed.sim.SimNode;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A piece that vanishes from a disk, with no checksum failing, is noticed by the scrubber and by an inspection. */
class AbsentPieceTest {
    private static final int BATCHES = 3;

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void anAbsentPieceIsNoticed(boolean wasRepaired, boolean withItsEntry) {
        var layer = new StorageLayer(StorageLayer.SMALL, 0);
        SimNode node = layer.node(1);
        for (int batch = 0; batch < BATCHES; batch++) {
            HandCut.of(layer, 0).order(layer.honest());
        }
        if (wasRepaired) {
            node.wipe();
            layer.world.allowWaitsOf(30_000);
            layer.await(node::isReady);
        }
        layer.world.runFor(layer.lifetimeMillis());
        node.disk().writeBack();
        Disk disk = node.disk().inspect();
        StorageInventory.requireComplete(disk);
        List<Disk.Entry> index = disk.scan(StorageTable.INDEX.first(), StorageTable.INDEX.end(), 100);
        assertThat(index).hasSize(BATCHES);

        Disk.Entry lost = index.get(1);
        var writes = new Writes().delete(StorageTable.PIECES.key(lost.decode(BatchKey::read)));
        node.markFaulty();
        node.disk().tamper(withItsEntry ? writes.delete(lost.key().array()) : writes);

        assertThatThrownBy(() -> StorageInventory.requireComplete(node.disk().inspect()))
                .isInstanceOf(UnreadableDataException.class)
                .hasMessageContaining("absent");
        layer.world.runUntil(node::hasStoppedOnUnreadableData, 11 * layer.lifetimeMillis());
    }
}
