package granary.testbed.trade;

import granary.localnet.NetworkPlan;
import granary.protocol.register.Account;
import granary.protocol.register.Asset;
import granary.protocol.transaction.AccountStatus;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Consent;
import granary.protocol.transaction.Goods;
import granary.protocol.transaction.IssuerPowers;
import granary.protocol.transaction.Operation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Lists of operations that make sense by what was last heard. Each is empty if the market has nothing for it. */
final class PlausibleOperations {
    private final int members;
    private final int managers;
    private final Market market;
    private final TraderKeys keys;
    private final RandomGenerator random;
    private long nextNumber;

    PlausibleOperations(
            int members, int managers, Market market, TraderKeys keys, RandomGenerator random, long firstNumber) {
        this.members = members;
        this.managers = managers;
        this.market = market;
        this.keys = keys;
        this.random = random;
        nextNumber = firstNumber;
    }

    /** An issuer, its asset and the first holders, of whom each step relies on the ones before. */
    List<Operation> newAsset(boolean mayHavePowers) {
        var steps = new ArrayList<Operation>();
        long issuer = market.anyAccount(_ -> random.nextInt(32) == 0)
                .map(Account::number)
                .orElseGet(() -> open(NetworkPlan.DEMO_ASSET.asset(), steps));
        AssetId asset = newAssetId(issuer);
        Goods goods = random.nextBoolean()
                ? new Goods.Currency("Dollar", 2)
                : new Goods.Grain("Wheat", "No. 2", 2026, "bushel", 3);
        IssuerPowers powers =
                mayHavePowers ? new IssuerPowers(random.nextInt(4) > 0, random.nextInt(4) > 0) : IssuerPowers.NONE;
        steps.add(new Operation.DefineAsset(asset, goods, issuer, powers));
        if (powers.consent() && goods instanceof Goods.Grain) {
            steps.add(new Operation.SetRestricted(asset, false));
        }
        for (int holders = 0; holders < 3; holders++) {
            long holder = open(asset, steps);
            steps.add(new Operation.Issue(asset, holder, random.nextLong(1, 1_000_000)));
            if (powers.equals(IssuerPowers.CONSENT_AND_FREEZE) && random.nextBoolean()) {
                steps.addAll(stopAndLift(asset, holder));
            }
        }
        return steps;
    }

    List<Operation> newAccount() {
        var steps = new ArrayList<Operation>();
        open(market.anyAsset().map(Asset::id).orElse(NetworkPlan.DEMO_ASSET.asset()), steps);
        return steps;
    }

    List<Operation> trade() {
        return IntStream.range(0, random.nextInt(2, 5))
                .boxed()
                .flatMap(_ -> payment().stream())
                .<Operation>map(leg -> leg)
                .toList();
    }

    List<Operation> issueOrRedeem() {
        return one(market.anyAccount(
                        account -> isOpen(account) && !account.asset().equals(NetworkPlan.DEMO_ASSET.asset()))
                .map(holder -> random.nextInt(3) > 0
                        ? new Operation.Issue(holder.asset(), holder.number(), random.nextLong(1, 1_000_000))
                        : new Operation.Redeem(holder.asset(), holder.number(), partOf(holder.balance()))));
    }

    /** Often two alike, so that an account has more held than one hold may pay. */
    List<Operation> placeHolds(long nowMillis) {
        return placeHold(nowMillis)
                .map(hold -> Collections.<Operation>nCopies(random.nextInt(1, 3), hold))
                .orElse(List.of());
    }

    private Optional<Operation.PlaceHold> placeHold(long nowMillis) {
        return payment()
                .map(pay -> new Operation.PlaceHold(
                        pay.from(),
                        pay.to(),
                        pay.amount(),
                        agentOr(pay.to()),
                        agentOr(pay.from()),
                        random.nextInt(3) == 0
                                ? Operation.PlaceHold.NEVER
                                : nowMillis + random.nextLong(1L << random.nextInt(10, 15))));
    }

