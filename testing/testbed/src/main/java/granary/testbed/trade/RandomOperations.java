package granary.testbed.trade;

import granary.localnet.NetworkPlan;
import granary.protocol.register.Account;
import granary.protocol.register.Asset;
import granary.protocol.register.Hold;
import granary.protocol.transaction.AccountStatus;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Goods;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Origins;
import granary.protocol.transaction.TransactionId;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** Operations whose every field is drawn without regard to the others. Many break several rules, of which the first counts. */
record RandomOperations(Market market, TraderKeys keys, PlausibleOperations deals, RandomGenerator random) {
    Operation draw(long nowMillis) {
        long account = account();
        return switch (random.nextInt(10)) {
            case 0 -> new Operation.Transfer(account, account(), amount());
            case 1 ->
                new Operation.DefineAsset(
                        random.nextBoolean() ? deals.newAssetId(account) : asset(),
                        new Goods.Currency("Scrip", 0),
                        account);
            case 2 -> new Operation.Issue(assetOf(account), account, amount());
            case 3 -> new Operation.Redeem(assetOf(account), account, amount());
            case 4 ->
                new Operation.OpenAccount(
                        random.nextInt(8) == 0 ? Origins.ACCOUNT_LIMIT : account, asset(), keys.newKeyring());
            case 5 ->
                new Operation.SetStatus(account, List.of(AccountStatus.values()).get(random.nextInt(3)));
            case 6 -> new Operation.Rekey(account, keys.newKeyring());
            case 7 ->
                new Operation.PlaceHold(
                        account, account(), amount(), account(), account(), nowMillis + random.nextInt(-2_000, 2_000));
            case 8 -> new Operation.PostHold(hold(nowMillis), amount());
            default -> new Operation.ReleaseHold(hold(nowMillis));
        };
    }

    private long account() {
        return switch (random.nextInt(12)) {
            case 0 -> -1;
            case 1, 2 -> unusedOr(market.anyAccount(account -> account.status() != AccountStatus.OPEN));
            case 3 -> deals.newNumber();
            default -> unusedOr(market.anyAccount(_ -> true));
        };
    }

    private long unusedOr(Optional<Account> account) {
        return account.map(Account::number).orElseGet(deals::newNumber);
    }

    private long amount() {
        return switch (random.nextInt(8)) {
            case 0 -> -random.nextInt(2);
            case 1 -> Long.MAX_VALUE - random.nextInt(2_000_000);
            default -> 1L << random.nextInt(21);
        };
    }

    private AssetId assetOf(long account) {
        return market.account(account)
                .map(Account::asset)
                .filter(_ -> random.nextBoolean())
                .orElseGet(this::asset);
    }

    private AssetId asset() {
        return market.anyAsset()
                .map(Asset::id)
                .filter(_ -> random.nextInt(4) > 0)
                .orElseGet(() -> random.nextBoolean() ? NetworkPlan.DEMO_ASSET.asset() : deals.newAssetId(0));
    }

    private HoldId hold(long nowMillis) {
        return market.anyHold(_ -> true)
                .map(Hold::id)
                .filter(_ -> random.nextInt(4) > 0)
                .orElseGet(() -> new HoldId(0, TransactionId.at(nowMillis, random), 0));
    }
}
