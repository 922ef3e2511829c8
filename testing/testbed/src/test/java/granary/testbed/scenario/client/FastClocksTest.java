package granary.testbed.scenario.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.Answer;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Signer;
import granary.protocol.register.Hold;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clocks are trusted for progress only. Here some honest orderers take a wrong time from one source, for ten seconds. */
class FastClocksTest {
    private static final long HOUR_MILLIS = 3_600_000;

    private final Simulation ledger =
            new Simulation(1, new TestGenesis(NetworkSize.SMALL)).start().awaitReady();
    private final SimWorld world = ledger.world();

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void aHoldLastsUntilItsTrueExpiry(int wrongOrderers) {
        Signer payer = world.keys().accountSigner(0);
        var body = new TransactionBody(
                TransactionBody.networkTag(world.genesis()),
                TransactionId.at(world.wallMillis(), world.random()),
                0,
                List.of(payer.publicKey()),
                List.of(new Operation.PlaceHold(0, 1, 500, 1, 1, world.wallMillis() + HOUR_MILLIS)),
                Bytes.EMPTY);
        ledger.save(Transaction.signAlone(world.genesis(), body, payer));

        ledger.ordering().subList(0, wrongOrderers).forEach(orderer -> orderer.setClockSkew(2 * HOUR_MILLIS));
        world.runFor(10_000);
        ledger.ordering().forEach(orderer -> orderer.setClockSkew(0));
        world.runFor(10_000);

        assertThat(ledger
                        .checkers()
                        .model()
                        .records()
                        .all(ledger.execution().getFirst().height())
                        .stream()
                        .filter(Hold.class::isInstance)
                        .map(record -> ((Hold) record).state()))
                .as("a hold with nearly an hour to run")
                .containsExactly(Hold.State.ACTIVE);
    }

    @Test
    void executorsSayWhyTheyWaitAndGoOnOnceTheTimeHasCome() {
        ledger.ordering().forEach(orderer -> orderer.setClockSkew(60_000));
        world.runFor(2000);
        ledger.ordering().forEach(orderer -> orderer.setClockSkew(0));
        world.runFor(10_000);

        assertThat(ledger.execution())
                .allSatisfy(executor -> assertThat(executor.status().toString()).contains("dated in the future"));

        world.runFor(60_000);
        assertThat(ledger.await(ledger.submit(ledger.transfer(0, 1, 1), 5000))).isInstanceOf(Answer.Settled.class);
    }

    @Test
    void anExecutorWhoseOwnClockIsSlowKeepsUpWithItsPeers() {
        SimNode slow = ledger.execution().getFirst();
        slow.setClockSkew(-HOUR_MILLIS);
        world.runFor(10_000);
        long height = ledger.execution().getLast().height();
        world.runFor(1000);

        assertThat(slow.height()).isGreaterThanOrEqualTo(height);
    }

    @Test
    void anExecutorWhoseOwnClockIsSlowStaysReady() {
        SimNode slow = ledger.execution().getFirst();
        slow.setClockSkew(-HOUR_MILLIS);

        assertThat(world.reaches(() -> !slow.isReady(), 10_000)).isFalse();
    }
}
