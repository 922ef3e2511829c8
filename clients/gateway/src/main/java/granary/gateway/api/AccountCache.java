package granary.gateway.api;

import granary.client.AccountFinder;
import granary.client.GranaryClient;
import granary.client.answer.AccountReading;
import granary.protocol.register.Account;
import granary.protocol.transaction.AssetId;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Caches the asset of every account that the gateway has seen proven, whether or not it asked for that
 * one. A read for each entry would cost more than the entry, and a range of neighbouring accounts costs only as
 * much as a dozen reads. An account's asset never changes. The cache is thread-safe.
 */
public final class AccountCache {
    private static final int KEPT = 2_000_000;

    private static final int ASSETS_KEPT = 100_000;

    private final GranaryClient client;
    private final AccountFinder finder;
    private final EpochCache<Long, AssetId> accounts;

    /** All the accounts in one asset share one copy of its id. */
    private final LruCache<AssetId, AssetId> assets = new LruCache<>(ASSETS_KEPT);

    public AccountCache(GranaryClient client) {
        this.client = client;
        accounts = new EpochCache<>(KEPT, () -> client.epoch().number());
        finder = new AccountFinder(client.atFloor());
    }

    Optional<AssetId> find(long number) {
        return accounts.present().find(number);
    }

    /** Reads the accounts that are not yet cached. */
    void learn(Collection<Long> numbers, Supplier<Duration> timeout) {
        LruCache<Long, AssetId> known = accounts.present();
        finder.read(numbers, number -> known.find(number).isPresent(), timeout, (account, _) -> keep(known, account));
    }

    /** Reads all these accounts anew, and returns their assets in order. An element is empty if there is no such account. */
    List<Optional<AssetId>> renew(List<Long> numbers, Duration timeout) {
        LruCache<Long, AssetId> known = accounts.present();
        List<CompletableFuture<AccountReading>> readings =
                numbers.stream().map(number -> client.account(number, timeout)).toList();
        return readings.stream()
                .map(CompletableFuture::join)
                .map(reading -> reading.account().map(account -> keep(known, account)))
                .toList();
    }

    private AssetId keep(LruCache<Long, AssetId> known, Account account) {
        return known.keep(account.number(), assets.keep(account.asset(), account.asset(), (first, _) -> first));
    }
}
