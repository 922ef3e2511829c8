package granary.testbed.scenario.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.NodeId;
import granary.protocol.message.StorageMessage.LaneShared;
import granary.testbed.scenario.client.Stage.Call;
import granary.testbed.sim.NetworkSize;
import java.util.List;
import org.junit.jupiter.api.Test;

/** How far a client in its own lane believes the holders that other processes use that lane too. */
class LaneShareTest {
    private final Stage stage = new Stage(new NetworkSize(4, 60, 4));

    @Test
    void twentyHoldersCannotSlowTheClientAndTwentyOneCanOnlyForAWhile() {
        stage.scripted(stage.disperser()).process().crash();
        stage.load(500);
        List<NodeId> holders = stage.genesis.storage().nodesExcept(stage.disperser());

        holders.subList(0, 20).forEach(this::claimACrowd);
        assertThat(longestWait(2000)).isLessThanOrEqualTo(500);

        claimACrowd(holders.get(20));
        assertThat(longestWait(2000)).isBetween(4000L, 9000L);

        stage.world.runFor(LaneShared.memoryMillis(stage.genesis.timing()));
        assertThat(longestWait(2000)).isLessThanOrEqualTo(500);
    }

    private void claimACrowd(NodeId holder) {
        stage.client.run(() -> stage.client.machine().receive(holder, new LaneShared(Integer.MAX_VALUE)));
    }

    private long longestWait(long loadMillis) {
        List<Call> calls = stage.load(loadMillis);
        stage.world.allowWaitsOf(10_000);
        stage.awaitAnswers();
        return calls.stream().mapToLong(call -> call.tookMillis).max().orElseThrow();
    }
}
