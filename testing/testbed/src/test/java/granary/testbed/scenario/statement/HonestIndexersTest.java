package granary.testbed.scenario.statement;

import static granary.testbed.scenario.statement.IndexedLedger.PAYEE;
import static granary.testbed.scenario.statement.IndexedLedger.PAYER;
import static granary.testbed.scenario.statement.IndexedLedger.linesIn;
import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.StatementAnswer;
import granary.execution.index.IndexMode;
import granary.execution.index.store.EntrySlice;
import granary.protocol.message.ClientMessage;
import granary.protocol.statement.AccountStatement;
import granary.protocol.statement.FeedPage;
import granary.protocol.transaction.TransactionBody;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.TestGenesis;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class HonestIndexersTest {
    @Test
    void aPeriodHasItsFirstMomentAndNotItsLast() {
        var indexed = IndexedLedger.withIndexers(1);
        long first = indexed.pay(1);
        long second = indexed.pay(1);
        long third = indexed.pay(1);
        List<IndexedLedger.Line> all = indexed.linesOf(PAYEE);

        assertPeriod(indexed, 0, first, List.of(), 0, 0);
        assertPeriod(indexed, first, third, all.subList(0, 2), 0, 2);
        assertPeriod(indexed, first + 1, third + 1, all.subList(1, 3), 1, 3);
        assertPeriod(indexed, second, second + 1, all.subList(1, 2), 1, 2);
        assertPeriod(indexed, second, second, List.of(), 1, 1);
        assertPeriod(indexed, third + 1, Long.MAX_VALUE, List.of(), 3, 3);
        assertPeriod(indexed, 0, 0, List.of(), 0, 0);
    }

    @Test
    void aPeriodThatHasJustEndedIsWaitedForAndALaterOneIsCut() {
        var indexed = IndexedLedger.withIndexers(2);
        indexed.pay(1);
        indexed.world.runFor(300);
        long now = indexed.world.wallMillis();

        assertThat(indexed.statement(PAYER, 0, now).toMillis()).isEqualTo(now);
        AccountStatement cut = indexed.statement(PAYER, 0, now + 3_600_000);
        assertThat(cut.toMillis()).isEqualTo(cut.accountProof().seal().timeMillis() + 1);
    }

    @Test
    void anAccountThatIsUnusedOrMissingNeedsNoIndexer() {
        var indexed = new IndexedLedger(3, NetworkSize.SMALL, _ -> IndexMode.OFF);
        indexed.pay(1);

        assertThat(indexed.statement(7, 0, Long.MAX_VALUE).closing().balance()).isEqualTo(TestGenesis.OPENING_BALANCE);
        assertThat(indexed.askStatement(TestGenesis.ACCOUNTS, 0, 1, 5000))
                .isInstanceOf(StatementAnswer.NoSuchAccount.class);
        indexed.world.allowWaitsOf(15_000);
        assertThat(indexed.askStatement(PAYER, 0, Long.MAX_VALUE, 5000)).isInstanceOf(StatementAnswer.Unanswered.class);
        assertThat(indexed.client.monitor().blames()).isEmpty();
    }

    @Test
    void longOnesComeInPagesEvenFromWithinOneBlock() {
        var indexed = IndexedLedger.withIndexers(4);
        long before = indexed.pay(2);
        long after = indexed.payAtOnce(150, TransactionBody.MAX_OPERATIONS);
        indexed.pay(1);

        indexed.assertFeedIsRight();
        indexed.assertStatementIsRight();
        List<IndexedLedger.Line> all = indexed.linesOf(PAYER);
        assertThat(linesIn(indexed.statement(PAYER, before + 1, after + 1).entries()))
                .isEqualTo(all.subList(2, all.size() - 1));
        FeedPage middle = indexed.feed(5000);
        assertThat(linesIn(middle.entries())).isEqualTo(indexed.lines().subList(5000, 5000 + FeedPage.FULL));
        assertThat(middle.blocks()).anyMatch(block -> block.block().record().entries() > EntrySlice.MAX_ENTRIES);
    }

    @Test
    void aFeedWaitsForNewsButNotForEver() {
        var indexed = IndexedLedger.withIndexers(5);
        indexed.pay(1);

        CompletableFuture<Optional<FeedPage>> waiting = indexed.askFeed(2, 2000, 10_000);
        indexed.world.runFor(300);
        assertThat(waiting).isNotDone();
        indexed.pay(1);
        assertThat(linesIn(indexed.ledger.await(waiting).orElseThrow().entries()))
                .isEqualTo(indexed.lines().subList(2, 4));

        indexed.world.allowWaitsOf(6000);
        FeedPage quiet = indexed.ledger.await(indexed.askFeed(4, 2000, 10_000)).orElseThrow();
        assertThat(quiet.entries()).isEmpty();
        assertThat(quiet.nextCursor()).isEqualTo(4);
    }

    @Test
    void theOneIndexerIsFoundAmongExecutorsThatKeepNothingOrStall() {
        var indexed =
                new IndexedLedger(6, new NetworkSize(4, 4, 7), index -> index >= 4 ? IndexMode.KEEP : IndexMode.OFF);
        indexed.pay(3);
        indexed.executor(4).pause();
        indexed.executor(5).pause();

        indexed.assertFeedIsRight();
        indexed.world.allowWaitsOf(4000);
        indexed.assertStatementIsRight();
        assertThat(indexed.client.monitor().metric("client.pages_not_indexed")).isBetween(1L, 4L);
    }

    @Test
    void aMemberThatFloodsAnIndexerIsCutOffAndOthersAreServed() {
        var indexed = IndexedLedger.withIndexers(7);
        indexed.pay(3);
        ScriptedMachine flooder = indexed.world.scriptedClient(1);
        indexed.world.runFor(500);

        for (int request = 0; request < 2000; request++) {
            flooder.send(indexed.executor(0).id(), new ClientMessage.FeedRequest(request, 0, 0, Long.MAX_VALUE, 0));
        }

        indexed.world.allowWaitsOf(5000);
        indexed.assertServesEverything(indexed.executor(0));
        assertThat(indexed.executor(0).monitor().metric("blamed.over-quota")).isEqualTo(2000 - 256);
    }

    private static void assertPeriod(
            IndexedLedger indexed,
            long from,
            long to,
            List<IndexedLedger.Line> lines,
            long paidBefore,
            long paidAfter) {
        AccountStatement statement = indexed.statement(PAYEE, from, to);
        assertThat(linesIn(statement.entries())).isEqualTo(lines);
        assertThat(statement.opening().balance()).isEqualTo(TestGenesis.OPENING_BALANCE + paidBefore);
        assertThat(statement.closing().balance()).isEqualTo(TestGenesis.OPENING_BALANCE + paidAfter);
    }
}
