package granary.gateway.api;

import granary.client.GranaryClient;
import granary.protocol.transaction.AssetId;
import java.time.Duration;
import java.util.List;

/** Lets a test on a real network ask the gateway's caches, whose methods only their package can call. */
public record CacheProbe(GranaryClient client, AssetScaleCache cache) {
    public CacheProbe(GranaryClient client) {
        this(client, new AssetScaleCache(client, new AccountCache(client)));
    }

    /** Returns how many proofs it takes to find the account's asset, and then that asset's scale. */
    public List<Long> readsFor(long account, Duration timeout) {
        long before = client.freshReads();
        AssetId asset = cache.assetOf(account, timeout);
        long between = client.freshReads();
        var _ = cache.scaleOf(asset, timeout);
        return List.of(between - before, client.freshReads() - between);
    }
}
