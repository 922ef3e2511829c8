package granary.testbed.scenario.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.peer.ExecutorSelector;
import granary.protocol.genesis.Timing;
import granary.protocol.message.ClientMessage.Found;
import granary.protocol.message.ClientMessage.Lookup;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimMessage;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The executors that a member asks first sit on each of its reads until it turns to an honest executor, and then one of
 * them answers first. Honest executors answer everything, over links that take 10 ms longer.
 */
class StarvedReadsTest {
    private final Simulation ledger = new Simulation(
                    1, new TestGenesis(new NetworkSize(4, 4, 13), Timing.STANDARD, TestGenesis.ACCOUNTS))
            .start()
            .awaitReady();
    private final SimWorld world = ledger.world();

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4})
    void everyReadIsAnsweredInHalfAMinute(int liars) {
        sitOnReads(ExecutorSelector.order(world.genesis(), 0).subList(0, liars).stream()
                .map(world::node)
                .toList());
        var waits = new ArrayList<Long>();
        var unanswered = new ArrayList<Long>();

        // Twenty balances, once a second, for a minute.
        for (int second = 0; second < 60; second++) {
            long askedMillis = world.elapsedMillis();
            for (int account = 0; account < 20; account++) {
                ledger.clientOf(0)
                        .account(
                                account,
                                30_000,
                                answer -> (answer.isPresent() ? waits : unanswered)
                                        .add(world.elapsedMillis() - askedMillis));
            }
            world.runFor(1000);
        }
        world.runFor(30_000);

        assertThat(unanswered.size())
                .as("reads that timed out, while %d were answered", waits.size())
                .isZero();
    }

    private void sitOnReads(List<SimNode> liars) {
        liars.forEach(SimNode::markFaulty);
        Map<Long, SimMessage> kept = new HashMap<>();
        world.links().drop(envelope -> {
            if (envelope.message() instanceof Found found) {
                if (!liars.contains(envelope.from())) {
                    world.after(10, () -> world.links().inject(envelope));
                } else if (envelope.from().equals(liars.getFirst())) {
                    kept.put(found.request(), envelope);
                }
                return true;
            }
            if (envelope.message() instanceof Lookup lookup
                    && !liars.contains(envelope.to())
                    && kept.containsKey(lookup.request())) {
                world.links().inject(kept.remove(lookup.request()));
            }
            return false;
        });
    }
}
