package granary.testbed.scenario.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.ClientMachine;
import granary.client.answer.AccountReading;
import granary.client.peer.ExecutorSelector;
import granary.protocol.genesis.Timing;
import granary.protocol.message.ClientMessage.LeavesRequest;
import granary.protocol.message.ClientMessage.Lookup;
import granary.protocol.message.ClientMessage.Reply;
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
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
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
        readPast(liars, (account, answer) -> ledger.clientOf(0).account(account, 30_000, answer));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void soAreThoseThatShareARequest(int liars) {
        var client = world.startClient(
                0,
                host -> new ClientMachine(
                        world.keys().verifier(), 0, world.keys().memberSigner(0), host));
        readPast(
                liars,
                (account, answer) -> client.run(() -> client.machine().accountWithOthers(account, 30_000, answer)));
    }

    private void readPast(int liars, BiConsumer<Integer, Consumer<Optional<AccountReading>>> read) {
        sitOnReads(ExecutorSelector.order(world.genesis(), 0).subList(0, liars).stream()
                .map(world::node)
                .toList());
        var waits = new ArrayList<Long>();
        var unanswered = new ArrayList<Long>();

        // Twenty balances, once a second, for a minute.
        for (int second = 0; second < 60; second++) {
            long askedMillis = world.elapsedMillis();
            for (int account = 0; account < 20; account++) {
                read.accept(
                        account,
                        answer -> (answer.isPresent() ? waits : unanswered).add(world.elapsedMillis() - askedMillis));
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
            if (envelope.message() instanceof Reply found) {
                if (!liars.contains(envelope.from())) {
                    world.after(10, () -> world.links().inject(envelope));
                } else if (envelope.from().equals(liars.getFirst())) {
                    kept.put(found.request(), envelope);
                }
                return true;
            }
            long request = switch (envelope.message()) {
                case Lookup lookup -> lookup.request();
                case LeavesRequest shared -> shared.request();
                default -> -1;
            };
            if (!liars.contains(envelope.to()) && kept.containsKey(request)) {
                world.links().inject(kept.remove(request));
            }
            return false;
        });
    }
}
