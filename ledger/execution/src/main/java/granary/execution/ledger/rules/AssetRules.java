package granary.execution.ledger.rules;

import granary.protocol.register.Asset;
import granary.protocol.register.Catalogue;
import granary.protocol.register.RecordKey;
import granary.protocol.state.Entry;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Operation.DefineAsset;
import granary.protocol.transaction.Operation.Issue;
import granary.protocol.transaction.Operation.Redeem;
import java.util.ArrayList;
import java.util.Objects;

/** The rules for defining an asset, and for issuing and redeeming it, which alone change its supply. */
final class AssetRules {
    private AssetRules() {}

    static Outcome define(DefineAsset define, TransactionContext context) {
        WorkingAccount issuer = context.find(define.issuer());
        if (issuer == null) {
            return Outcome.UNKNOWN_ACCOUNT;
        }
        int member = define.asset().member();
        if (issuer.member() != member) {
            return Outcome.NOT_PERMITTED;
        }
        if (!context.isSignedByMember(member) || !context.isSignedFor(issuer)) {
            return Outcome.MISSING_SIGNER;
        }
        if (!AccountRules.areOpen(issuer)) {
            return AccountRules.whyNotOpen(context, issuer);
        }
        if (context.find(new RecordKey.OfAsset(define.asset())) != null) {
            return Outcome.ALREADY_EXISTS;
        }
        var assets = new ArrayList<>(catalogue(member, context).assets());
        if (assets.size() >= Catalogue.MAX_ASSETS) {
            return Outcome.REGISTER_FULL;
        }
        assets.add(define.asset());
        context.edit(issuer, RecordEdits::asIssuer);
        context.put(Asset.definedBy(define));
        context.put(new Catalogue(member, assets));
        return Outcome.SETTLED;
    }

    static Outcome issue(Issue issue, TransactionContext context) {
        Outcome outcome = validate(issue.asset(), issue.to(), issue.amount(), context);
        if (outcome != Outcome.SETTLED) {
            return outcome;
        }
        Asset asset = asset(issue.asset(), context);
        WorkingAccount issuer = context.account(asset.issuer());
        WorkingAccount payee = context.account(issue.to());
        if (!AccountRules.areOpen(issuer, payee)) {
            return AccountRules.whyNotOpen(context, issuer, payee);
        }
        outcome = IssuerRules.validatePayee(payee, context);
        if (outcome != Outcome.SETTLED) {
            return outcome;
        }
        if (!TransferRules.canReceive(payee, issue.amount())) {
            return Outcome.OVERFLOW;
        }
        context.put(RecordEdits.withMoreIssued(asset, issue.amount()));
        context.post(payee, Entry.Kind.ISSUE, issuer.number(), issue.amount(), 0);
        return Outcome.SETTLED;
    }

    static Outcome redeem(Redeem redeem, TransactionContext context) {
        Outcome outcome = validate(redeem.asset(), redeem.from(), redeem.amount(), context);
        if (outcome != Outcome.SETTLED) {
            return outcome;
        }
        Asset asset = asset(redeem.asset(), context);
        WorkingAccount issuer = context.account(asset.issuer());
        WorkingAccount holder = context.account(redeem.from());
        if (!context.isSignedFor(holder)) {
            return Outcome.MISSING_SIGNER;
        }
        if (!AccountRules.areOpen(issuer, holder)) {
            return AccountRules.whyNotOpen(context, issuer, holder);
        }
        if (holder.terms().isFrozenByIssuer()) {
            return Outcome.FROZEN_BY_ISSUER;
        }
        if (holder.balance() < redeem.amount()) {
            return Outcome.INSUFFICIENT_FUNDS;
        }
        context.put(RecordEdits.withMoreIssued(asset, -redeem.amount()));
        context.post(holder, Entry.Kind.REDEEM, issuer.number(), -redeem.amount(), 0);
        return Outcome.SETTLED;
    }

    /** Makes the checks that issuing and redeeming have in common. */
    private static Outcome validate(AssetId id, long number, long amount, TransactionContext context) {
        if (amount <= 0) {
            return Outcome.BAD_AMOUNT;
        }
        if (!(context.find(new RecordKey.OfAsset(id)) instanceof Asset asset)) {
            return Outcome.UNKNOWN_ASSET;
        }
        WorkingAccount account = context.find(number);
        if (account == null) {
            return Outcome.UNKNOWN_ACCOUNT;
        }
        if (!account.terms().decode().asset().equals(id)) {
            return Outcome.WRONG_ASSET;
        }
        return context.isSignedFor(context.account(asset.issuer()))
                ? Outcome.SETTLED
                : context.blame(asset.issuer(), Outcome.NOT_ISSUER);
    }

    static Asset asset(AssetId id, TransactionContext context) {
        return (Asset) Objects.requireNonNull(context.find(new RecordKey.OfAsset(id)));
    }

    private static Catalogue catalogue(int member, TransactionContext context) {
        return context.find(new RecordKey.OfCatalogue(member)) instanceof Catalogue found
                ? found
                : Catalogue.empty(member);
    }
}
