package granary.testbed.sim;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.crypto.Hash;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.Volumes;
import granary.protocol.message.Message;
import granary.protocol.port.Machine;
import granary.protocol.port.Writes;
import granary.protocol.rows.ClosedHistory;
import granary.protocol.rows.ClosedRows;
import granary.protocol.rows.RowCheck;
import granary.protocol.rows.RowLayout;
import granary.protocol.rows.TieredDisk;
import granary.protocol.rows.VolumeLayout;
import granary.protocol.volume.BackgroundPace;
import granary.protocol.volume.BackgroundPace.Tally;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BackgroundPaceTest {
    private static final int MIB = 1 << 20;

    private final SimWorld world = new SimWorld(1, NetworkSize.SMALL);

    /** The slices that each kind of work has finished. */
    private final long[] slices = new long[2];

    @Test
    void onACrowdedMachineAllWorkSharesOneRateAndNoneStarves() {
        start(tally -> tally.addBytes(8 * MIB), tally -> tally.addRows(4096, 0)).setCrowded(true);

        world.runFor(10_000);

        assertThat(8 * slices[0] + slices[1]).as("MiB").isBetween(140L, 180L);
        assertThat(slices[1]).isBetween(slices[0] - 2, slices[0] + 2);
    }

    @Test
    void aMachineWithRoomHoldsNothingBack() {
        start(tally -> tally.addBytes(64 * MIB), _ -> {});

        world.runFor(10_000);

        assertThat(slices[0]).isGreaterThan(100);
    }

    /** B3160. Nothing is pruned before it is filed, so a backlog that went on yielding would fill the disks. */
    @Test
    void filingYieldsToACrowdOnlyWhileItKeepsUp() {
        int files = 9;
        var layout = new VolumeLayout("rows", Hash.ZERO, List.of(1), new Volumes(1), false);
        SimNode node = world.create(NodeId.storage(0), (_, host, database) -> new Machine() {
            @Override
            public void start() {
                new ClosedHistory(host, new TieredDisk(database).with(layout), List.of(new Rows(layout, files)))
                        .start();
            }

            @Override
            public void receive(Peer sender, Message message) {}
        });
        var rows = new Writes();
        LongStream.range(0, files).forEach(file -> rows.put(layout.firstKey(1, file), new byte[4 * MIB]));
        node.start();
        node.disk().tamper(rows);
        node.setCrowded(true);

        long[] filedMillis = new long[files + 1];
        for (int filed = 1; filed <= files; filed++) {
            int count = filed;
            world.runUntil(() -> node.monitor().metric("history.files_filed") == count, 60_000);
            filedMillis[filed] = world.elapsedMillis();
        }

        assertThat(3 * (filedMillis[4] - filedMillis[1])).isLessThan(filedMillis[9] - filedMillis[6]);
    }

    private record Rows(RowLayout layout, long closedBelow) implements ClosedRows {
        @Override
        public boolean holds(long number) {
            return true;
        }

        @Override
        public RowCheck check(long number) {
            return RowCheck.NONE;
        }
    }

    private SimNode start(Consumer<Tally> one, Consumer<Tally> other) {
        return world.start(NodeId.storage(0), (_, host, _) -> new Machine() {
            private final BackgroundPace pace = new BackgroundPace(host);

            @Override
            public void start() {
                repeat(0, one);
                repeat(1, other);
            }

            @Override
            public void receive(Peer sender, Message message) {}

            private void repeat(int kind, Consumer<Tally> work) {
                Function<Tally, Long> slice = tally -> {
                    work.accept(tally);
                    return 1L;
                };
                pace.run(host, 10, slice, finished -> {
                    slices[kind] += finished;
                    repeat(kind, work);
                });
            }
        });
    }
}
