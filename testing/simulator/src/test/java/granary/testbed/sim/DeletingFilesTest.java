package granary.testbed.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.protocol.crypto.Hash;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.Volumes;
import granary.protocol.message.Message;
import granary.protocol.port.Disk;
import granary.protocol.port.ImmutableFiles.Name;
import granary.protocol.port.Machine;
import granary.protocol.port.Writes;
import granary.protocol.rows.ClosedHistory;
import granary.protocol.rows.ClosedRows;
import granary.protocol.rows.FileInventory;
import granary.protocol.rows.LostRowsException;
import granary.protocol.rows.RowCheck;
import granary.protocol.rows.RowLayout;
import granary.protocol.rows.TieredDisk;
import granary.protocol.rows.VolumeLayout;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Deleting listed files is one step, wherever the power fails. Each file here has one row. */
class DeletingFilesTest {
    private static final String KIND = "rows";
    private static final int FILES = 6;
    private static final Name FLOOR = new Name(KIND, 4);
    private static final VolumeLayout LAYOUT = new VolumeLayout(KIND, Hash.ZERO, List.of(1), new Volumes(1), false);

    private final SimWorld world = new SimWorld(1, NetworkSize.SMALL);
    private final SimNode node = world.start(NodeId.storage(0), (_, host, database) -> {
        TieredDisk disk = new TieredDisk(database).with(LAYOUT);
        return new Keeper(disk, new ClosedHistory(host, disk, List.of(new Rows(LAYOUT, FILES))));
    });
    private final SimFiles files = node.disk().files();

    private record Keeper(Disk disk, ClosedHistory history) implements Machine {
        @Override
        public void start() {
            history.start();
        }

        @Override
        public void receive(Peer sender, Message message) {}
    }

    /** Nobody can supply these rows, so a damaged file stays so. */
    private record Rows(RowLayout layout, long closedBelow) implements ClosedRows {
        @Override
        public boolean holds(long number) {
            return true;
        }

        @Override
        public RowCheck check(long number) {
            return RowCheck.NONE;
        }

        @Override
        public RowCheck examination(long number) {
            throw new LostRowsException(layout.nameOf(number));
        }
    }

    @BeforeEach
    void fileTheRows() {
        var rows = new Writes();
        IntStream.range(0, FILES).forEach(number -> rows.put(LAYOUT.firstKey(1, number), new byte[] {(byte) number}));
        node.disk().tamper(rows);
        world.runUntil(() -> node.monitor().metric("history.files_filed") == FILES);
        world.runFor(100);
        node.disk().writeBack();
    }

    @Test
    void aLossOfPowerLeavesAllTheFilesOrNone() {
        SimDisk.Copy whole = node.disk().copy();
        var kept = new TreeSet<Integer>();
        for (int millis = 0; millis < 30; millis++) {
            node.rollBack(whole);
            world.runFor(100);
            keeper().history().deleteBelow(FLOOR);
            world.runFor(millis);

            node.cutPower();
            node.start();
            world.runFor(3000);

            kept.add(files.durable().size());
            assertThat(node.monitor().metric("history.files_damaged")).isZero();
        }
        assertThat(kept).containsExactly(2, FILES);
    }

    @Test
    void aFileThatComesBackIsDeletedAgainAndAFloorNeverFalls() {
        SimFiles.Contents first = files.durable().get(LAYOUT.nameOf(3));
        keeper().history().deleteBelow(FLOOR);
        keeper().history().deleteBelow(LAYOUT.nameOf(1));
        world.runFor(100);
        files.tamper(LAYOUT.nameOf(3), first.bytes().array());

        node.restart();
        world.runFor(3000);

        assertThat(files.durable()).containsOnlyKeys(FLOOR, LAYOUT.nameOf(5));
    }

    @Test
    void aDeletedRowIsLostAndNeverAbsentButOnlyKeptFilesAreRepaired() {
        files.rot(LAYOUT.nameOf(2), 0);
        files.remove(FLOOR);
        world.runUntil(() -> keeper().history().damaged().count() == 2, 15_000);

        keeper().history().deleteBelow(FLOOR);
        world.runFor(100);
        node.restart();
        world.runFor(100);

        assertThatThrownBy(() -> keeper().disk().get(LAYOUT.firstKey(1, 0))).isInstanceOf(LostRowsException.class);
        assertThat(keeper().disk().get(LAYOUT.firstKey(1, 5))).containsExactly(5);
        world.runFor(3000);
        assertThat(keeper().history().damaged().numbersOf(KIND)).containsExactly(FLOOR.number());
        assertThat(FileInventory.flawedFiles(node.disk().inspect(), Map.of())).containsExactly("rows 4 is missing");
    }

    /** B3151. The node counts as intact from then on, which a loss of power must not undo. */
    @Test
    void aDamagedFileIsForgottenOnlyOnceTheFloorAboveItIsSynced() {
        files.remove(LAYOUT.nameOf(2));
        world.runUntil(() -> keeper().history().damaged().count() == 1, 15_000);

        keeper().history().deleteBelow(FLOOR);
        world.runUntil(() -> keeper().history().damaged().count() == 0);
        node.cutPower();
        node.start();

        assertThat(keeper().history().floorOf(KIND)).isEqualTo(FLOOR.number());
    }

    private Keeper keeper() {
        return node.machine(Keeper.class);
    }
}
