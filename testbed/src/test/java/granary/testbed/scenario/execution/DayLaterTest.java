package granary.testbed.scenario.execution;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.register.Hold;
import granary.protocol.transaction.TransactionId;
import granary.testbed.model.Records;
import granary.testbed.sim.ledger.Simulation;
import granary.testbed.sim.ledger.Trading;
import granary.testbed.sim.ledger.Workload;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** No storm lasts long enough for an ended hold to be forgotten. Here every clock jumps a day. */
class DayLaterTest {
    private final Simulation ledger = Simulation.small(1);
    private final Records model = ledger.checkers().model().records();

    @Test
    void endedHoldsAreForgottenAlikeByTheModelAndByExecutorsThatRestartOrStartEmpty() {
        var members = new Workload(ledger).start(200);
        new Trading(ledger, members).start(30);
        ledger.world().runFor(10_000);
        members.finish();
        List<Hold> ended =
                holds().filter(hold -> hold.state() != Hold.State.ACTIVE).toList();
        ledger.execution().get(0).crash();
        ledger.start().awaitReady();

        long skewMillis = Hold.KEPT_MILLIS + 60_000;
        ledger.world().processes().forEach(process -> process.setClockSkew(skewMillis));
        ledger.world().runFor(10_000);
        var id = TransactionId.at(
                ledger.world().wallMillis() + skewMillis, ledger.world().random());
        long height = ledger.save(ledger.world().keys().transfer(id, 0, 1, 1)).height();
        ledger.execution().get(1).wipe();
        ledger.execution().get(2).crash();
        ledger.start().awaitReady();

        assertThat(ended).hasSizeGreaterThan(5);
        assertThat(holds().map(Hold::id))
                .doesNotContainAnyElementsOf(ended.stream().map(Hold::id).toList());
        assertThat(ledger.execution()).allMatch(node -> node.height() >= height);
    }

    private Stream<Hold> holds() {
        return model.all(Long.MAX_VALUE).stream().filter(Hold.class::isInstance).map(Hold.class::cast);
    }
}
