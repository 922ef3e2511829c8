package granary.testbed.sim;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.Message;
import granary.protocol.port.Machine;
import granary.protocol.volume.BackgroundPace;
import granary.protocol.volume.BackgroundPace.Tally;
import java.util.function.Consumer;
import java.util.function.Function;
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
