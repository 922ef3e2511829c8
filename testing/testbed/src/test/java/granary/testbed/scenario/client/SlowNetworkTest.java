package granary.testbed.scenario.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.Answer;
import granary.execution.ExecutionTuning;
import granary.protocol.codec.Bytes;
import granary.protocol.genesis.Timing;
import granary.protocol.message.ChunkQuery;
import granary.protocol.message.ExecutionMessage.Chunk;
import granary.protocol.message.ExecutionMessage.ChunkRequest;
import granary.protocol.message.StorageMessage.PiecesAnswer;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimMessage;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** SECURITY.md asks, for progress, only that messages eventually take less than four seconds. */
class SlowNetworkTest {
    @ParameterizedTest
    @ValueSource(ints = {1500, 2100, 3900})
    void aTransferIsSavedWhenEveryMessageTakesLessThanFourSeconds(int delayMillis) {
        var keys = new TestGenesis(NetworkSize.SMALL, Timing.STANDARD, TestGenesis.ACCOUNTS);
        Simulation ledger = new Simulation(1, keys).start().awaitReady();
        SimWorld world = ledger.world();
        world.links().drop(envelope -> {
            world.after(delayMillis, () -> world.links().inject(envelope));
            return true;
        });
        world.runFor(120_000);
        world.allowWaitsOf(300_000);

        Answer answer = ledger.await(ledger.submit(ledger.transfer(0, 1, 5), 280_000));

        assertThat(answer).as(world.describeNodes()).isInstanceOf(Answer.Settled.class);
    }

    /** The member's disperser is among the dead, so its client must date its own batches. */
    @ParameterizedTest
    @ValueSource(ints = {0, 3990})
    void transfersAreSavedAndReadWithANodeOfEachLayerDownAndTheOthersStayReady(int leastDelayMillis) {
        var keys = new TestGenesis(NetworkSize.SMALL, Timing.STANDARD, TestGenesis.ACCOUNTS);
        Simulation ledger = new Simulation(2, keys).start().awaitReady();
        SimWorld world = ledger.world();
        long before = ledger.balance(0);
        world.links().drop(envelope -> {
            world.after(
                    world.random().nextInt(leastDelayMillis, 3991),
                    () -> world.links().inject(envelope));
            return true;
        });
        List.of(
                        ledger.ordering().getFirst(),
                        ledger.disperser(0),
                        ledger.execution().getFirst())
                .forEach(SimNode::crash);
        world.runFor(120_000);
        world.allowWaitsOf(150_000);

        for (int i = 0; i < 3; i++) {
            assertThat(ledger.save(ledger.transfer(0, 1, 5))).isInstanceOf(Answer.Settled.class);
        }

        assertThat(ledger.balance(0)).isEqualTo(before - 15);
        for (int second = 0; second < 30; second++) {
            world.runFor(1000);
            assertThat(world.nodes()).filteredOn(SimNode::isUp).allMatch(SimNode::isReady);
        }
    }

    /** It is sent no pieces, which stands for a history that would take hours to replay. */
    @ParameterizedTest
    @ValueSource(ints = {1500, 3990})
    void aWipedExecutorTakesASnapshot(int delayMillis) {
        var keys = new TestGenesis(NetworkSize.SMALL, Timing.STANDARD, TestGenesis.ACCOUNTS);
        Simulation ledger =
                new Simulation(1, keys, ExecutionTuning.STANDARD).start().awaitReady();
        SimWorld world = ledger.world();
        for (int i = 0; i < 700; i++) {
            var _ = ledger.submit(ledger.transfer(0, 1, 1), Simulation.TIMEOUT_MILLIS);
            world.runFor(100);
        }
        SimNode executor = ledger.execution().getFirst();
        executor.crash();
        executor.wipe();
        world.links().drop(envelope -> {
            if (envelope.to() != executor || !envelope.carries(PiecesAnswer.class)) {
                world.after(delayMillis, () -> world.links().inject(envelope));
            }
            return true;
        });

        executor.start();

        world.runUntil(() -> executor.monitor().metric("snapshot.adopted") > 0, 120_000);
    }

