package granary.backoffice.sql;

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
import java.util.stream.Gatherers;

/** Reads verified pages of a member's feed, and the asset of each account in them. It is thread-safe. */
final class FeedReader {
    private static final Duration WAIT_FOR_NEWS = Duration.ofSeconds(1);
    private static final int READS_AT_ONCE = 32;

    /** This many accounts take about 80 MB. Beyond that the cache is cleared, and refills with those still in use. */
    private static final int MAX_ACCOUNTS_KEPT = 1_000_000;

    private record Denomination(AssetId asset, int scale) {}

    private final Genesis genesis;
    private final GranaryClient client;
    private final int member;
    private final Duration timeout;
    private final Map<Long, Denomination> byAccount = new ConcurrentHashMap<>();
    private final Map<AssetId, Denomination> byAsset = new ConcurrentHashMap<>();

    /** The timeout is for each read. */
    FeedReader(Genesis genesis, GranaryClient client, int member, Duration timeout) {
        this.genesis = genesis;
        this.client = client;
        this.member = member;
        this.timeout = timeout;
    }

    FeedRows page(long cursor) {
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
        return entries.stream()
                .map(Entry::account)
                .distinct()
                .gather(Gatherers.mapConcurrent(READS_AT_ONCE, account -> Map.entry(account, denominationOf(account))))
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    /** An account's asset and an asset's scale never change. */
    private Denomination denominationOf(long account) {
        Denomination known = byAccount.get(account);
        if (known == null) {
            var proofBundle = ProofBundle.from(genesis, client, timeout);
            known = byAsset.computeIfAbsent(
                    proofBundle.account(account).asset(), asset -> new Denomination(asset, proofBundle.scale(asset)));
            byAccount.put(account, known);
        }
        return known;
    }
}
