package granary.ordering.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.ordering.chain.FinalizedChain.Gap;
import granary.ordering.chain.OrderingTable;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.Block;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Timing;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testkit.Slow;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A long run becomes final from the top down. Until its bottom is written, the chain does not show what that ordered. */
@Slow
class InterruptedCommitTest {
    private static final int VIEWS = 120;

    private final SimWorld world = new SimWorld(1, new TestGenesis(NetworkSize.SMALL, Timing.STANDARD, 8));
    private final Batches batches = new Batches(world);

    /** All orderers are stopped together, as soon as one disk shows a gap of no more than so many blocks. */
    @ParameterizedTest(name = "at most {0} blocks to go, power cut: {1}")
    @CsvSource({"120, true", "120, false", "60, true", "15, false"})
    void runIsFinishedAfterEveryOrdererStopsWithinItAndNoBatchIsOrderedTwice(int blocksToGo, boolean powerCut) {
        SignedHeader atTheBottom = batches.next(0);
        var run =
                UnfinalizedRun.of(world, VIEWS, view -> view == 1 ? batches.certify(List.of(atTheBottom)) : padding());
        SignedHeader fresh = batches.next(1);
        List<SimNode> orderers = run.orderers();
        List<ScriptedMachine> holders =
                world.genesis().storage().nodes().stream().map(world::scripted).toList();
        keepAcknowledging(holders, List.of(atTheBottom, fresh));
        world.allowWaitsOf(5000);

        orderers.forEach(SimNode::start);
        world.runUntil(() -> orderers.stream().anyMatch(node -> showsGapOfAtMost(blocksToGo, node)));
        orderers.forEach(node -> stop(node, powerCut));
        orderers.forEach(SimNode::start);
        world.pollUntil(() -> "the run to be final", () -> orderers.stream().allMatch(SimNode::isReady));
        world.runFor(1000);

        assertThat(world.wallMillis()).isLessThan(atTheBottom.header().expiryMillis());
        for (SimNode node : orderers) {
            List<Block> chain = OrderingTable.FINAL_BLOCKS.all(node.disk().inspect(), Block::read);
            assertThat(chain.get(VIEWS - 1).header()).isEqualTo(run.last());
            assertThat(chain.stream().flatMap(block -> block.batches().stream()))
                    .containsExactly(atTheBottom.header(), fresh.header());
        }
    }

    private void keepAcknowledging(List<ScriptedMachine> holders, List<SignedHeader> held) {
        for (int index = 0; index < holders.size(); index++) {
            holders.get(index).sendToAll(world.genesis().ordering().nodes(), batches.acknowledged(index, held));
        }
        world.after(50, () -> keepAcknowledging(holders, held));
    }

    private static boolean showsGapOfAtMost(int blocks, SimNode node) {
        return OrderingTable.GAPS.all(node.disk().inspect(), Gap::read).stream()
                .anyMatch(gap -> gap.blocks() <= blocks);
    }

    /** A power cut keeps what the disk has shown, since losing all of it would only begin the commit again. */
    private static void stop(SimNode node, boolean powerCut) {
        if (powerCut) {
            node.disk().writeBack();
            node.cutPower();
        } else {
            node.crash();
        }
    }

    /** This is more than a leader may propose, so that a short run takes eleven writes, and views pass meanwhile. */
    private static AvailabilityCertificate padding() {
        return new AvailabilityCertificate(List.of(), Collections.nCopies(6000, Hash.ZERO), List.of());
    }
}
