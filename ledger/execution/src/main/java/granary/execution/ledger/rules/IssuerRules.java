package granary.execution.ledger.rules;

import granary.protocol.register.Asset;
import granary.protocol.register.IssuerFlags;
import granary.protocol.register.RecordKey;
import granary.protocol.state.Entry;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.AccountStatus;
import granary.protocol.transaction.Consent;
import granary.protocol.transaction.Operation.IssuerControl;
import granary.protocol.transaction.Operation.SetAccountConsent;
import granary.protocol.transaction.Operation.SetIssuerFreeze;
import granary.protocol.transaction.Operation.SetMemberConsent;
import granary.protocol.transaction.Operation.SetRestricted;
import java.util.function.UnaryOperator;

/**
 * The rules by which an issuer uses the powers that its asset declares. An issuer stops money, and never keys: an account that it
 * has frozen still governs its own assets and holds, or one issuer would have power over another's asset.
 */
final class IssuerRules {
    private IssuerRules() {}

    static Outcome control(IssuerControl control, TransactionContext context) {
        if (!(context.find(new RecordKey.OfAsset(control.asset())) instanceof Asset asset)) {
            return Outcome.UNKNOWN_ASSET;
        }
        WorkingAccount issuer = context.account(asset.issuer());
        if (!context.isSignedFor(issuer)) {
            return context.blame(asset.issuer(), Outcome.NOT_ISSUER);
        }
        if (!AccountRules.areOpen(issuer)) {
            return AccountRules.whyNotOpen(context, issuer);
        }
        if (!asset.powers().permit(control)) {
            return Outcome.NOT_PERMITTED;
        }
        return switch (control) {
            case SetRestricted set -> {
                context.put(asset.withConsents(asset.consents().withRestricted(set.restricted())));
                yield Outcome.SETTLED;
            }
            case SetMemberConsent set -> setMemberConsent(set, asset, context);
            case SetAccountConsent set -> {
                boolean withdrawn = set.consent() == Consent.WITHDRAWN;
                Entry.Kind kind = withdrawn ? Entry.Kind.CONSENT_WITHDRAWN : Entry.Kind.CONSENT_GIVEN;
                yield setFlags(set.account(), was -> new IssuerFlags(was.frozen(), withdrawn), kind, asset, context);
            }
            case SetIssuerFreeze set -> {
                Entry.Kind kind = set.frozen() ? Entry.Kind.ISSUER_FREEZE : Entry.Kind.ISSUER_THAW;
                yield setFlags(
                        set.account(),
                        was -> new IssuerFlags(set.frozen(), was.consentWithdrawn()),
                        kind,
                        asset,
                        context);
            }
        };
    }

    /** The keys of a frozen issuer may be stolen, so their signature is no consent. */
    static boolean mayOpen(int member, Asset asset, TransactionContext context) {
        if (!asset.needsIssuerToOpen(member)) {
            return asset.consents().to(member) != Consent.WITHDRAWN;
        }
        WorkingAccount issuer = context.account(asset.issuer());
        return context.isSignedFor(issuer) && AccountRules.areOpen(issuer);
    }

    /** Says whether the issuer lets the account be paid. */
    static Outcome validatePayee(WorkingAccount payee, TransactionContext context) {
        if (payee.terms().isFrozenByIssuer()) {
            return context.blame(payee.number(), Outcome.FROZEN_BY_ISSUER);
        }
        return payee.terms().isConsentWithdrawn() || isWithdrawnFromMember(payee, context)
                ? context.blame(payee.number(), Outcome.NO_CONSENT)
                : Outcome.SETTLED;
    }

    static boolean isWithdrawnFromMember(WorkingAccount account, TransactionContext context) {
        if (!context.withdrawals().mayCover(account)) {
            return false;
        }
        Asset asset = AssetRules.asset(account.terms().decode().asset(), context);
        return asset.consents().to(account.member()) == Consent.WITHDRAWN;
    }

    private static Outcome setMemberConsent(SetMemberConsent set, Asset asset, TransactionContext context) {
        if (set.member() >= context.epoch().members().size()
                || set.member() == asset.id().member()) {
            return Outcome.NOT_PERMITTED;
        }
        Asset changed = asset.withConsents(asset.consents().with(set.member(), set.consent()));
        context.withdrawals().add(changed);
        context.put(changed);
        return Outcome.SETTLED;
    }

    private static Outcome setFlags(
            long number, UnaryOperator<IssuerFlags> change, Entry.Kind kind, Asset asset, TransactionContext context) {
        WorkingAccount account = context.find(number);
        if (account == null) {
            return Outcome.UNKNOWN_ACCOUNT;
        }
        if (!account.terms().decode().asset().equals(asset.id())) {
            return Outcome.WRONG_ASSET;
        }
        if (account.status() == AccountStatus.CLOSED) {
            return Outcome.ACCOUNT_CLOSED;
        }
        context.edit(account, was -> RecordEdits.withIssuerFlags(was, change.apply(was.issuerFlags())));
        context.post(account, kind, asset.issuer(), 0, 0);
        return Outcome.SETTLED;
    }
}
