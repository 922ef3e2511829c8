package granary.cli.prove;

import granary.cli.folder.ClientSession;
import granary.cli.folder.LedgerAccess;
import granary.cli.folder.MemberOption;
import granary.cli.prove.AccountUnits.Unit;
import granary.cli.terminal.BaseCommand;
import granary.cli.terminal.ExitCode;
import granary.cli.terminal.TimeoutOption;
import granary.client.AccountFinder;
import granary.client.FeedPosition;
import granary.client.file.EntryJson;
import granary.client.trade.ProofBundle;
import granary.client.trade.TradeException;
import granary.protocol.register.Account;
import granary.protocol.state.Entry;
import granary.protocol.statement.EntryPlace;
import granary.protocol.statement.FeedPage;
import granary.protocol.transaction.AssetId;
import granary.runtime.SetupException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The {@code feed} command prints the verified entries of all of a member's or an asset's accounts, in order. */
@Command(
        name = "feed",
        description = "Show all of a member's or an asset's entries in order, proven, with no gap and no repeat.",
        footer = "%nEach entry has a number. To go on later, give the last one's plus 1 as --cursor."
                + "%nAn asset's entry has a place, HEIGHT-INDEX, and a HEIGHT alone is a cursor too."
                + "%nWith --follow and --json, each page is one object on a line of its own.")
public final class FeedCommand extends BaseCommand implements Callable<Integer> {
    private static final int USUAL_LIMIT = 1000;
    static final Duration WAIT_FOR_NEWS = Duration.ofSeconds(2);

    @Mixin
    MemberOption memberOption;

    @Option(
            names = "--asset",
            paramLabel = "ASSET",
            description = "Show this asset's entries at all members, instead of one member's.")
    @Nullable
    String asset;

    @Option(
            names = "--cursor",
            paramLabel = "N",
            description = "The number or place of the first entry to show (default: 0).")
    String cursor = "0";

    // Shows new entries as they are saved. Off because the command then never ends. Turn it on to watch an account. Its
    // delay was not measured. See journal/statements.md.
    @Option(
            names = {"-f", "--follow"},
            description = "Keep showing entries as they are saved, through any outage.")
    boolean follow;

    @Option(
            names = "--limit",
            paramLabel = "N",
            description = "Stop after so many (default: 1000, or never with --follow).")
    @Nullable
    Integer limit;

    @Mixin
    TimeoutOption timeout;

    @Override
    public Integer call() {
        if ((asset == null && !cursor.matches("[0-9]{1,18}")) || (limit != null && limit < 1)) {
            throw new SetupException("--cursor must be 0 or more, and --limit 1 or more");
        }
        try (LedgerAccess ledger = LedgerAccess.open(common.dir())) {
            if (asset != null) {
                return showAsset(ledger, AssetId.parse(asset));
            }
            int member = memberOption.orSelf(ledger);
            try (var session = new ClientSession(ledger, member)) {
                // Only some executors keep the index, so the command dials them all from the start.
                var _ = session.client();
                var reader = new Subscriber(ledger, session, member);
                if (follow) {
                    reader.follow(limit == null ? Long.MAX_VALUE : limit);
                } else {
                    reader.catchUp(Objects.requireNonNullElse(limit, USUAL_LIMIT));
                }
            }
            return ExitCode.DONE;
        }
    }

    private int showAsset(LedgerAccess ledger, AssetId id) {
        if (memberOption.given(ledger).isPresent()) {
            throw new SetupException("give either --member or --asset");
        }
        EntryPlace first = EntryPlace.parse(cursor);
        try (var session = new ClientSession(ledger, ledger.defaultMember())) {
            var printer = new AssetFeedPrinter(
                    common,
                    () -> session.proofBundle(timeout.deadline()).asset(id),
                    first,
                    session::epoch,
                    (from, wait) -> session.read(
                                    timeout.duration(), (client, left) -> client.assetFeed(id, from, wait, left))
                            .orElseThrow(() ->
                                    new TradeException(TradeException.Reason.UNANSWERED, EntryRows.unserved(ledger))));
            if (follow) {
                printer.follow(limit == null ? Long.MAX_VALUE : limit);
            } else {
                printer.catchUp(Objects.requireNonNullElse(limit, USUAL_LIMIT));
            }
        }
        return ExitCode.DONE;
    }

