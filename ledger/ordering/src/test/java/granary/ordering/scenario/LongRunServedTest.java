package granary.ordering.scenario;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.chain.BlockHeader;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Promise 5: progress returns with the quorum. The orderers start on the disks that a long run of notarized blocks without
 * a finalization leaves, as when the liars vote for all but finality while one honest orderer is away. A view takes a tick,
 * so 31,000 of them take 52 minutes.
 */
class LongRunServedTest {
    private final SimWorld world = new SimWorld(1, NetworkSize.SMALL);

    @Test
    void followersAndEmptyOrderersGetPastTheRunOnceItIsFinal() {
        var run = UnfinalizedRun.of(world, 31_000, AvailabilityCertificate.EMPTY);
        List<SimNode> orderers = run.orderers();
        BlockHeader last = run.last();
        orderers.forEach(SimNode::start);
        world.allowWaitsOf(10_000);
        world.pollUntil(
                () -> "the run to be final",
                () -> orderers.stream().allMatch(node -> node.isReady() && node.height() > last.height()));

        ChainReader.awaitProofOf(last, world, orderers);

        SimNode wiped = orderers.getFirst();
        wiped.wipe();
        world.pollUntil(() -> wiped + " to refill", wiped::isReady);
        // This reader waits in vain for three orderers out of four, at each page of headers.
        world.allowWaitsOf(30_000);
        ChainReader.awaitProofOf(last, world, List.of(wiped));
    }
}
