package granary.client.trade;

import granary.protocol.crypto.PublicKey;
import granary.protocol.transaction.AccountStatus;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Consent;
import granary.protocol.transaction.Goods;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.IssuerPowers;
import granary.protocol.transaction.Keyring;
import granary.protocol.transaction.NetPosition;
import granary.protocol.transaction.Operation;
import java.time.Instant;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Describes an operation in words that include every one of its fields. Only a clearing takes more than one line. */
public final class OperationDescriptions {
    /** This instance has no proofs, and so gives amounts only in minor units. */
    public static final OperationDescriptions BARE = new OperationDescriptions(null);

    private final @Nullable ReferencedRecords referenced;

    OperationDescriptions(@Nullable ReferencedRecords referenced) {
        this.referenced = referenced;
    }

    public String of(Operation operation) {
        return switch (operation) {
            case Operation.Transfer(long from, long to, long amount) ->
                "Pay %s from %s to %s.".formatted(amount(amount, from), account(from), account(to));
            case Operation.DefineAsset(AssetId id, Goods goods, long issuer, IssuerPowers powers) ->
                "Define %s as %s. Only %s may issue and redeem it.%s"
                        .formatted(id, of(goods), account(issuer), warning(id, powers));
            case Operation.Issue(AssetId id, long to, long amount) ->
                "Issue %s to %s.".formatted(amount(amount, id), account(to));
            case Operation.Redeem(AssetId id, long from, long amount) ->
                "Redeem %s from %s.".formatted(amount(amount, id), account(from));
            case Operation.OpenAccount opening -> opening(opening);
            case Operation.SetStatus(long number, AccountStatus status) ->
                switch (status) {
                    case OPEN -> "Thaw %s.".formatted(account(number));
                    case FROZEN -> "Freeze %s.".formatted(account(number));
                    case CLOSED -> "Close %s, for good.".formatted(account(number));
                };
            case Operation.Rekey(long number, Keyring keys) ->
                "Put %s under %s, in place of its present keys. If it is frozen, its member's signature allows this."
                        .formatted(account(number), of(keys));
            case Operation.Return back ->
                "Return %s from %s to %s, of payment %s (entry %d)."
                        .formatted(
                                amount(back.amount(), back.from()),
                                account(back.from()),
                                account(back.to()),
                                back.payment(),
                                back.sequence());
            case Operation.PlaceHold terms -> hold(terms);
            case Operation.PostHold(HoldId id, long amount) -> post(id, amount);
            case Operation.ReleaseHold(HoldId id) -> release(id);
            case Operation.Clear clear -> clearing(clear);
            case Operation.SetRestricted(AssetId id, boolean restricted) ->
                restricted
                        ? "Require the issuer's consent to other members' new accounts in %s.".formatted(id)
                        : "Let members open accounts in %s without the issuer's consent.".formatted(id);
            case Operation.SetMemberConsent(AssetId id, int member, Consent consent) ->
                switch (consent) {
                    case UNSET -> "Treat %s like any other member in %s.".formatted(member(member), id);
                    case GIVEN -> "Consent to any accounts in %s at %s.".formatted(id, member(member));
                    case WITHDRAWN ->
                        "Withdraw consent to all accounts in %s at %s. They can pay, but not be paid."
                                .formatted(id, member(member));
                };
            case Operation.SetAccountConsent(AssetId id, long number, Consent consent) ->
                consent == Consent.GIVEN
                        ? "Consent again to %s holding %s.".formatted(account(number), id)
                        : "Withdraw consent to %s holding %s. It can pay, but not be paid."
                                .formatted(account(number), id);
            case Operation.SetIssuerFreeze(AssetId id, long number, boolean frozen) ->
                "%s %s, as the issuer of %s.".formatted(frozen ? "Freeze" : "Thaw", account(number), id);
        };
    }

    public static String of(Goods goods) {
        String what = switch (goods) {
            case Goods.Currency(String name, var _) -> name;
            case Goods.Grain(String commodity, String grade, int cropYear, String measure, var _) ->
                "%s, grade %s, crop of %d, in %s".formatted(commodity, grade, cropYear, measure);
        };
        return what + ", counted to " + Amounts.format(1, goods.scale());
    }

    /** Lists the keys in full, because a key that starts like another is cheap to find. */
    public static String of(Keyring keys) {
        String all = keys.keys().stream().map(PublicKey::toString).collect(Collectors.joining(", "));
        return keys.keys().size() == 1 ? "the key " + all : "any %d of the keys %s".formatted(keys.threshold(), all);
    }

