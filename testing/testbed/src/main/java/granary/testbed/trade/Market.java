package granary.testbed.trade;

import granary.protocol.register.Account;
import granary.protocol.register.Asset;
import granary.protocol.register.Hold;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RegisterRecord;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The accounts, assets and holds that traders have named, and what was last heard of each. */
public final class Market {
    /** Few enough that operations meet. */
    private static final int RECENT = 24;

    private final RandomGenerator random;
    private final Function<RecordKey, Optional<RegisterRecord>> lastHeard;
    private final List<RecordKey> founders;
    private final Map<Class<?>, List<RecordKey>> named = new HashMap<>();

    /** Of the founding accounts, traders touch only these. */
    public Market(
            RandomGenerator random, Function<RecordKey, Optional<RegisterRecord>> lastHeard, List<Long> founders) {
        this.random = random;
        this.lastHeard = lastHeard;
        this.founders =
                founders.stream().<RecordKey>map(RecordKey.OfAccount::new).toList();
    }

    /** The records that a transaction would make or change, as far as its own words say. */
    public static List<RecordKey> subjectsOf(Transaction transaction) {
        var subjects = new LinkedHashSet<RecordKey>();
        List<Operation> operations = transaction.body().operations();
        for (int step = 0; step < operations.size(); step++) {
            subjects.addAll(
                    switch (operations.get(step)) {
                        case Operation.Transfer transfer -> List.of(key(transfer.from()), key(transfer.to()));
                        case Operation.Return back -> List.of(key(back.from()), key(back.to()));
                        case Operation.DefineAsset define ->
                            List.of(new RecordKey.OfAsset(define.asset()), key(define.issuer()));
                        case Operation.Issue issue -> List.of(new RecordKey.OfAsset(issue.asset()), key(issue.to()));
                        case Operation.Redeem redeem ->
                            List.of(new RecordKey.OfAsset(redeem.asset()), key(redeem.from()));
                        case Operation.OpenAccount open -> List.of(key(open.account()));
                        case Operation.SetStatus set -> List.of(key(set.account()));
                        case Operation.Rekey rekey -> List.of(key(rekey.account()));
                        case Operation.PlaceHold terms ->
                            List.of(new RecordKey.OfHold(HoldId.of(transaction.key(), step)), key(terms.from()));
                        case Operation.PostHold post -> List.of(new RecordKey.OfHold(post.hold()));
                        case Operation.ReleaseHold release -> List.of(new RecordKey.OfHold(release.hold()));
                        case Operation.Clear clear ->
                            clear.positions().stream()
                                    .flatMap(position -> Stream.concat(
                                            Stream.of(key(position.account())),
                                            position.hold().map(RecordKey.OfHold::new).stream()))
                                    .toList();
                        case Operation.SetAccountConsent set -> List.of(key(set.account()));
                        case Operation.SetIssuerFreeze set -> List.of(key(set.account()));
                        case Operation.IssuerControl control -> List.of(new RecordKey.OfAsset(control.asset()));
                    });
        }
        return List.copyOf(subjects);
    }

    /** Traders turn to what a transaction made once they hear that it settled. */
    public void settled(Transaction transaction) {
        for (RecordKey key : subjectsOf(transaction)) {
            List<RecordKey> ofKind = named.computeIfAbsent(key.getClass(), _ -> new ArrayList<>());
            if (!ofKind.contains(key) && !founders.contains(key)) {
                ofKind.add(key);
                if (ofKind.size() > RECENT) {
                    ofKind.removeFirst();
                }
            }
        }
    }

    public Optional<Account> anyAccount(Predicate<Account> wanted) {
        var keys = new ArrayList<>(founders);
        keys.addAll(named.getOrDefault(RecordKey.OfAccount.class, List.of()));
        return any(keys, Account.class, wanted);
    }

    Optional<Asset> anyAsset() {
        return any(named.getOrDefault(RecordKey.OfAsset.class, List.of()), Asset.class, _ -> true);
    }

    Optional<Hold> anyHold(Predicate<Hold> wanted) {
        return any(named.getOrDefault(RecordKey.OfHold.class, List.of()), Hold.class, wanted);
    }

    Optional<Account> account(long number) {
        return lastHeard.apply(key(number)).map(Account.class::cast);
    }

    Optional<Asset> asset(AssetId id) {
        return lastHeard.apply(new RecordKey.OfAsset(id)).map(Asset.class::cast);
    }

    Optional<Hold> hold(HoldId id) {
        return lastHeard.apply(new RecordKey.OfHold(id)).map(Hold.class::cast);
    }

    private <T> Optional<T> any(List<RecordKey> keys, Class<T> type, Predicate<T> wanted) {
        List<T> found = keys.stream()
                .flatMap(key -> lastHeard.apply(key).stream())
                .map(type::cast)
                .filter(wanted)
                .toList();
        return found.isEmpty() ? Optional.empty() : Optional.of(found.get(random.nextInt(found.size())));
    }

    private static RecordKey key(long account) {
        return new RecordKey.OfAccount(account);
    }
}
