package granary.testbed.scenario.attack;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.ChainSegment;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Timing;
import granary.protocol.message.ChainMessage.Blocks;
import granary.protocol.message.ChainMessage.Tip;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimMessage;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;
import granary.testbed.sim.ledger.Workload;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Orderers that vote honestly, and feed storage true blocks one at a time, each just before it would ask another. */
class DrippingOrderersTest {
    private static final long DRIP_MILLIS = 280;

    private final Simulation ledger =
            new Simulation(1, new TestGenesis(new NetworkSize(10, 12, 4), Timing.STANDARD, TestGenesis.ACCOUNTS));
    private final SimWorld world = ledger.world();

    /** A holder that is five seconds behind signs nothing, and with a third of storage silent every holder is needed. */
    @Test
    void cannotHoldAStorageNodeSoFarBackThatItStopsSigning() {
        ledger.start().awaitReady();
        ledger.ordering().subList(0, 3).forEach(SimNode::markFaulty);
        world.links().drop(envelope -> isFromLiarToStorage(envelope) && envelope.carries(Tip.class));
        world.links().drop(envelope -> isFromLiarToStorage(envelope) && dripsLater(envelope));
        Workload members = new Workload(ledger).start(60);

        long worstLagMillis = 0;
        for (int step = 0; step < 600; step++) {
            world.runFor(100);
            worstLagMillis = Math.max(worstLagMillis, lagOfSlowestHolderMillis());
        }
        world.allowWaitsOf(5000);
        members.finish();

        assertThat(worstLagMillis).isLessThan(5000);
    }

    private long lagOfSlowestHolderMillis() {
        long height = ledger.storage().stream().mapToLong(SimNode::height).min().orElseThrow();
        var chain = ledger.checkers().chain();
        return height == 0
                ? 0
                : chain.tip().timeMillis() - chain.block(height).header().timeMillis();
    }

    private static boolean isFromLiarToStorage(SimMessage envelope) {
        return !envelope.from().isHonest() && envelope.to().isIn(Layer.STORAGE);
    }

    private boolean dripsLater(SimMessage envelope) {
        if (!(envelope.message() instanceof Blocks(ChainSegment all))) {
            return false;
        }
        List<BlockHeader> bridge = Stream.concat(
                        all.blocks().stream().skip(1).map(Block::header), all.bridge().stream())
                .toList();
        var drop = new Blocks(new ChainSegment(all.blocks().subList(0, 1), bridge, all.finalization()));
        world.after(DRIP_MILLIS, () -> world.links().inject(new SimMessage(envelope.from(), envelope.to(), drop)));
        return true;
    }
}
