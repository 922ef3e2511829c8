package granary.execution.scenario;

import static granary.execution.scenario.Payers.BUSY;
import static granary.execution.scenario.Payers.QUIET;
import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.ExecutionNode;
import granary.execution.ExecutionTuning;
import granary.execution.index.IndexMode;
import granary.protocol.keys.KeyLog;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.keys.log.ProvenUses;
import granary.protocol.message.ClientMessage;
import granary.protocol.register.RecordKey;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import java.util.List;
import org.junit.jupiter.api.Test;

class KeyLogServingTest {
    private final ExecutionLayer layer = ExecutionLayer.small();
    private final SimWorld world = layer.world;
    private final Payers payers = new Payers(layer);
    private final KeyLogClient client = new KeyLogClient(world, 1);
    private final SimNode executor = layer.executor(0);

    @Test
    void anExecutorWithoutAnIndexProvesAPageFromAnyEntry() {
        executor.wrap(_ -> (identity, host, disk) -> new ExecutionNode(
                identity, host, disk, world.keys().accounts(), ExecutionTuning.SIMULATION.with(IndexMode.OFF)));
        executor.restart();
        List.of(1, 62, 1, 70, 4000, 3, 4200).forEach(count -> payers.use(BUSY, count));
        layer.awaitReady();
        List<KeyUse> all = payers.logged(BUSY);

        for (int from : List.of(0, 1, 63, 64, 65, 200, 4095, 4096, 4135, 8192, 8300, all.size() - 1, all.size())) {
            ProvenUses page = client.page(executor, BUSY, from).orElseThrow();

            assertThat(page.uses()).isEqualTo(all.subList(from, Math.min(all.size(), (from / 4096 + 1) * 4096)));
            assertThat(page.size()).isEqualTo(8337);
        }
        assertThat(client.page(executor, BUSY, all.size() + 1)).isEmpty();
        assertThat(client.page(executor, new RecordKey.OfKeyLog(9999, KeyLog.RUNS), 0)
                        .orElseThrow()
                        .size())
                .isZero();
    }

    @Test
    void aLongPollEndsWithTheSealOfTheNextUseOrEmptyAfterItsWait() {
        long busy = client.send(executor, BUSY, 0, 0, 2000);
        long quiet = client.send(executor, QUIET, 0, 0, 2000);
        long askedMillis = world.wallMillis();
        world.runFor(1000);
        assertThat(client.puppet.received()).isEmpty();

        long height = payers.use(BUSY, 2).height();

        assertThat(client.await(busy, BUSY, 0).orElseThrow().seal().height()).isEqualTo(height);
        assertThat(world.wallMillis() - askedMillis).isLessThan(1200);
        ProvenUses empty = client.await(quiet, QUIET, 0).orElseThrow();
        assertThat(empty.uses()).isEmpty();
        assertThat(empty.seal().timeMillis()).isBetween(askedMillis + 1500, askedMillis + 2500);
    }

    @Test
    void noPageIsProvenBelowTheFloor() {
        long floorHeight = layer.chain.tip().height() + 5;

        long request = client.send(executor, BUSY, 0, floorHeight, 0);

        assertThat(client.await(request, BUSY, 0).orElseThrow().seal().height()).isGreaterThanOrEqualTo(floorHeight);
    }

    @Test
    void aMemberThatFloodsRequestsIsBlamedAndKeepsNoOtherWaiting() {
        payers.use(BUSY, 4096);
        layer.awaitReady();
        var greedy = new KeyLogClient(world, 2);
        greedy.puppet.process().markFaulty();
        for (int request = 0; request < 2000; request++) {
            greedy.send(executor, BUSY, 0, 0, 0);
        }
        world.runFor(50);
        long askedMillis = world.wallMillis();

        assertThat(client.page(executor, BUSY, 0).orElseThrow().uses()).hasSize(4096);
        assertThat(world.wallMillis() - askedMillis).isLessThan(300);
        world.runFor(3000);
        assertThat(greedy.puppet.received(ClientMessage.KeyUses.class)).hasSizeBetween(200, 400);
        assertThat(executor.monitor().blames()).isNotEmpty();
    }
}
