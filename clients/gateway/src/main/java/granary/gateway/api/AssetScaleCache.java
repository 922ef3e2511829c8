package granary.gateway.api;

import granary.client.GranaryClient;
import granary.protocol.transaction.AssetId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Caches each asset's scale (its decimal places), and finds each account's asset. Neither ever changes. */
public final class AssetScaleCache {
    private static final int KEPT = 100_000;

    private final GranaryClient client;
    private final AccountCache accounts;
    private final EpochCache<AssetId, Integer> scales;

    public AssetScaleCache(GranaryClient client, AccountCache accounts) {
        this.client = client;
        this.accounts = accounts;
        scales = new EpochCache<>(KEPT, () -> client.epoch().number());
    }

    /** Reads all uncached accounts together, which is far quicker than one at a time. Missing accounts are left out. */
    Map<Long, AssetId> assetsOf(List<Long> numbers, Supplier<Duration> timeLeft) {
        accounts.learn(numbers, timeLeft);
        var found = new HashMap<Long, AssetId>();
        numbers.forEach(number -> accounts.find(number).ifPresent(asset -> found.put(number, asset)));
        // The cache may have evicted an account meanwhile, so only a proof shows that one is missing.
        List<Long> lacking = numbers.stream()
                .distinct()
                .filter(number -> !found.containsKey(number))
                .toList();
        var present = accounts.renew(lacking, timeLeft.get()).iterator();
        lacking.forEach(number -> present.next().ifPresent(asset -> found.put(number, asset)));
        return found;
    }

    /** The account must have been proven to exist. */
    AssetId assetOf(long account, Duration timeout) {
        return accounts.find(account)
                .or(() -> accounts.renew(List.of(account), timeout).getFirst())
                .orElseThrow();
    }

    /** The asset must have been proven to exist. */
    int scaleOf(AssetId asset, Duration timeout) {
        LruCache<AssetId, Integer> known = scales.present();
        return known.find(asset)
                .orElseGet(() -> known.keep(
                        asset,
                        client.asset(asset, timeout)
                                .join()
                                .value()
                                .orElseThrow()
                                .goods()
                                .scale()));
    }
}
