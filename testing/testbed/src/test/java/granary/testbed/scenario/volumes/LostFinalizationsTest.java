package granary.testbed.scenario.volumes;

import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.chain.LogTable;
import granary.ordering.chain.OrderingTable;
import granary.protocol.codec.Bytes;
import granary.protocol.genesis.Layer;
import granary.protocol.port.Disk;
import granary.testbed.sim.SimAmendment;
import granary.testbed.sim.SimDisk;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The repair of a chain file fetches lost blocks again, but not lost finalizations, since a later one proves the same blocks. */
class LostFinalizationsTest {
    @Test
    void emptyNodesRefillThoughNobodyHasAFinalizationFromBeforeOrAtTheOpeningBlock() {
        Simulation ledger = Simulation.small(1);
        SimWorld world = ledger.world();
        world.allowWaitsOf(30_000);
        ledger.save(ledger.transfer(0, 1, 5));
        new SimAmendment(world).enact();
        long keptHeight = ledger.save(ledger.transfer(0, 1, 5)).height() + 1;
        world.runFor(4000);
        world.nodes().forEach(SimNode::crash);
        ledger.ordering().forEach(node -> lose(node, OrderingTable.FINALIZATIONS::key, keptHeight));
        ledger.execution().forEach(node -> lose(node, LogTable.FINALIZATIONS::key, keptHeight));
        ledger.start().awaitReady();

        Stream.of(Layer.values()).forEach(layer -> world.nodes(layer).getFirst().wipe());
        world.runFor(10_000);

        ledger.awaitReady().save(ledger.transfer(2, 1, 7));
        assertThat(ledger.balance(1)).isEqualTo(TestGenesis.OPENING_BALANCE + 17);
    }

    private static void lose(SimNode node, LongFunction<byte[]> keyOf, long untilHeight) {
        List<Bytes> lost = LongStream.range(0, untilHeight)
                .mapToObj(keyOf)
                .map(Bytes::wrap)
                .toList();
        SimNode.Snapshot whole = node.snapshot();
        List<Disk.Entry> kept = whole.disk().entries().stream()
                .filter(row -> !lost.contains(row.key()))
                .toList();
        assertThat(kept.size()).isLessThan(whole.disk().entries().size());
        node.rollBack(new SimNode.Snapshot(new SimDisk.Copy(kept, whole.disk().files()), whole.voteMark()));
    }
}
