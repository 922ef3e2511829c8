package granary.client.trade;

import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Consent;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.NetPosition;
import granary.protocol.transaction.Operation;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/** Sums the effect of some operations on each account. Debits and credits are summed apart, never netted. */
final class BalanceChanges {
    private enum Flow {
        PAYS("pays %s"),
        PAYS_HELD("pays %s that was held"),
        SETS_ASIDE("sets aside %s"),
        GETS("gets %s"),
        GETS_BACK("gets back up to %s that was held"),
        IS_PROMISED("has %s held for it"),
        IS_NO_LONGER_PROMISED("gives up as much as %s that was held for it");

        private final String words;

        Flow(String words) {
            this.words = words;
        }
    }

    private record Change(Map<Flow, BigInteger> sums, List<String> events) {}

    private final ReferencedRecords referenced;
    private final Map<Long, Change> byAccount = new LinkedHashMap<>();

    /** A position's account needs no proof, since the ledger refuses one that does not hold the house's asset. */
    private final Map<Long, Long> houseOfPosition = new HashMap<>();

    BalanceChanges(List<Operation> operations, ReferencedRecords referenced) {
        this.referenced = referenced;
        operations.forEach(this::add);
    }

    /** Describes in words what happens to each account. */
    SequencedMap<Long, String> words() {
        var words = new LinkedHashMap<Long, String>();
        byAccount.forEach((account, change) -> {
            var parts = new ArrayList<>(change.events());
            change.sums().forEach((flow, sum) -> parts.add(flow.words.formatted(amount(sum, account))));
            words.put(account, String.join(", and ", parts));
        });
        return words;
    }

    private void add(Operation operation) {
        switch (operation) {
            case Operation.Transfer(long from, long to, long amount) -> move(from, Flow.PAYS, to, Flow.GETS, amount);
            case Operation.DefineAsset(AssetId id, var _, long issuer, var _) ->
                note(issuer, "becomes the issuer of " + id);
            case Operation.Issue(AssetId id, long to, long amount) -> {
                note(referenced.asset(id).issuer(), "issues " + amount(BigInteger.valueOf(amount), to));
                add(to, Flow.GETS, amount);
            }
            case Operation.Redeem(AssetId id, long from, long amount) -> {
                note(referenced.asset(id).issuer(), "redeems " + amount(BigInteger.valueOf(amount), from));
                add(from, Flow.PAYS, amount);
            }
            case Operation.OpenAccount opening -> {
                note(opening.account(), "is opened");
                if (referenced.mayNeedConsent(opening)) {
                    noteIssuer(
                            opening.asset(),
                            "lets account %d hold %s%s"
                                    .formatted(
                                            opening.account(),
                                            opening.asset(),
                                            referenced.needsConsent(opening) ? "" : " if its keys sign"));
                }
            }
            case Operation.SetStatus change -> note(change.account(), "becomes " + change.status());
            case Operation.Return back -> move(back.from(), Flow.PAYS, back.to(), Flow.GETS, back.amount());
            case Operation.Rekey rekey -> note(rekey.account(), "PASSES TO WHOEVER HOLDS ITS NEW KEYS");
            case Operation.PlaceHold terms ->
                move(terms.from(), Flow.SETS_ASIDE, terms.to(), Flow.IS_PROMISED, terms.amount());
            case Operation.PostHold(HoldId id, long amount) -> {
                Operation.PlaceHold terms = referenced.terms(id);
                move(terms.from(), Flow.PAYS_HELD, terms.to(), Flow.GETS, amount);
                note(terms.poster(), "has a hold paid out");
            }
            case Operation.ReleaseHold(HoldId id) -> {
                Operation.PlaceHold terms = referenced.terms(id);
                move(terms.from(), Flow.GETS_BACK, terms.to(), Flow.IS_NO_LONGER_PROMISED, terms.amount());
                note(terms.releaser(), "is the releaser of a hold that ends");
            }
            case Operation.Clear(long house, List<NetPosition> positions) -> {
                BigInteger paid = positions.stream()
                        .map(position -> BigInteger.valueOf(Math.max(0, position.amount())))
                        .reduce(BigInteger.ZERO, BigInteger::add);
                note(house, "is the house that passes %s from debtors to creditors".formatted(amount(paid, house)));
                positions.forEach(position -> add(house, position));
            }
            case Operation.IssuerControl control -> noteIssuer(control.asset(), decision(control));
        }
    }

    private void add(long house, NetPosition position) {
        long account = position.account();
        houseOfPosition.put(account, house);
        BigInteger paid = BigInteger.valueOf(position.amount()).negate().max(BigInteger.ZERO);
        add(account, Flow.PAYS_HELD, paid);
        add(account, Flow.GETS, BigInteger.valueOf(position.amount()));
        position.hold().flatMap(referenced::termsAtHand).ifPresent(terms -> {
            BigInteger rest = BigInteger.valueOf(terms.amount()).subtract(paid);
            add(account, Flow.GETS_BACK, rest);
            add(house, Flow.IS_NO_LONGER_PROMISED, rest);
        });
    }

    private static String decision(Operation.IssuerControl control) {
        return switch (control) {
            case Operation.SetRestricted(AssetId id, boolean restricted) ->
                (restricted ? "restricts " : "lifts the restriction on ") + id;
            case Operation.SetMemberConsent(AssetId id, int member, Consent consent) ->
                "has its consent to member %d holding %s %s".formatted(member, id, consent);
            case Operation.SetAccountConsent(var _, long account, Consent consent) ->
                "has its consent to account %d %s".formatted(account, consent);
            case Operation.SetIssuerFreeze(var _, long account, boolean frozen) ->
                (frozen ? "freezes account " : "thaws account ") + account;
        };
    }

    private void noteIssuer(AssetId asset, String event) {
        note(referenced.asset(asset).issuer(), event);
    }

    private void move(long from, Flow out, long to, Flow in, long amount) {
        add(from, out, amount);
        add(to, in, amount);
    }

    private void add(long account, Flow flow, long amount) {
        add(account, flow, BigInteger.valueOf(amount));
    }

    private void add(long account, Flow flow, BigInteger amount) {
        if (amount.signum() > 0) {
            of(account).sums().merge(flow, amount, BigInteger::add);
        }
    }

    private void note(long account, String event) {
        of(account).events().add(event);
    }

    private Change of(long account) {
        return byAccount.computeIfAbsent(account, _ -> new Change(new EnumMap<>(Flow.class), new ArrayList<>()));
    }

    private String amount(BigInteger minorUnits, long account) {
        AssetId asset = referenced
                .account(houseOfPosition.getOrDefault(account, account))
                .asset();
        return Amounts.grouped(minorUnits, referenced.scale(asset)) + " " + asset;
    }
}
