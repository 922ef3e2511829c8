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

/** A piece that vanishes from a disk, with no checksum failing, is noticed by an inspection, and repaired unaided. */
class AbsentPieceTest {
    private static final int BATCHES = 3;

    @ParameterizedTest
    @CsvSource({
        "false, false, false",
        "false, true, false",
        "true, false, false",
        "true, true, false",
        "false, true, true"
    })
    void anAbsentPieceIsNoticedAndRepaired(boolean wasRepaired, boolean withItsEntry, boolean restarts) {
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

        List<Disk.Entry> pieces = piecesOn(node);
        Disk.Entry lost = index.get(1);
        var writes = new Writes().delete(StorageTable.PIECES.key(lost.decode(BatchKey::read)));
        node.markFaulty();
        node.disk().tamper(withItsEntry ? writes.delete(lost.key().array()) : writes);

        assertThatThrownBy(() -> StorageInventory.requireComplete(node.disk().inspect()))
                .isInstanceOf(UnreadableDataException.class)
                .hasMessageContaining("absent");
        List<Disk.Entry> others = piecesOn(node);
        layer.world.runUntil(() -> !node.isReady(), 11 * layer.lifetimeMillis());
        assertThat(node.hasStoppedOnUnreadableData()).isFalse();
        if (restarts) {
            layer.await(() -> followedHeight(node) == 0);
            node.restart();
        }
        layer.world.runUntil(
                () -> {
                    assertThat(piecesOn(node)).containsAll(others);
                    return node.isReady();
                },
                layer.lifetimeMillis() + 30_000);

        assertThat(piecesOn(node)).isEqualTo(pieces);
        StorageInventory.requireComplete(node.disk().inspect());
        assertThat(node.disk().inspect().scan(StorageTable.INDEX.first(), StorageTable.INDEX.end(), 100))
                .hasSize(BATCHES);
    }

    private static long followedHeight(SimNode node) {
        return StorageInventory.of(node.disk().inspect()).height();
    }

    private static List<Disk.Entry> piecesOn(SimNode node) {
        return node.disk().inspect().scan(StorageTable.PIECES.first(), StorageTable.PIECES.end(), 100);
    }
}
