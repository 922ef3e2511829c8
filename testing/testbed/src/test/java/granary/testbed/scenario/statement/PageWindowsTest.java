package granary.testbed.scenario.statement;

import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.index.IndexMode;
import granary.protocol.message.ClientMessage;
import granary.protocol.statement.FeedPage;
import granary.protocol.transaction.TransactionBody;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimMessage;
import granary.testbed.sim.SimNetwork;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The flow control of pages must not let lying indexers, long polls or lost requests hold up a reader. */
class PageWindowsTest {
    private static final int LIARS = 4;

    /** Five of thirteen executors keep the index, and only the last of those is honest. */
    private final IndexedLedger indexed =
            new IndexedLedger(1, new NetworkSize(4, 4, 13), index -> index % 3 == 0 ? IndexMode.KEEP : IndexMode.OFF);

    @ParameterizedTest
    @ValueSource(ints = {590, 2300, 1_000_000})
    void oneHonestIndexerServesABusyReaderWhateverThePaceOfTheOthers(int delayMillis) {
        fillAPage();
        indexed.world.links().delay(envelope -> isPageFromALiar(envelope) ? delayMillis : 0);

        assertAllAnswered(ask(48, 0, 0, 4000));
    }

    @Test
    void liarsThatSlowDownStepByStepDoNotStretchTheWait() {
        fillAPage();
        long startMillis = indexed.world.wallMillis();
        indexed.world
                .links()
                .delay(envelope ->
                        isPageFromALiar(envelope) ? 500 + (indexed.world.wallMillis() - startMillis) / 2 : 0);

        for (int page = 0; page < 30; page++) {
            long askedMillis = indexed.world.wallMillis();
            assertAllAnswered(ask(1, 0, 0, 30_000));
            assertThat(indexed.world.wallMillis() - askedMillis).isLessThan(3000);
            indexed.world.runFor(1000);
        }
    }

    /** An answered probe gives an indexer its room back. */
    @Test
    void liarsThatAnswerOnlyProbesDoNotHoldUpAReader() {
        fillAPage();
        indexed.world
                .links()
                .drop(envelope -> isPageFromALiar(envelope)
                        && envelope.message() instanceof ClientMessage.Feed feed
                        && feed.page().size() > 0);

        for (int round = 0; round < 10; round++) {
            assertAllAnswered(ask(16, 0, 0, 4000));
            indexed.world.runFor(1500);
        }
    }

    @Test
    void longPollsLeaveRoomForPages() {
        fillAPage();
        var polls = ask(100, indexed.lines().size(), 2000, 4000);

        assertAllAnswered(ask(8, 0, 0, 1000));
        assertAllAnswered(polls);
    }

    @Test
    void indexersWhoseRepliesWereLostAreAskedAgain() {
        fillAPage();
        SimNetwork.Rule losing = indexed.world.links().drop(envelope -> envelope.carries(ClientMessage.Feed.class));
        var pages = ask(8, 0, 0, 9000);
        indexed.world.runFor(5000);

        losing.lift();

        assertAllAnswered(pages);
    }

    /** Each reply is held for as long as a slow link would need for it. */
    @Test
    void aReaderOnASlowLinkSoonGetsOneCopyOfEachPage() {
        fillAPage();
        indexed.world.links().delay(envelope -> envelope.carries(ClientMessage.Feed.class) ? 2500 : 0);
        assertAllAnswered(ask(1, 0, 0, 30_000));
        long before = pagesServed();

        for (int page = 0; page < 10; page++) {
            assertAllAnswered(ask(1, 0, 0, 30_000));
        }

        assertThat(indexed.client.monitor().metric("client.pages_late")).isLessThanOrEqualTo(LIARS);
        assertThat(pagesServed() - before).as("pages and probes").isLessThanOrEqualTo(10 + LIARS);
    }

    private long pagesServed() {
        return indexed.ledger.execution().stream()
                .mapToLong(executor -> executor.monitor().metric("index.pages_served"))
                .sum();
    }

    private void fillAPage() {
        indexed.world.allowWaitsOf(30_000);
        indexed.payAtOnce(20, TransactionBody.MAX_OPERATIONS);
        assertThat(indexed.lines()).hasSizeGreaterThan(FeedPage.FULL);
    }

    private boolean isPageFromALiar(SimMessage envelope) {
        return envelope.carries(ClientMessage.Feed.class)
                && IntStream.range(0, LIARS).anyMatch(liar -> envelope.from().equals(indexed.executor(3 * liar)));
    }

    private List<CompletableFuture<Optional<FeedPage>>> ask(
            int pages, long cursor, long waitMillis, long timeoutMillis) {
        return Stream.generate(() -> indexed.askFeed(cursor, waitMillis, timeoutMillis))
                .limit(pages)
                .toList();
    }

    private void assertAllAnswered(List<CompletableFuture<Optional<FeedPage>>> pages) {
        assertThat(pages)
                .allSatisfy(page -> assertThat(indexed.ledger.await(page)).isPresent());
    }
}