    private final class Subscriber {
        private final LedgerAccess ledger;
        private final ClientSession session;
        private final int member;
        private final AccountUnits accountUnits;
        private final long first = Long.parseLong(cursor);
        private long next = first;

        Subscriber(LedgerAccess ledger, ClientSession session, int member) {
            this.ledger = ledger;
            this.session = session;
            this.member = member;
            accountUnits = new AccountUnits(() -> session.epoch().number(), this::proveUnits);
        }

        void catchUp(int most) {
            var entries = new ArrayList<Entry>();
            FeedPage page;
            do {
                page = page(next + entries.size(), Duration.ZERO);
                page.entries().stream().limit(most - entries.size()).forEach(entries::add);
            } while (page.hasMore() && entries.size() < most);
            show(entries, page);
            if (!common.json()) {
                common.printVerbatim("%s at height %d. Go on with --cursor %d.%n"
                        .formatted(
                                next < page.total() ? "%,d more".formatted(page.total() - next) : "That is all",
                                page.seal().height(),
                                next));
            }
        }

        void follow(long most) {
            var position = new FeedPosition(first);
            while (next - first < most && !System.out.checkError()) {
                try {
                    FeedPage page = position.read(from -> page(from, WAIT_FOR_NEWS));
                    List<Entry> entries =
                            page.entries().stream().limit(most - (next - first)).toList();
                    if (!entries.isEmpty()) {
                        show(entries, page);
                        position.pass(entries);
                    }
                } catch (FeedPosition.GivenUpException e) {
                    throw new SetupException(String.valueOf(e.getMessage()), e);
                } catch (TradeException e) {
                    common.progress("Still waiting at cursor " + next + ": " + e.getMessage());
                }
            }
        }

        private FeedPage page(long from, Duration wait) {
            return session.read(timeout.duration(), (client, left) -> client.feed(member, from, wait, left))
                    .orElseThrow(
                            () -> new TradeException(TradeException.Reason.UNANSWERED, EntryRows.unserved(ledger)));
        }

        /** Prints all the entries, or none if an asset cannot be looked up. */
        private void show(List<Entry> entries, FeedPage last) {
            ObjectNode json = JsonNodeFactory.instance
                    .objectNode()
                    .put("member", member)
                    .put("cursor", next)
                    .put("next_cursor", next + entries.size())
                    .put("has_more", next + entries.size() < last.total())
                    .put("sealed_height", last.seal().height());
            ArrayNode items = json.putArray("entries");
            var rows = new StringBuilder(next == first ? EntryRows.feedHeading("Number") : "");
            Map<Long, Unit> units =
                    accountUnits.of(entries.stream().map(Entry::account).toList());
            for (Entry entry : entries) {
                Unit unit = Objects.requireNonNull(units.get(entry.account()));
                EntryJson.putInto(
                        items.addObject()
                                .put("account", entry.account())
                                .put("asset", unit.asset().toString()),
                        entry,
                        unit.scale());
                rows.append(EntryRows.feedRow(entry.sequence(), entry, unit.asset(), unit.scale()));
            }
            common.print(json, rows.toString());
            next += entries.size();
        }

        private Map<Long, Unit> proveUnits(List<Long> unknown) {
            Map<Long, Account> accounts = session.read(
                            timeout.duration(),
                            (client, left) -> CompletableFuture.supplyAsync(
                                    () -> new AccountFinder(client).find(unknown, () -> left)))
                    .orElseThrow(() -> new TradeException(
                            TradeException.Reason.UNANSWERED, "no executor proved the entries' accounts in time"));
            ProofBundle proofBundle = session.proofBundle(timeout.deadline());
            var units = new HashMap<Long, Unit>();
            accounts.forEach((number, account) ->
                    units.put(number, new Unit(account.asset(), proofBundle.scale(account.asset()))));
            return units;
        }
    }
}
