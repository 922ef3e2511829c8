package granary.testbed.sim.load;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.chain.Vote;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.OrderingMessage;
import granary.protocol.message.StorageMessage;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.cost.Hardware;
import granary.testkit.Slow;
import org.junit.jupiter.api.Test;

/** The cause of B666 by itself: blocks are notarized and not final for two seconds, and no piece of them is forwarded. */
class LateFinalityTest {
    private static final long STALL_MILLIS = 2000;

    /** What the bound allows in a member's own lane, apart from faulty leaders and execution. */
    private static final long OWN_LANE_MILLIS = 1100;

    @Test
    @Slow
    void theBacklogIsFetchedDuringTheStall() {
        assertThat(longestWaitMillis(true)).isLessThanOrEqualTo(STALL_MILLIS + OWN_LANE_MILLIS);
        assertThat(longestWaitMillis(false))
                .as("with no word of the notarized blocks")
                .isGreaterThan(STALL_MILLIS + OWN_LANE_MILLIS + 520);
    }

    private static double longestWaitMillis(boolean announced) {
        var run = new LoadRun(LoadPlan.of(Hardware.links(40, 150), 15_000, 3)
                .withSize(NetworkSize.SMALL)
                .withWeight(8)
                .withDispersers(0));
        SimNetwork links = run.world().links();
        run.at(500, () -> {
            links.drop(envelope -> !announced && envelope.carries(ChainMessage.Notarized.class));
            SimNetwork.Rule stall = links.drop(envelope -> envelope.carries(StorageMessage.Forwarded.class)
                    || (envelope.message() instanceof OrderingMessage.Cast(var vote)
                            && vote.statement().choice() == Vote.Choice.FINALIZE));
            run.world().after(STALL_MILLIS, stall::lift);
        });
        return run.run().waits().maxMillis();
    }
}
