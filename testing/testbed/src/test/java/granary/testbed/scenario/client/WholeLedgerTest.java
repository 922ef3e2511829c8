package granary.testbed.scenario.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.Answer;
import granary.protocol.genesis.Timing;
import granary.protocol.message.ClientMessage;
import granary.protocol.message.Message;
import granary.protocol.message.StorageMessage;
import granary.protocol.transaction.Transaction;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimMessage;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Clients against the real layers at full size, with every checker watching. All times are simulated. */
class WholeLedgerTest {
    private final Simulation ledger = new Simulation(
                    11, new TestGenesis(NetworkSize.FULL, Timing.STANDARD, TestGenesis.ACCOUNTS))
            .start()
            .awaitReady();
    private final SimWorld world = ledger.world();
    private final List<CompletableFuture<Long>> waitsMillis = new ArrayList<>();

    enum Failure {
        CRASH,
        PAUSE,
        CENSOR
    }

    @ParameterizedTest
    @EnumSource
    void everyTransferIsSavedWithinTheBoundWhenEveryDisperserAmongTwentyStorageNodesAndFourExecutorsFailAtOnce(
            Failure failure) {
        load(2000);

        List<SimNode> faulty = Stream.concat(
                        Stream.concat(world.genesis().dispersers().stream().map(world::node), ledger.storage().stream())
                                .distinct()
                                .limit(20),
                        ledger.execution().stream().limit(4))
                .toList();
        switch (failure) {
            case CRASH -> faulty.forEach(SimNode::crash);
            case PAUSE -> faulty.forEach(SimNode::pause);
            case CENSOR ->
                world.links()
                        .rewrite(
                                envelope -> faulty.contains(envelope.from()) ? censored(envelope) : envelope.message());
        }
        load(3500);

        assertThat(waitsMillis.stream().mapToLong(ledger::await).max().orElseThrow())
                .isLessThanOrEqualTo(1300);
    }

    /** Storage nodes keep their pieces and acknowledgements to themselves, and executors send seals without the results. */
    private static Message censored(SimMessage envelope) {
        return switch (envelope.message()) {
            case ClientMessage.Outcomes outcomes -> new ClientMessage.Outcomes(outcomes.seal(), List.of());
            case StorageMessage _ -> null;
            default -> envelope.message();
        };
    }

    private void load(long millis) {
        for (long elapsed = 0; elapsed < millis; elapsed += 10) {
            long sentMillis = world.elapsedMillis();
            Transaction transfer = ledger.transfer(waitsMillis.size() % TestGenesis.MEMBERS, 49, 1);
            waitsMillis.add(ledger.submit(transfer, Simulation.TIMEOUT_MILLIS)
                    .thenApply(answer ->
                            answer instanceof Answer.Settled ? world.elapsedMillis() - sentMillis : Long.MAX_VALUE));
            world.runFor(10);
        }
    }
}
