package granary.execution.scenario;

import static granary.execution.scenario.ExecutionLayer.WINDOW_MILLIS;
import static granary.execution.scenario.Payers.BUSY;
import static granary.execution.scenario.Payers.QUIET;
import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.ledger.ExecutedBlock;
import granary.protocol.codec.LayoutReader;
import granary.protocol.keys.log.KeyLogPage;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.keys.log.PackedUses;
import granary.protocol.message.ChunkQuery;
import granary.protocol.message.ExecutionMessage.Chunk;
import granary.protocol.message.ExecutionMessage.ChunkRequest;
import granary.protocol.message.NodeStatus;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.Transaction;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The layer checks every root that an executor signs against a ledger that never restarts. */
class KeyLogRecoveryTest {
    private final ExecutionLayer layer = ExecutionLayer.small();
    private final SimWorld world = layer.world;
    private final Payers payers = new Payers(layer);
    private final KeyLogClient client = new KeyLogClient(world, 1);
    private final SimNode learner = layer.executor(0);

    /** Key k is used in a block of its own, k milliseconds after the first. Then each leaves the window in turn. */
    @Test
    void wipedRestartedAndRunningExecutorsAgreeAtEachBoundaryMillisecond() {
        ageLedger();
        layer.setOrdering(false);
        long firstMillis = world.wallMillis() + 1;
        layer.orderAt(firstMillis - 1);
        for (int key = 0; key < 40; key++) {
            layer.order(payers.note(key % 2 == 0 ? BUSY : QUIET, firstMillis - 1, key));
        }
        world.runFor(WINDOW_MILLIS - 1500);
        layer.orderAt(firstMillis + WINDOW_MILLIS - 3);
        world.runFor(1500);
        var outcomes = new ArrayList<Outcome>();

        for (int step = 0; step < 20; step++) {
            if (step % 5 == 0) {
                wipeAndAwaitSnapshot(learner);
                layer.executor(1).restart();
                layer.awaitReady();
            }
            outcomes.addAll(probeAroundTheOldestMillisecond(firstMillis));
            layer.awaitReady();
        }

        assertThat(outcomes).contains(Outcome.KEY_TAKEN, Outcome.SETTLED);
        assertThat(learner.height()).isEqualTo(layer.chain.tip().height());
    }

    @Test
    void aWipedExecutorRunsWithTheWindowsPagesAndThenFillsInTheRestDespiteALiar() {
        fillOldPages();
        SimNode liar = layer.executor(1);
        Set<Long> askedOfLiar = new HashSet<>();
        var forger = new AnswerForger(world, KeyLogRecoveryTest::withoutItsLastUse);
        world.links().rewrite(envelope -> {
            if (envelope.to().equals(liar)
                    && envelope.message() instanceof ChunkRequest(long request, ChunkQuery.Uses _)) {
                askedOfLiar.add(request);
            }
            return envelope.message();
        });
        layer.corrupt(
                liar,
                envelope -> envelope.message() instanceof Chunk chunk && askedOfLiar.contains(chunk.request())
                        ? forger.apply(envelope)
                        : envelope.message());
        SimNetwork.Rule noOldPages = world.links()
                .drop(envelope -> envelope.message() instanceof ChunkRequest(long _, ChunkQuery.Uses uses)
                        && uses.log().equals(BUSY)
                        && uses.size() <= 4096);

        wipeAndAwaitSnapshot(learner);
        layer.awaitState(learner, NodeStatus.State.REFILLING);

        assertThat(client.page(learner, BUSY, 0)).isEmpty();
        assertThat(client.page(learner, BUSY, 8192).orElseThrow().uses()).isNotEmpty();
        noOldPages.lift();
        layer.awaitReady();
        assertHoldsEverything(learner);
        assertThat(askedOfLiar).isNotEmpty();
        assertThat(learner.monitor().blames()).isNotEmpty();
        assertThat(learner.monitor().metric("replays_from_genesis")).isZero();
    }

    @Test
    void oneExecutorSuppliesTheOldPagesThatAllTheOthersLack() {
        fillOldPages();
        SimNetwork.Rule noOldBlocks = withholdOldBlocks();
        List<SimNode> wiped = layer.executors().subList(0, 3);
        for (SimNode node : wiped) {
            wipeAndAwaitSnapshot(node);
            layer.awaitState(node, NodeStatus.State.REFILLING);
        }
        assertThat(wiped).allMatch(node -> client.page(node, BUSY, 0).isEmpty());

        noOldBlocks.lift();
        layer.awaitReady();

        wiped.forEach(this::assertHoldsEverything);
    }

    @Test
    void pagesThatNoPeerServesAreMadeAgainByAReplay() {
        fillOldPages();
        withholdOldBlocks();
        wipeAndAwaitSnapshot(learner);
        layer.awaitState(learner, NodeStatus.State.REFILLING);
        assertThat(client.page(learner, BUSY, 0)).isEmpty();

        world.allowWaitsOf(300_000);
        layer.awaitReady();

        assertThat(learner.monitor().metric("replays_from_genesis")).isOne();
        assertHoldsEverything(learner);
    }

    private List<Outcome> probeAroundTheOldestMillisecond(long firstMillis) {
        long oldestMillis = layer.chain.tip().timeMillis() + 1 - WINDOW_MILLIS;
        var probes = new ArrayList<Transaction>();
        for (long key = Math.max(0, oldestMillis - firstMillis - 1); key <= oldestMillis - firstMillis + 2; key++) {
            probes.add(payers.note(key % 2 == 0 ? BUSY : QUIET, oldestMillis - 1, key));
            probes.add(payers.note(key % 2 == 0 ? BUSY : QUIET, oldestMillis, key));
        }
        ExecutedBlock block = layer.orderAt(oldestMillis + WINDOW_MILLIS, probes);
        return IntStream.range(0, block.results().count())
                .mapToObj(place -> block.results().get(place).outcome())
                .toList();
    }

    private void fillOldPages() {
        payers.use(QUIET, 3);
        List.of(5, 4100, 60, 4100).forEach(count -> payers.use(BUSY, count));
        ageLedger();
        payers.use(BUSY, 7);
    }

    /** The blocks so far fall out of the stretch that a snapshot needs. */
    private void ageLedger() {
        world.runFor(70_000);
    }

    private SimNetwork.Rule withholdOldBlocks() {
        return world.links()
                .drop(envelope -> envelope.message() instanceof ChunkRequest(long _, ChunkQuery.Records records)
                        && records.first() == 1);
    }

    private void wipeAndAwaitSnapshot(SimNode node) {
        long adopted = node.monitor().metric("snapshot.adopted");
        node.wipe();
        node.start();
        world.runUntil(() -> node.monitor().metric("snapshot.adopted") > adopted);
    }

    private void assertHoldsEverything(SimNode node) {
        assertThat(client.all(node, BUSY)).isEqualTo(payers.logged(BUSY));
        assertThat(client.all(node, QUIET)).isEqualTo(payers.logged(QUIET));
    }

    private static byte[] withoutItsLastUse(byte[] answer) {
        KeyLogPage page = LayoutReader.decode(answer, KeyLogPage::read);
        List<KeyUse> uses = page.uses().decode();
        var shorter = new KeyLogPage(page.before(), PackedUses.of(uses.subList(0, uses.size() - 1)), List.of());
        return shorter.encode();
    }
}