    /** The liar's messages take no time. It offers a true seal from the ledger's first seconds, and serves nothing. */
    @ParameterizedTest
    @ValueSource(ints = {1500, 3990})
    void aQuickLiarsOldOfferDoesNotKeepItFromTheSnapshot(int delayMillis) {
        var keys = new TestGenesis(NetworkSize.SMALL, Timing.STANDARD, TestGenesis.ACCOUNTS);
        Simulation ledger =
                new Simulation(1, keys, ExecutionTuning.STANDARD).start().awaitReady();
        SimWorld world = ledger.world();
        SimNode executor = ledger.execution().getFirst();
        SimNode liar = ledger.execution().getLast();
        world.runFor(3000);
        Bytes oldOffer = offerOf(liar, executor, world);
        for (int i = 0; i < 700; i++) {
            var _ = ledger.submit(ledger.transfer(0, 1, 1), Simulation.TIMEOUT_MILLIS);
            world.runFor(100);
        }
        executor.crash();
        executor.wipe();
        world.links().drop(envelope -> {
            if (envelope.to() == liar && envelope.message() instanceof ChunkRequest(long request, ChunkQuery wanted)) {
                Chunk answer =
                        wanted instanceof ChunkQuery.Head ? new Chunk(request, 0, 1, oldOffer) : Chunk.refusal(request);
                world.after(1, () -> world.links().inject(new SimMessage(liar, executor, answer)));
            } else if (envelope.to() != executor || !envelope.carries(PiecesAnswer.class)) {
                world.after(delayMillis, () -> world.links().inject(envelope));
            }
            return true;
        });

        executor.start();

        world.runUntil(() -> executor.monitor().metric("snapshot.adopted") > 0, 120_000);
    }

    /** To fetch missing pieces once the block is final would take two more messages, and make its seal too old. */
    @ParameterizedTest
    @ValueSource(ints = {3500, 3990})
    void aBusyLedgerIsReadWithAThirdOfStorageDown(int delayMillis) {
        var keys = new TestGenesis(new NetworkSize(4, 12, 4), Timing.STANDARD, TestGenesis.ACCOUNTS);
        Simulation ledger =
                new Simulation(1, keys, ExecutionTuning.STANDARD).start().awaitReady();
        SimWorld world = ledger.world();
        ledger.storage().reversed().stream()
                .filter(node -> node != ledger.disperser(0))
                .limit(world.genesis().storage().faults())
                .forEach(SimNode::crash);
        world.links().drop(envelope -> {
            world.after(delayMillis, () -> world.links().inject(envelope));
            return true;
        });
        world.runFor(120_000);
        world.allowWaitsOf(150_000);
        keepPaying(ledger);
        world.runFor(120_000);

        for (int i = 0; i < 3; i++) {
            var answered = new CompletableFuture<Boolean>();
            ledger.clientOf(0).account(0, 60_000, reading -> answered.complete(reading.isPresent()));
            assertThat(ledger.await(answered)).as("a read of a busy ledger").isTrue();
        }
    }

    private static Bytes offerOf(SimNode peer, SimNode asker, SimWorld world) {
        var offers = new ArrayList<Bytes>();
        SimNetwork.Rule tap =
                world.links().drop(envelope -> envelope.message() instanceof Chunk chunk && offers.add(chunk.bytes()));
        world.links().inject(new SimMessage(asker, peer, new ChunkRequest(0, new ChunkQuery.Head())));
        world.runUntil(() -> !offers.isEmpty());
        tap.lift();
        assertThat(offers.getFirst().length()).isPositive();
        return offers.getFirst();
    }

    private static void keepPaying(Simulation ledger) {
        var _ = ledger.submit(ledger.transfer(0, 1, 1), 280_000);
        ledger.world().after(500, () -> keepPaying(ledger));
    }
}
