package granary.gateway.api;

import granary.client.GranaryClient;
import granary.protocol.transaction.AssetId;
import java.time.Duration;

/** An account's asset and an asset's scale never change, so each is looked up once. */
public final class Scales {
    private static final int KEPT = 100_000;

    private final GranaryClient client;
    private final long foundingAccounts;
    private final Memory<Long, AssetId> assets = new Memory<>(KEPT);
    private final Memory<AssetId, Integer> scales = new Memory<>(KEPT);

    public Scales(Services services) {
        client = services.client();
        foundingAccounts = services.genesis().accounts().count();
    }

    /** The account must have been proven to exist. */
    AssetId assetOf(long account, Duration timeout) {
        if (account < foundingAccounts) {
            return AssetId.UNIT;
        }
        return assets.find(account)
                .orElseGet(() -> assets.keep(
                        account,
                        client.account(account, timeout)
                                .join()
                                .account()
                                .orElseThrow()
                                .asset()));
    }

    /** The asset must have been proven to exist. */
    int scaleOf(AssetId asset, Duration timeout) {
        if (asset.equals(AssetId.UNIT)) {
            return 0;
        }
        return scales.find(asset)
                .orElseGet(() -> scales.keep(
                        asset,
                        client.asset(asset, timeout)
                                .join()
                                .value()
                                .orElseThrow()
                                .goods()
                                .scale()));
    }
}
