package granary.testbed.scenario.client;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.Answer;
import granary.client.peer.ExecutorSelector;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Timing;
import granary.protocol.message.ClientMessage.Outcomes;
import granary.protocol.message.ClientMessage.Submit;
import granary.protocol.message.ClientMessage.SubmitReply;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimMessage;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A member leaves its disperser only if the disperser, and not the ledger, has made its receipts late. */
class LateLedgerTest {
    private static final long DEADLINE_MILLIS = Timing.STANDARD.receiptDeadlineMillis();
    private static final int GAP_MILLIS = 50;

    private final Simulation ledger = new Simulation(
                    1, new TestGenesis(NetworkSize.SMALL, Timing.STANDARD, TestGenesis.ACCOUNTS).withOneDisperser())
            .start()
            .awaitReady();
    private final SimWorld world = ledger.world();
    private final List<Long> waits = new ArrayList<>();

    @BeforeEach
    void beginWithPromptReceipts() {
        pay(2000);
    }

    @ParameterizedTest
    @ValueSource(longs = {900, 2500})
    void executorsThatAllLagCostFewCopiesAndNoMemberLeaves(long lagMillis) {
        world.allowWaitsOf(10_000);
        world.links().delay(message -> message.carries(Outcomes.class) ? lagMillis : 0);
        pay(5000);
        long copies = inOwnLane();

        pay(10_000);

        assertThat(inOwnLane() - copies).isLessThan(10_000 / GAP_MILLIS / 10);
        assertThat(waits).hasSizeGreaterThan(250).allMatch(wait -> wait < lagMillis + DEADLINE_MILLIS);
    }

    @Test
    void aMemberWhoseOwnExecutorHidesResultsKeepsItsDisperser() {
        var handed = new AtomicInteger();
        NodeId own = ExecutorSelector.order(world.genesis(), 0).getFirst();
        world.links().drop(message -> {
            handed.addAndGet(
                    message.message() instanceof Submit submit
                            ? submit.transactions().size()
                            : 0);
            return message.carries(Outcomes.class) && message.from().is(own);
        });

        pay(5000);

        assertThat(handed).hasValue(5000 / GAP_MILLIS);
        assertThat(waits).allMatch(wait -> wait < 2 * DEADLINE_MILLIS);
    }

    /** One slow executor is no proof of overload, so the lie gains nothing from it. */
    @ParameterizedTest
    @ValueSource(longs = {0, 600})
    void aFalsePromiseDelaysNoCopyAndLosesTheMember(long ownExecutorsLagMillis) {
        NodeId own = ExecutorSelector.order(world.genesis(), 0).getFirst();
        world.links()
                .delay(message ->
                        message.carries(Outcomes.class) && message.from().is(own) ? ownExecutorsLagMillis : 0);
        var handed = new AtomicInteger();
        world.links().drop(message -> {
            if (message.message() instanceof Submit submit) {
                handed.incrementAndGet();
                world.links()
                        .inject(new SimMessage(
                                message.to(),
                                message.from(),
                                new SubmitReply(SubmitReply.Intent.PROMISED, List.of(submit.parcel()))));
            }
            return message.carries(Submit.class);
        });

        pay(10_000);

        assertThat(waits).hasSizeGreaterThan(220).allMatch(wait -> wait < 1800);
        assertThat(handed).hasValueLessThan(1800 / GAP_MILLIS);
    }

    @Test
    void aStallOfOrderingWhileExecutorsLagCausesNoCopy() {
        world.allowWaitsOf(10_000);
        world.links().delay(message -> message.carries(Outcomes.class) ? 900 : 0);
        ledger.ordering().forEach(SimNode::pause);
        pay(1500);
        ledger.ordering().forEach(SimNode::resume);

        pay(9000);

        assertThat(inOwnLane()).isZero();
    }

    private void pay(long millis) {
        for (long left = millis; left > 0; left -= GAP_MILLIS) {
            long sentMillis = world.wallMillis();
            var _ = ledger.submit(ledger.transfer(0, 1, 1), Simulation.TIMEOUT_MILLIS)
                    .thenAccept(answer -> waits.add(
                            answer instanceof Answer.Settled ? world.wallMillis() - sentMillis : Long.MAX_VALUE));
            world.runFor(GAP_MILLIS);
        }
    }

    private long inOwnLane() {
        return ledger.clientOf(0).process().monitor().metric("client.in_own_lane");
    }
}
