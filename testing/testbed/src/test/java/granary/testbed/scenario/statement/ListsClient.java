package granary.testbed.scenario.statement;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.ClientMachine;
import granary.protocol.codec.LayoutReader;
import granary.protocol.list.ListPage;
import granary.protocol.list.ListQuery;
import granary.protocol.list.Selection;
import granary.protocol.register.Account;
import granary.protocol.register.Hold;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RegisterRecord;
import granary.protocol.state.Entry;
import granary.protocol.statement.AssetFeedPage;
import granary.protocol.statement.EntryPlace;
import granary.protocol.transaction.AssetId;
import granary.protocol.verify.Verifier;
import granary.testbed.model.ModelState;
import granary.testbed.sim.SimClient;
import granary.testbed.sim.ledger.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;

/** A client that reads lists and assets' feeds. It checks each page against the model, and as somebody would who has only genesis. */
final class ListsClient {
    final SimClient<ClientMachine> process;
    private final Simulation ledger;
    private final ModelState model;
    private final Verifier verifier;

    ListsClient(Simulation ledger) {
        this.ledger = ledger;
        model = ledger.checkers().model().records();
        verifier = ledger.world().keys().verifier();
        process = ledger.world()
                .startClient(
                        0,
                        host -> new ClientMachine(
                                verifier, 0, ledger.world().keys().memberSigner(0), host));
    }

    ListPage page(Selection selection, RecordKey cursor, int limit) {
        return page(selection, cursor, limit, Simulation.TIMEOUT_MILLIS);
    }

    ListPage page(Selection selection, RecordKey cursor, int limit, long timeoutMillis) {
        long floor = process.machine().floor();
        var answer = new CompletableFuture<Optional<ListPage>>();
        process.run(() ->
                process.machine().list(new ListQuery(selection, cursor, limit, 0), timeoutMillis, answer::complete));
        ListPage page = LayoutReader.decode(ledger.await(answer).orElseThrow().encode(), ListPage::read);

        Function<Long, List<RegisterRecord>> truthAt = height -> model.all(height).stream()
                .filter(record -> belongs(record, selection) && record.key().compareTo(cursor) >= 0)
                .filter(record -> page.next()
                        .map(next -> record.key().compareTo(next) < 0)
                        .orElse(true))
                .toList();
        Set<RecordKey> throughout = new TreeSet<>(truthAt.apply(page.floorHeight()).stream()
                .map(RegisterRecord::key)
                .toList());
        throughout.retainAll(
                truthAt.apply(Long.MAX_VALUE).stream().map(RegisterRecord::key).toList());
        assertThat(page.floorHeight()).isGreaterThanOrEqualTo(floor);
        assertThat(page.records())
                .hasSizeLessThanOrEqualTo(limit)
                .isSubsetOf(truthAt.apply(page.seal().height()));
        assertThat(page.records().stream().map(RegisterRecord::key).toList())
                .isSorted()
                .doesNotHaveDuplicates()
                .filteredOn(throughout::contains)
                .hasSameSizeAs(throughout);
        verifier.in(ledger.world().epoch()).lists().page(page).orThrow();
        return page;
    }

    List<RegisterRecord> all(Selection selection, int limit) {
        var records = new ArrayList<RegisterRecord>();
        for (Optional<RecordKey> next = Optional.of(selection.start()); next.isPresent(); ) {
            ListPage page = page(selection, next.get(), limit);
            records.addAll(page.records());
            next = page.next();
        }
        return records;
    }

    AssetFeedPage feed(AssetId asset, EntryPlace cursor, long waitMillis) {
        var answer = new CompletableFuture<Optional<AssetFeedPage>>();
        process.run(() ->
                process.machine().assetFeed(asset, cursor, waitMillis, Simulation.TIMEOUT_MILLIS, answer::complete));
        AssetFeedPage page =
                LayoutReader.decode(ledger.await(answer).orElseThrow().encode(), AssetFeedPage::read);
        return verifier.in(ledger.world().epoch())
                .lists()
                .assetFeed(page)
                .orThrow()
                .value();
    }

    /** Reads the feed from its start to its present end, which must give just the model's entries. */
    List<AssetFeedPage> wholeFeed(AssetId asset) {
        var pages = new ArrayList<>(List.of(feed(asset, EntryPlace.FIRST, 0)));
        while (pages.getLast().hasMore()) {
            pages.add(feed(asset, pages.getLast().nextCursor(), 0));
        }
        List<Entry> truth = LongStream.rangeClosed(1, pages.getLast().seal().height())
                .mapToObj(model::entriesOfBlock)
                .flatMap(List::stream)
                .filter(entry -> model.account(entry.account(), entry.height())
                        .orElseThrow()
                        .asset()
                        .equals(asset))
                .toList();
        assertThat(pages.stream().flatMap(page -> page.entries().stream()).toList())
                .isEqualTo(truth);
        return pages;
    }

    private static boolean belongs(RegisterRecord record, Selection selection) {
        return switch (record) {
            case Account account ->
                List.of(new Selection.AccountsOf(account.member()), new Selection.HoldersOf(account.asset()))
                        .contains(selection);
            case Hold hold ->
                hold.remaining() > 0
                        && List.of(
                                        Selection.HoldsOf.onSide(hold.terms().from(), "payer"),
                                                Selection.HoldsOf.onSide(
                                                        hold.terms().from(), "both"),
                                        Selection.HoldsOf.onSide(hold.terms().to(), "payee"),
                                                Selection.HoldsOf.onSide(
                                                        hold.terms().to(), "both"))
                                .contains(selection);
            default -> false;
        };
    }
}
