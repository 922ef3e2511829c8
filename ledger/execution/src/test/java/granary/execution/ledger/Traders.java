package granary.execution.ledger;

import granary.protocol.state.Entry;
import granary.protocol.transaction.AccountStatus;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Consent;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.IssuerPowers;
import granary.protocol.transaction.NetPosition;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Operation.DefineAsset;
import granary.protocol.transaction.Operation.Issue;
import granary.protocol.transaction.Operation.PlaceHold;
import granary.protocol.transaction.Operation.PostHold;
import granary.protocol.transaction.Operation.Redeem;
import granary.protocol.transaction.Operation.Rekey;
import granary.protocol.transaction.Operation.ReleaseHold;
import granary.protocol.transaction.Operation.SetStatus;
import granary.protocol.transaction.Operation.Transfer;
import granary.protocol.transaction.Origins;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Makes up transactions of every kind over a few accounts and assets, so that many settle and many are refused. */
final class Traders {
    static final int ACCOUNTS = 12;

    private static final List<AssetId> ASSETS = List.of(Market.CASH, Market.CASH, Market.WHEAT, Fixture.UNIT);
    private static final List<Long> ODD_NUMBERS =
            List.of(0L, -1L, Long.MIN_VALUE, Long.MAX_VALUE, Long.MAX_VALUE - 500);

    private final Fixture fixture;
    private final RandomGenerator random;
    private final List<HoldId> holds = new ArrayList<>();
    private final Map<HoldId, Entry> placings = new HashMap<>();

    Traders(Fixture fixture, long seed) {
        this.fixture = fixture;
        random = new SplittableRandom(seed);
        holds.add(new HoldId(0, fixture.idAt(0), 0));
    }

    /** Chance alone seldom makes an asset that has both powers and holders. */
    Transaction founding(long nowMillis) {
        return fixture.transaction(
                TransactionId.at(nowMillis, random),
                1,
                List.of(1L, Market.BANK),
                List.of(
                        new DefineAsset(Market.CASH, Market.GOODS, 1, IssuerPowers.CONSENT_AND_FREEZE),
                        Market.open(7, Market.CASH),
                        Market.open(9, Market.CASH),
                        new Issue(Market.CASH, 7, 1000)));
    }

    /** Nearly everybody signs. */
    Transaction next(long nowMillis) {
        List<Long> signers = LongStream.range(Market.BANK, ACCOUNTS)
                .filter(signer -> signer == 0 || random.nextInt(16) > 0)
                .boxed()
                .toList();
        long origin = random.nextBoolean() ? account() : Origins.ofMember(random.nextInt(2));
        List<Operation> operations = Stream.generate(() -> operation(nowMillis))
                .limit(Math.max(1, random.nextInt(-2, 5)))
                .toList();
        return fixture.transaction(TransactionId.at(nowMillis, random), origin, signers, operations);
    }

    void learnFrom(List<Entry> entries) {
        entries.stream().filter(entry -> entry.kind() == Entry.Kind.HOLD).forEach(entry -> {
            holds.add(HoldId.of(entry.transaction(), entry.step()));
            placings.put(holds.getLast(), entry);
        });
    }

    private Operation operation(long nowMillis) {
        return switch (random.nextInt(21)) {
            case 0 ->
                new DefineAsset(
                        pick(ASSETS),
                        Market.GOODS,
                        account(),
                        new IssuerPowers(random.nextInt(4) > 0, random.nextInt(4) > 0));
            case 1, 2 -> new Issue(pick(ASSETS), account(), amount());
            case 3 -> new Redeem(pick(ASSETS), account(), amount());
            case 4 -> Market.open(account(), pick(ASSETS));
            case 5 ->
                new SetStatus(
                        account(), random.nextInt(3) > 0 ? AccountStatus.OPEN : pick(List.of(AccountStatus.values())));
            case 6 ->
                new Rekey(account(), Market.keys(random.nextInt(1, 3), random.nextInt(6), random.nextInt(6, ACCOUNTS)));
            case 7, 8, 9 ->
                new PlaceHold(
                        account(),
                        account(),
                        amount(),
                        account(),
                        account(),
                        random.nextBoolean() ? PlaceHold.NEVER : nowMillis + random.nextInt(-1, 12));
            case 10, 11 -> new PostHold(hold(), amount());
            case 12 -> new ReleaseHold(hold());
            case 13, 14 -> decision(pick(ASSETS));
            case 18 -> {
                long house = random.nextInt(2);
                yield new PlaceHold(account(), house, amount(), house, house, PlaceHold.NEVER);
            }
            case 19, 20 -> clearing();
            default -> new Transfer(account(), account(), amount());
        };
    }

    private Operation clearing() {
        HoldId hold = hold();
        Entry placed = placings.get(hold);
        long debtor = placed == null || random.nextInt(10) == 0 ? account() : placed.account();
        long amount = amount();
        var debt = new NetPosition(debtor, -amount, Optional.of(hold));
        var credit = new NetPosition(account(), random.nextInt(10) == 0 ? amount() : amount, Optional.empty());
        return new Operation.Clear(
                placed == null ? account() : placed.counterparty(),
                random.nextBoolean() ? List.of(debt, credit) : List.of(credit, debt));
    }

    private Operation decision(AssetId asset) {
        boolean stops = random.nextInt(3) == 0;
        return switch (random.nextInt(4)) {
            case 0 -> new Operation.SetRestricted(asset, stops);
            case 1 -> new Operation.SetMemberConsent(asset, random.nextInt(3), pick(List.of(Consent.values())));
            case 2 -> new Operation.SetAccountConsent(asset, account(), stops ? Consent.WITHDRAWN : Consent.GIVEN);
            default -> new Operation.SetIssuerFreeze(asset, account(), stops);
        };
    }

    private HoldId hold() {
        return pick(holds.subList(Math.max(0, holds.size() - 4), holds.size()));
    }

    private long account() {
        return random.nextInt(40) == 0 ? pick(ODD_NUMBERS) : random.nextInt(ACCOUNTS);
    }

    private long amount() {
        return random.nextInt(20) == 0 ? pick(ODD_NUMBERS) : 50L * random.nextInt(1, 5);
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
