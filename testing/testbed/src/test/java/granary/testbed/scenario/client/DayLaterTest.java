package granary.testbed.scenario.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.RecordLimits;
import granary.protocol.register.Hold;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.TransactionId;
import granary.testbed.model.ModelState;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;
import granary.testbed.sim.ledger.TradeWorkload;
import granary.testbed.sim.ledger.Workload;
import java.time.Duration;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each member keeps only three ended holds, so that most are forgotten. Then every clock jumps a day. */
class DayLaterTest {
    private static final int KEPT = 3;

    private final Simulation ledger = new Simulation(
                    1,
                    new TestGenesis(
                            NetworkSize.SMALL,
                            TestGenesis.SHORT_TIMING,
                            Capacity.standard(TestGenesis.MEMBERS, NetworkSize.SMALL.storage())
                                    .withLimits(new RecordLimits(1000, KEPT))))
            .start()
            .awaitReady();
    private final ModelState model = ledger.checkers().model().records();

    @Test
    void endedHoldsAreForgottenAlikeByTheModelAndByExecutorsThatRestartOrStartEmpty() {
        var members = new Workload(ledger).start(200);
        new TradeWorkload(ledger, members).start(30);
        ledger.world().runFor(30_000);
        ledger.world().allowWaitsOf(12_000);
        members.finish();
        ledger.execution().get(0).crash();
        ledger.start().awaitReady();

        long skewMillis = Duration.ofDays(1).toMillis();
        ledger.world().processes().forEach(process -> process.setClockSkew(skewMillis));
        ledger.world().runFor(10_000);
        var id = TransactionId.at(
                ledger.world().wallMillis() + skewMillis, ledger.world().random());
        long height = ledger.save(ledger.world().keys().transfer(id, 0, 1, 1)).height();
        ledger.execution().get(1).wipe();
        ledger.execution().get(2).crash();
        ledger.start().awaitReady();

        Set<HoldId> everPlaced = LongStream.rangeClosed(1, height)
                .boxed()
                .flatMap(this::holdsAt)
                .map(Hold::id)
                .collect(Collectors.toSet());
        assertThat(everPlaced.size() - holdsAt(height).count()).as("forgotten").isGreaterThan(5);
        assertThat(holdsAt(height).filter(hold -> hold.state() != Hold.State.ACTIVE))
                .hasSizeLessThanOrEqualTo(KEPT * TestGenesis.MEMBERS);
        assertThat(ledger.execution()).allMatch(node -> node.height() >= height);
    }

    private Stream<Hold> holdsAt(long height) {
        return model.all(height).stream().filter(Hold.class::isInstance).map(Hold.class::cast);
    }
}