    /** Says what the issuer may do to the asset's holders, which a lender must read. Each sentence follows a space. */
    public static String warning(AssetId asset, IssuerPowers powers) {
        String consent = " The issuer of " + asset + " decides who may open an account in it, and who may be paid.";
        String freeze = " The issuer of " + asset
                + " may freeze any account in it, for as long as it likes, and no hold can then be paid out of that account or into it.";
        return (powers.consent() ? consent : "") + (powers.freeze() ? freeze : "");
    }

    private String warning(AssetId asset) {
        return referenced == null ? "" : warning(asset, referenced.asset(asset).powers());
    }

    private String opening(Operation.OpenAccount opening) {
        AssetId id = opening.asset();
        var words = new StringBuilder("Open %s to hold %s, under %s.%s"
                .formatted(account(opening.account()), id, of(opening.keys()), warning(id)));
        if (referenced != null && referenced.mayNeedConsent(opening)) {
            words.append(" A signature by the keys of account %d, the issuer, is its consent to this account."
                    .formatted(referenced.asset(id).issuer()));
        }
        if (referenced != null && referenced.mayChangeMember(opening)) {
            words.append(
                    " A member that is admitted later may get this number, and the account would then be at that member.");
        }
        return words.toString();
    }

    private String hold(Operation.PlaceHold terms) {
        return "Hold %s in %s for %s. It can be paid out by %s and released by %s, and %s. The payee and the payer's member together can release it too.%s"
                .formatted(
                        amount(terms.amount(), terms.from()),
                        account(terms.from()),
                        account(terms.to()),
                        account(terms.poster()),
                        account(terms.releaser()),
                        terms.expiresMillis() == Operation.PlaceHold.NEVER
                                ? "never expires"
                                : "expires after " + Instant.ofEpochMilli(terms.expiresMillis()),
                        referenced == null
                                ? ""
                                : warning(referenced.account(terms.from()).asset()));
    }

    private String post(HoldId id, long amount) {
        if (referenced == null) {
            return "Pay %s out of hold %s.".formatted(minorUnits(amount), id);
        }
        Operation.PlaceHold terms = referenced.terms(id);
        return "Pay %s from %s to %s, out of hold %s."
                .formatted(amount(amount, terms.from()), account(terms.from()), account(terms.to()), id);
    }

    private String release(HoldId id) {
        if (referenced == null) {
            return "Release what is left of hold %s.".formatted(id);
        }
        Operation.PlaceHold terms = referenced.terms(id);
        return "Release to %s what is left of the %s held for %s in hold %s."
                .formatted(account(terms.from()), amount(terms.amount(), terms.from()), account(terms.to()), id);
    }

    private String clearing(Operation.Clear clear) {
        var words = new StringBuilder(
                "Clear these positions through %s. Each hold ends, and gives back what it has not paid. From version 4 of the protocol on, if the transaction only clears and all its houses have the same keys, the house keeps what an account cannot be paid."
                        .formatted(account(clear.house())));
        for (NetPosition position : clear.positions()) {
            String amount = amount(position.amount(), clear.house());
            words.append("\n     Account ").append(position.account());
            words.append(position.amount() < 0 ? " pays " + amount.substring(1) : " gets " + amount);
            position.hold()
                    .ifPresent(hold -> words.append(", with hold ").append(hold).append(worth(hold, clear.house())));
            words.append('.');
        }
        return words.toString();
    }

    private String worth(HoldId hold, long house) {
        if (referenced == null) {
            return "";
        }
        return referenced
                .termsAtHand(hold)
                .map(terms -> " of %s, which ends".formatted(amount(terms.amount(), house)))
                .orElse(" of AN UNPROVEN AMOUNT, which ends");
    }

    private String member(int number) {
        return referenced == null
                ? "member " + number
                : "%s (member %d)"
                        .formatted(
                                SafeText.of(
                                        referenced.epoch().members().get(number).name()),
                                number);
    }

    String account(long number) {
        if (referenced == null) {
            return "account " + number;
        }
        String member = referenced
                .epoch()
                .members()
                .get(referenced.account(number).member())
                .name();
        return "account " + number + " at " + SafeText.of(member);
    }

    private String amount(long minorUnits, long account) {
        return referenced == null
                ? minorUnits(minorUnits)
                : amount(minorUnits, referenced.account(account).asset());
    }

    private String amount(long minorUnits, AssetId asset) {
        return referenced == null
                ? minorUnits(minorUnits) + " of " + asset
                : Amounts.grouped(minorUnits, referenced.scale(asset)) + " " + asset;
    }

    private static String minorUnits(long amount) {
        return Amounts.grouped(amount, 0) + " minor units";
    }
}
