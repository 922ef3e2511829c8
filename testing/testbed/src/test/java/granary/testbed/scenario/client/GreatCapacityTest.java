package granary.testbed.scenario.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.Answer;
import granary.protocol.chain.Block;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.Timing;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;
import granary.testkit.Slow;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The windows of the client, the disperser, the holders, the orderers and the executors all grow with the capacity. */
class GreatCapacityTest {
    private static final int TRANSFERS = 40_000;

    @Test
    @Slow(seconds = 20)
    void oneMembersDumpRunsInHeavierBlocksAndAllByTheShortcut() {
        Capacity capacity = Capacity.sharedEqually(4 * Capacity.STANDARD_PER_SECOND, TestGenesis.MEMBERS, 4, 4);
        Simulation ledger = new Simulation(1, new TestGenesis(NetworkSize.SMALL, Timing.STANDARD, capacity))
                .start()
                .awaitReady();
        ledger.save(ledger.transfer(0, 1, 1));

        List<CompletableFuture<Answer>> answers = Stream.generate(
                        () -> ledger.submit(ledger.transfer(0, 1, 1), Simulation.TIMEOUT_MILLIS))
                .limit(TRANSFERS)
                .toList();

        int mostInABlock = answers.stream()
                .mapToInt(answer -> ((Answer.Settled) ledger.await(answer))
                        .receipt()
                        .block()
                        .record()
                        .results())
                .max()
                .orElseThrow();
        assertThat(mostInABlock).isGreaterThan(Block.STANDARD_WEIGHT);
        assertThat(ledger.clientOf(0).process().monitor().metric("client.in_own_lane"))
                .isZero();
        assertThat(ledger.balance(1)).isEqualTo(TestGenesis.OPENING_BALANCE + TRANSFERS + 1);
    }
}
