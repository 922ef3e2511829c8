package granary.testbed.scenario.statement;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.ClientMachine;
import granary.testbed.sim.SimClient;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.TestGenesis;
import java.util.ArrayList;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Honest processes of one member each read sixteen feeds at a time, as a journal that is recovering does, across a short outage. */
class BusyReadersTest {
    private static final int FEEDS_AT_ONCE = 16;

    @Test
    void requestsThatAMembersQuotaHasNoRoomForAreAllAnsweredInTheEnd() {
        var indexed = IndexedLedger.withIndexers(7);
        TestGenesis keys = indexed.world.keys();
        indexed.pay(3);
        var answers = new ArrayList<Optional<?>>();
        indexed.ledger.execution().forEach(SimNode::pause);
        for (int process = 0; process < 40; process++) {
            SimClient<ClientMachine> client = indexed.world.startClient(
                    1, host -> new ClientMachine(keys.verifier(), 1, keys.memberSigner(1), host));
            client.run(() -> {
                for (int each = 0; each < 64; each++) {
                    client.machine().feed(0, 0, 0, 10_000, answers::add);
                    client.machine().account(0, 10_000, answers::add);
                }
            });
        }
        indexed.world.runFor(3000);
        indexed.ledger.execution().forEach(SimNode::resume);
        indexed.world.runFor(7100);

        assertThat(answers).hasSize(40 * 128).allMatch(Optional::isPresent);
        assertThat(indexed.ledger.execution())
                .anyMatch(executor -> executor.monitor().metric("requests_refused") > 0)
                .allMatch(executor -> executor.monitor().metric("blamed.over-quota") == 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 40})
    void anHonestMemberIsNotSaidToMisbehave(int processes) {
        var indexed = IndexedLedger.withIndexers(7);
        TestGenesis keys = indexed.world.keys();
        indexed.pay(3);
        for (int process = 0; process < processes; process++) {
            SimClient<ClientMachine> client = indexed.world.startClient(
                    1, host -> new ClientMachine(keys.verifier(), 1, keys.memberSigner(1), host));
            indexed.world.after(
                    500,
                    () -> client.run(() -> {
                        for (int feed = 0; feed < FEEDS_AT_ONCE; feed++) {
                            client.machine().feed(0, 0, 0, 10_000, _ -> {});
                        }
                    }));
        }
        indexed.world.runFor(400);
        indexed.ledger.execution().forEach(SimNode::pause);
        indexed.world.runFor(3000);
        indexed.ledger.execution().forEach(SimNode::resume);
        indexed.world.runFor(5000);

        assertThat(indexed.ledger.execution().stream()
                        .mapToLong(executor -> executor.monitor().metric("blamed.over-quota"))
                        .sum())
                .as("times that the honest member was blamed")
                .isZero();
    }
}
