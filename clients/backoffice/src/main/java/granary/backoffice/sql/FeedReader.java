package granary.backoffice.sql;

import granary.client.AccountFinder;
import granary.client.GranaryClient;
import granary.client.trade.ProofBundle;
import granary.protocol.genesis.Genesis;
import granary.protocol.state.Entry;
import granary.protocol.statement.FeedPage;
import granary.protocol.transaction.AssetId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** Reads verified pages of a member's feed, and the asset of each account in them. It is thread-safe. */
final class FeedReader {
    private static final Duration WAIT_FOR_NEWS = Duration.ofSeconds(1);

    /** This many accounts take about 80 MB. Beyond that the cache is cleared, and refills with those still in use. */
    private static final int MAX_ACCOUNTS_KEPT = 1_000_000;

    private record Denomination(AssetId asset, int scale) {}

    private final Genesis genesis;
    private volatile GranaryClient client;
    private final int member;
    private final Duration timeout;
    private final AccountFinder finder;
    private final Map<Long, AssetId> byAccount = new ConcurrentHashMap<>();
    private final Map<AssetId, Denomination> byAsset = new ConcurrentHashMap<>();

    /** The timeout is for each read. */
    FeedReader(Genesis genesis, GranaryClient client, int member, Duration timeout) {
        this.genesis = genesis;
        this.client = client;
        this.member = member;
        this.timeout = timeout;
        finder = new AccountFinder(client.atFloor());
    }

    FeedRows page(long cursor) {
        // A page that waits for news needs no round of its own, once the first has found the present.
        client = client.caughtUp(timeout).join();
        FeedPage page = client.feed(member, cursor, WAIT_FOR_NEWS, timeout).join();
        List<Entry> entries = page.entries();
        Map<Long, Denomination> denominations = denominationsOf(entries);
        List<FeedRows.Row> rows = entries.stream()
                .map(entry -> {
                    Denomination known = Objects.requireNonNull(denominations.get(entry.account()));
                    return new FeedRows.Row(entry, known.asset, known.scale);
                })
                .toList();
        long completeUntilMillis =
                page.hasMore() ? entries.getLast().timeMillis() : page.seal().timeMillis();
        return new FeedRows(cursor, rows, completeUntilMillis, page.seal().height(), page.total());
    }

    private Map<Long, Denomination> denominationsOf(List<Entry> entries) {
        if (byAccount.size() > MAX_ACCOUNTS_KEPT) {
            byAccount.clear();
        }
        List<Long> accounts = entries.stream().map(Entry::account).distinct().toList();
        finder.read(accounts, byAccount::containsKey, () -> timeout, (account, _) -> {
            if (account.member() == member) {
                byAccount.put(account.number(), denominationOf(account.asset()).asset);
            }
        });
        return accounts.stream()
                .collect(Collectors.toMap(account -> account, account -> denominationOf(assetOf(account))));
    }

    /** An account's asset never changes. Another page's thread may have cleared the cache since it was read. */
    private AssetId assetOf(long account) {
        AssetId known = byAccount.get(account);
        return known != null
                ? known
                : ProofBundle.from(genesis, client, timeout).account(account).asset();
    }

    /** An asset's scale never changes. */
    private Denomination denominationOf(AssetId asset) {
        return byAsset.computeIfAbsent(
                asset,
                _ -> new Denomination(
                        asset, ProofBundle.from(genesis, client, timeout).scale(asset)));
    }
}
