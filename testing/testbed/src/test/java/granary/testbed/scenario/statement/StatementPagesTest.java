package granary.testbed.scenario.statement;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.StatementAnswer;
import granary.client.answer.StatementSize;
import granary.protocol.statement.AccountStatement;
import granary.protocol.transaction.TransactionBody;
import granary.testbed.byzantine.plan.Lie;
import granary.testbed.sim.SimAdversary;
import granary.testbed.sim.ledger.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StatementPagesTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 1024, 1283, 1284, 5000})
    void pagesJoinUpWhileEntriesArriveAndAnIndexerLies(int limit) {
        var indexed = IndexedLedger.withIndexers(limit);
        indexed.pay(3);
        indexed.payAtOnce(40, TransactionBody.MAX_OPERATIONS);
        indexed.pay(3);
        List<IndexedLedger.Line> whole = indexed.linesOf(IndexedLedger.PAYER);
        new SimAdversary(indexed.world).begin(Lie.FALSE_ENTRIES, indexed.executor(0));

        var pages = new ArrayList<>(List.of(page(indexed, Long.MAX_VALUE, limit)));
        while (pages.getFirst().fromMillis() > 0) {
            indexed.pay(1);
            pages.addFirst(page(indexed, pages.getFirst().fromMillis(), limit));
            assertThat(pages.getFirst().closing()).isEqualTo(pages.get(1).opening());
        }

        assertThat(pages).flatMap(page -> IndexedLedger.linesIn(page.entries())).isEqualTo(whole);
    }

    private static AccountStatement page(IndexedLedger indexed, long toMillis, int limit) {
        var answer = new CompletableFuture<StatementAnswer>();
        indexed.client.run(() -> indexed.client
                .machine()
                .statement(
                        IndexedLedger.PAYER,
                        0,
                        toMillis,
                        new StatementSize(limit, 5000),
                        Simulation.TIMEOUT_MILLIS,
                        answer::complete));
        AccountStatement page = ((StatementAnswer.Proven) indexed.ledger.await(answer)).statement();
        assertThat(page.entries())
                .isNotEmpty()
                .matches(entries -> entries.size() <= limit
                        || entries.getFirst().height() == entries.getLast().height());
        return indexed.world
                .keys()
                .verifier()
                .statements()
                .statement(page)
                .orThrow()
                .value();
    }
}
