package granary.testbed.scenario.statement;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.message.ClientMessage;
import granary.protocol.statement.AssetFeedPage;
import granary.protocol.statement.EntryPlace;
import granary.protocol.statement.EntrySpan;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Rejected;
import granary.testbed.byzantine.execution.PageFalsification;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.TestGenesis;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class AssetFeedTest {
    @Test
    void pagesAndCursorsWithinLargeBlocksNeitherSkipNorRepeat() {
        var indexed = IndexedLedger.withIndexers(1);
        indexed.world.allowWaitsOf(20_000);
        indexed.payAtOnce(400, TransactionBody.MAX_OPERATIONS);
        var reader = readerAfter(indexed);

        List<AssetFeedPage> pages = reader.wholeFeed(TestGenesis.ASSET);

        List<AssetFeedPage.Item> items =
                pages.stream().flatMap(page -> page.items().stream()).toList();
        assertThat(pages).hasSizeGreaterThan(1);
        assertThat(items).hasSize(25_600).anyMatch(item -> item.place().index() > EntrySpan.SLICE_ENTRIES);
        for (int at = 1; at < items.size() - 1; at += 3000) {
            assertThat(reader.feed(TestGenesis.ASSET, items.get(at).place(), 0)
                            .items()
                            .subList(0, 2))
                    .isEqualTo(items.subList(at, at + 2));
        }
        assertThat(reader.wholeFeed(new AssetId(1, "NONE"))).hasSameSizeAs(pages);
    }

    /** Each client is new, so that it asks the liar first. */
    @ParameterizedTest
    @EnumSource
    void aFalseSpanIsCaughtAndTheTruthStillArrives(PageFalsification falsehood) {
        var indexed = IndexedLedger.withIndexers(2);
        indexed.pay(5);
        SimNode liar = indexed.executor(0);
        liar.markFaulty();
        indexed.world
                .links()
                .rewrite(envelope -> envelope.from().equals(liar)
                                && envelope.message() instanceof ClientMessage.Span(long request, var span)
                        ? new ClientMessage.Span(request, falsehood.in(span, indexed.world.random()))
                        : envelope.message());

        for (int turn = 0; turn < 12; turn++) {
            ListsClient reader = readerAfter(indexed);
            assertThat(reader.wholeFeed(TestGenesis.ASSET))
                    .singleElement()
                    .matches(page -> page.items().size() == 10);
            assertThat(reader.process.monitor().blames())
                    .singleElement()
                    .matches(blame -> blame.peer().equals(liar.id()));
        }
    }

    @Test
    void theExecutorsWordOnOtherAccountsHidesNoEntry() {
        var indexed = IndexedLedger.withIndexers(3);
        indexed.pay(2);
        var reader = readerAfter(indexed);
        AssetFeedPage page = reader.feed(TestGenesis.ASSET, EntryPlace.FIRST, 0);
        AssetFeedPage beyond = reader.feed(TestGenesis.ASSET, new EntryPlace(Long.MAX_VALUE, Integer.MAX_VALUE), 0);

        var hiding = new AssetFeedPage(page.span(), beyond.holders());

        assertThat(beyond.nextCursor()).isEqualTo(beyond.cursor());
        assertThat(hiding.items()).isEmpty();
        assertThat(indexed.world.keys().verifier().lists().assetFeed(hiding))
                .isEqualTo(new Rejected<>(Fault.WITHHELD_ENTRIES));
    }

    @Test
    void aReaderThatIsUpToDateWaitsForTheNextBlock() {
        var indexed = IndexedLedger.withIndexers(4);
        indexed.pay(1);
        var reader = readerAfter(indexed);
        EntryPlace end = reader.feed(TestGenesis.ASSET, EntryPlace.FIRST, 0).nextCursor();

        assertThat(reader.feed(TestGenesis.ASSET, end, 2000).nextCursor().height())
                .isGreaterThan(end.height());
    }

    private static ListsClient readerAfter(IndexedLedger indexed) {
        var reader = new ListsClient(indexed.ledger);
        reader.process.machine().raiseFloor(indexed.client.machine().floor());
        return reader;
    }
}
