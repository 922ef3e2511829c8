package granary.testbed.scenario.statement;

import static granary.testbed.scenario.statement.IndexedLedger.PAYER;
import static granary.testbed.scenario.statement.IndexedLedger.linesIn;
import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.StatementAnswer;
import granary.execution.index.IndexMode;
import granary.protocol.message.ClientMessage;
import granary.protocol.statement.EntryChainPage;
import granary.protocol.statement.FeedPage;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.verify.Fault;
import granary.testbed.byzantine.execution.PageFalsification;
import granary.testbed.byzantine.plan.Lie;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimAdversary;
import granary.testbed.sim.SimNode;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FalseIndexersTest {
    /** Each client is new, so that it asks the liar first. */
    @ParameterizedTest
    @EnumSource
    void isCaughtInAFeedAndInAStatementAndTheTruthStillArrives(PageFalsification falsehood) {
        var indexed = IndexedLedger.withIndexers(1);
        long from = indexed.pay(2);
        long to = indexed.pay(4);
        SimNode liar = indexed.executor(0);
        liar.markFaulty();
        indexed.world.links().rewrite(envelope -> switch (envelope.message()) {
            case ClientMessage.Feed(long request, FeedPage page)
            when envelope.from().equals(liar) ->
                new ClientMessage.Feed(request, falsehood.in(page, indexed.world.random()));
            case ClientMessage.Chain(long request, EntryChainPage page)
            when envelope.from().equals(liar) ->
                new ClientMessage.Chain(request, falsehood.in(page, indexed.world.random()));
            default -> envelope.message();
        });

        assertCaught(indexed, indexed::assertFeedIsRight);
        assertCaught(indexed, indexed::assertStatementIsRight);
        assertCaught(
                indexed,
                () -> assertThat(linesIn(indexed.statement(PAYER, from, to).entries()))
                        .isEqualTo(indexed.linesOf(PAYER).subList(1, 5)));
    }

    @Test
    void aLoneLiarGetsNothingBelieved() {
        var indexed = IndexedLedger.withIndexers(2);
        indexed.pay(3);
        var liars = new SimAdversary(indexed.world);
        liars.begin(Lie.FALSE_ENTRIES, indexed.executor(0));
        indexed.askOnly(indexed.executor(0));

        indexed.world.allowWaitsOf(80_000);
        assertThat(indexed.ledger.await(indexed.askFeed(0, 0, 25_000))).isEmpty();
        assertThat(indexed.askStatement(PAYER, 0, Long.MAX_VALUE, 25_000))
                .isInstanceOf(StatementAnswer.Unanswered.class);
        assertThat(liars.told(Lie.FALSE_ENTRIES)).isGreaterThan(1).isEqualTo(liars.caught(Lie.FALSE_ENTRIES));

        liars.end(Lie.FALSE_ENTRIES, indexed.executor(0));
        indexed.assertFeedIsRight();
    }

    @Test
    void theOneHonestIndexerIsEnough() {
        var indexed = new IndexedLedger(
                3, new NetworkSize(4, 4, 7), index -> index % 3 == 0 ? IndexMode.KEEP : IndexMode.OFF);
        var liars = new SimAdversary(indexed.world);
        liars.begin(Lie.FALSE_ENTRIES, indexed.executor(0));
        liars.begin(Lie.FALSE_ENTRIES, indexed.executor(3));
        indexed.payAtOnce(40, TransactionBody.MAX_OPERATIONS);

        indexed.assertFeedIsRight();
        indexed.assertStatementIsRight();
        assertThat(liars.caught(Lie.FALSE_ENTRIES)).isPositive();
    }

    /** An old page was true once, so only the floor can tell against it. */
    @Test
    void anOldPageCannotHideWhatTheReaderSawSaved() {
        var indexed = IndexedLedger.withIndexers(4);
        indexed.pay(1);
        FeedPage old = indexed.feed(0);
        indexed.pay(1);
        SimNode liar = indexed.executor(1);
        liar.markFaulty();
        indexed.world
                .links()
                .rewrite(envelope ->
                        envelope.from().equals(liar) && envelope.message() instanceof ClientMessage.Feed feed
                                ? new ClientMessage.Feed(feed.request(), old)
                                : envelope.message());

        for (int turn = 0; turn < indexed.ledger.execution().size(); turn++) {
            assertThat(linesIn(indexed.feed(0).entries())).isEqualTo(indexed.lines());
        }
        assertThat(indexed.client.monitor().hasBlamed(liar.id(), Fault.STALE_READ))
                .isTrue();
    }

    private static void assertCaught(IndexedLedger indexed, Runnable reading) {
        long floor = indexed.client.machine().floor();
        indexed.client.restart();
        indexed.client.machine().raiseFloor(floor);
        long before = liesCaught(indexed);

        reading.run();

        assertThat(liesCaught(indexed)).isEqualTo(before + 1);
        assertThat(indexed.client.monitor().blames())
                .allMatch(blame -> blame.peer().equals(indexed.executor(0).id()));
    }

    private static long liesCaught(IndexedLedger indexed) {
        return Stream.of(Fault.values())
                .mapToLong(fault -> indexed.client.monitor().metric("blamed." + fault))
                .sum();
    }
}
