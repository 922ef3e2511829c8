package granary.execution.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.ledger.ExecutedBlock;
import granary.protocol.message.ClientMessage.Refusals;
import granary.protocol.message.ClientMessage.RefusalsRequest;
import granary.protocol.state.Outcome;
import granary.protocol.state.RefusalPage;
import granary.protocol.state.RefusalQuery;
import granary.protocol.state.Result;
import granary.protocol.transaction.Transaction;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a payer is told of the refusals since its journal was copied. */
class RefusalsTest {
    private final ExecutionLayer layer = ExecutionLayer.small();
    private final SimWorld world = layer.world;
    private final ScriptedMachine payer = layer.inquirer(0).puppet;
    private long requests;

    @Test
    void everyExecutorGivesTheSamePagesAndTheyHaveEveryRefusalOfTheSpanOnce() {
        long before = order(3).height();
        var refused = new ArrayList<Result>();
        long last = 0;
        for (int count : List.of(1, 1100, 3)) {
            ExecutedBlock block = order(count);
            block.results().forEach((result, _) -> refused.add(result));
            last = block.height();
            world.runFor(1000);
        }
        refused.removeIf(result -> result.outcome() == Outcome.SETTLED);
        order(3);
        layer.awaitReady();

        List<RefusalPage> pages = read(0, before, last);

        assertThat(pages).hasSize(2).isEqualTo(read(1, before, last));
        assertThat(pages.stream().flatMap(page -> page.refusals().stream())).containsExactlyElementsOf(refused);
    }

    @Test
    void aSpanOfManyBlocksTakesSeveralPages() {
        long first = order(1).height();
        IntStream.range(0, RefusalPage.MAX_BLOCKS).forEach(_ -> layer.order(List.of(), List.of()));
        long last = order(1).height();
        layer.awaitReady();
        layer.executors().forEach(executor -> world.runUntil(executor::isReady));

        assertThat(read(0, first - 1, last))
                .extracting(page -> page.refusals().size())
                .containsExactly(1, 1);
    }

    @Test
    void blocksThatHaveNotRunAreNotAnsweredFor() {
        long last = order(1).height();
        layer.awaitReady();

        payer.send(layer.executor(0).id(), new RefusalsRequest(0, new RefusalQuery(last, 0, Long.MAX_VALUE)));
        payer.send(layer.executor(0).id(), new RefusalsRequest(1, new RefusalQuery(Long.MAX_VALUE, 0, Long.MAX_VALUE)));
        world.runFor(2000);

        assertThat(payer.received(Refusals.class)).isEmpty();
    }

    @Test
    void aRepeatIsAnsweredOnlyIfTheRequestWasDropped() {
        long last = order(1).height();
        layer.awaitReady();
        var request = new RefusalsRequest(0, new RefusalQuery(last, 0, last + 1));
        payer.send(layer.executor(0).id(), request);
        world.runFor(500);
        assertThat(payer.received(Refusals.class)).isEmpty();
        order(1);
        layer.awaitReady();

        for (int repeat = 0; repeat < 3; repeat++) {
            payer.send(layer.executor(0).id(), request);
            world.runFor(500);
        }

        assertThat(payer.received(Refusals.class)).hasSize(1);
    }

    /** The first transfer, and every other one from there, is more than its payer has. */
    private ExecutedBlock order(int count) {
        return layer.order(IntStream.range(0, count)
                .mapToObj(place -> layer.transfer(1, 2, place % 2 == 0 ? Long.MAX_VALUE / 2 : 1))
                .toArray(Transaction[]::new));
    }

    private List<RefusalPage> read(int executor, long afterHeight, long lastHeight) {
        var pages = new ArrayList<RefusalPage>();
        for (Optional<RefusalQuery> query = RefusalQuery.between(afterHeight, lastHeight);
                query.isPresent();
                query = query.get().after(pages.getLast())) {
            payer.send(layer.executor(executor).id(), new RefusalsRequest(requests++, query.get()));
            world.runUntil(() -> payer.received(Refusals.class).size() == requests);
            pages.add(payer.received(Refusals.class).getLast().page());
        }
        return pages;
    }
}