    /** Posts some of a hold, all or too much, or releases it, or tries two of those. */
    List<Operation> useHold() {
        boolean evenIfEnded = random.nextInt(4) == 0;
        return market.anyHold(hold -> evenIfEnded || hold.remaining() > 0)
                .map(hold -> {
                    var part = new Operation.PostHold(hold.id(), partOf(hold.remaining()));
                    var whole = new Operation.PostHold(hold.id(), Math.max(1, hold.remaining()));
                    var release = new Operation.ReleaseHold(hold.id());
                    return oneOf(List.<List<Operation>>of(
                            List.of(part),
                            List.of(whole),
                            List.of(new Operation.PostHold(hold.id(), hold.remaining() + 1)),
                            List.of(release),
                            List.of(part, release),
                            List.of(release, whole)));
                })
                .orElse(List.of());
    }

    /** Thaws are likelier than freezes, so that most accounts stay usable. */
    List<Operation> freezeOrThaw() {
        return one(market.anyAccount(account -> account.status() == AccountStatus.FROZEN && random.nextBoolean())
                .map(frozen -> new Operation.SetStatus(frozen.number(), AccountStatus.OPEN))
                .or(() -> market.anyAccount(PlausibleOperations::isOpen)
                        .map(open -> new Operation.SetStatus(open.number(), AccountStatus.FROZEN))));
    }

    List<Operation> emptyAndClose() {
        return payment()
                .map(pay -> List.<Operation>of(
                        new Operation.Transfer(
                                pay.from(),
                                pay.to(),
                                market.account(pay.from()).orElseThrow().balance()),
                        new Operation.SetStatus(pay.from(), AccountStatus.CLOSED)))
                .orElse(List.of());
    }

    /** New keys, and a payment that the old ones sign. */
    List<Operation> rekeyAndPay() {
        return payment()
                .map(pay -> List.<Operation>of(
                        new Operation.Rekey(
                                pay.from(),
                                random.nextBoolean()
                                        ? keys.newKeyring()
                                        : keys.withAnotherKey(
                                                market.account(pay.from()).orElseThrow())),
                        pay))
                .orElse(List.of());
    }

    long newNumber() {
        nextNumber += random.nextInt(1, members + 1);
        while (nextNumber % members >= managers) {
            nextNumber += random.nextInt(1, managers + 1);
        }
        return nextNumber;
    }

    AssetId newAssetId(long issuer) {
        return new AssetId(Math.floorMod(issuer, members), "T" + newNumber());
    }

    /** The two overlap, so lifting one must leave the other. */
    private static List<Operation> stopAndLift(AssetId asset, long holder) {
        return List.of(
                new Operation.SetAccountConsent(asset, holder, Consent.WITHDRAWN),
                new Operation.SetIssuerFreeze(asset, holder, true),
                new Operation.SetAccountConsent(asset, holder, Consent.GIVEN),
                new Operation.SetIssuerFreeze(asset, holder, false));
    }

    private long open(AssetId asset, List<Operation> steps) {
        long number = newNumber();
        steps.add(new Operation.OpenAccount(number, asset, keys.newKeyring()));
        return number;
    }

    private Optional<Operation.Transfer> payment() {
        boolean careless = random.nextInt(8) == 0;
        Predicate<Account> usable = account -> careless || isOpen(account);
        return market.anyAccount(usable.and(payer -> payer.balance() > 0))
                .flatMap(payer -> market.anyAccount(usable.and(
                                payee -> payee.asset().equals(payer.asset()) && payee.number() != payer.number()))
                        .map(payee -> new Operation.Transfer(payer.number(), payee.number(), partOf(payer.balance()))));
    }

    private long agentOr(long party) {
        return random.nextBoolean()
                ? party
                : market.anyAccount(_ -> true).orElseThrow().number();
    }

    private long partOf(long amount) {
        return 1 + random.nextLong(Math.clamp(amount >> random.nextInt(4), 1, 1_000_000));
    }

    private <T> T oneOf(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private static boolean isOpen(Account account) {
        return account.status() == AccountStatus.OPEN;
    }

    private static List<Operation> one(Optional<? extends Operation> operation) {
        return operation.<List<Operation>>map(List::of).orElse(List.of());
    }
}
