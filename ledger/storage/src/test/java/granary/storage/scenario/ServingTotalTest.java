package granary.storage.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.certificate.BatchHeader;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.StorageMessage.PieceRequest;
import granary.protocol.message.StorageMessage.Pieces;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.cost.Costs;
import granary.testbed.sim.cost.Hardware;
import granary.testbed.sim.cost.WorkMeter;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Byzantine holders ask one honest holder for pieces as fast as they can. What it serves them must have a total. */
class ServingTotalTest {
    private static final int SECONDS_AT_FULL_PACE = 8;
    private static final int REQUESTS_PER_TEN_MILLIS = 200;

    @Test
    void oneReaderIsHeldToItsRate() {
        assertThat(piecesServedInASecondTo(1)).isPositive().isLessThan(100 * REQUESTS_PER_TEN_MILLIS);
    }

    @Test
    void moreReadersShareATotal() {
        assertThat(piecesServedInASecondTo(20))
                .as("pieces served to twenty liars, against twice what five get")
                .isLessThanOrEqualTo(2 * piecesServedInASecondTo(5));
    }

    @Test
    void readersWithinTheirSharesAreServedWhileOthersUseUpTheTotals() {
        var layer = new StorageLayer(StorageLayer.FULL, IntStream.range(30, 50).toArray());
        BatchHeader header = layer.order(0).signedHeader().header();
        var request = new PieceRequest(header.id(), header.expiryMillis());
        List<ScriptedMachine> greedy = Stream.concat(
                        IntStream.range(31, 50).mapToObj(layer::liar),
                        IntStream.range(0, TestGenesis.MEMBERS).mapToObj(layer::client))
                .toList();
        ScriptedMachine repairer = layer.liar(30);
        ScriptedMachine executor = layer.world.scripted(NodeId.execution(3));
        layer.world.runFor(100);
        for (int millis = 0; millis < 1500; millis += 10) {
            greedy.forEach(reader -> ask(reader, layer.ranked(0), request, REQUESTS_PER_TEN_MILLIS));
            ask(repairer, layer.ranked(0), request, 20);
            ask(executor, layer.ranked(0), request, 100);
            layer.world.runFor(10);
            greedy.forEach(ScriptedMachine::forgetReceived);
        }

        assertThat(layer.node(0).monitor().metric("reads_refused")).isPositive();
        assertThat(List.of(repairer, executor))
                .allSatisfy(reader -> assertThat(reader.received(Pieces.class))
                        .isNotEmpty()
                        .noneMatch(answer -> answer.pieces().isEmpty()));
    }

    /**
     * Lying lanes that send to a bare quorum leave twenty honest nodes to repair all that the chain adds, each with a piece
     * from every one of the other twenty. That is 72 full batches a second.
     */
    @Test
    void twentyRepairersKeepTheChainsPaceBesideTwentyGreedyOnes() {
        var layer = new StorageLayer(StorageLayer.FULL, IntStream.range(1, 60).toArray());
        HandCut batch = HandCut.of(layer, 1, HandCut.code(layer).encode(new byte[500_000]));
        batch.sendTo(List.of(layer.node(0)));
        layer.world.runFor(100);
        var request = new PieceRequest(batch.header().id(), batch.header().expiryMillis());
        List<ScriptedMachine> readers =
                IntStream.range(20, 60).mapToObj(layer::liar).toList();
        var refused = new AtomicInteger();
        for (ScriptedMachine repairer : readers.subList(0, 20)) {
            repairer.on(
                    Pieces.class,
                    (_, answer) -> refused.addAndGet(answer.pieces().isEmpty() ? 1 : 0));
        }

        for (int step = 0; step < 72 * SECONDS_AT_FULL_PACE; step++) {
            readers.subList(0, 20).forEach(repairer -> ask(repairer, layer.ranked(0), request, 1));
            readers.subList(20, 40).forEach(greedy -> ask(greedy, layer.ranked(0), request, 4));
            layer.world.runFor((step + 1) * 1000 / 72 - step * 1000 / 72);
            readers.forEach(ScriptedMachine::forgetReceived);
        }

        assertThat(layer.node(0).monitor().metric("reads_refused")).isPositive();
        assertThat(refused).as("refusals to the honest repairers").hasValue(0);
    }

    /** An audit waits up to a minute for an answer, so one that is dropped for lack of room would make it fail. */
    @Test
    void aMemberThatAsksForMoreThanItsLinkQueuesHasEveryRequestAnsweredOrRefused() {
        var keys = new TestGenesis(StorageLayer.SMALL);
        var layer = new StorageLayer(
                new SimWorld(1, keys, Hardware.links(2, 100), new WorkMeter(Costs.SIGNING_SHARED, 1)), 1);
        HandCut batch = HandCut.of(layer, 1, HandCut.code(layer).encode(new byte[500_000]));
        batch.sendTo(List.of(layer.node(0)));
        layer.world.runFor(1000);
        // The piece must come from the disk, and not from the cache.
        layer.node(0).crash();
        layer.node(0).start();
        ScriptedMachine auditor = layer.client(0);
        layer.world.runFor(2000);

        ask(
                auditor,
                layer.ranked(0),
                new PieceRequest(batch.header().id(), batch.header().expiryMillis()),
                64);
        layer.world.runFor(10_000);

        assertThat(auditor.received(Pieces.class))
                .anyMatch(answer -> !answer.pieces().isEmpty());
        assertThat(auditor.received(Pieces.class).size())
                .as("answers and refusals")
                .isEqualTo(64);
    }

    private static void ask(ScriptedMachine reader, NodeId holder, PieceRequest request, int times) {
        IntStream.range(0, times).forEach(_ -> reader.send(holder, request));
    }

    private static long piecesServedInASecondTo(int count) {
        var layer = new StorageLayer(
                StorageLayer.FULL, IntStream.range(30, 30 + count).toArray());
        BatchHeader header = layer.order(0).signedHeader().header();
        var request = new PieceRequest(header.id(), header.expiryMillis());
        List<ScriptedMachine> liars =
                IntStream.range(30, 30 + count).mapToObj(layer::liar).toList();
        for (int millis = 0; millis < 1000; millis += 10) {
            for (ScriptedMachine liar : liars) {
                for (int sent = 0; sent < REQUESTS_PER_TEN_MILLIS; sent++) {
                    liar.host().network().send(layer.ranked(0), request);
                }
            }
            layer.world.runFor(10);
        }
        return liars.stream()
                .flatMap(liar -> liar.received(Pieces.class).stream())
                .filter(answer -> !answer.pieces().isEmpty())
                .count();
    }
}
