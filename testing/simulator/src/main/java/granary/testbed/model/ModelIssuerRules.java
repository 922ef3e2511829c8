package granary.testbed.model;

import granary.protocol.register.Account;
import granary.protocol.register.Asset;
import granary.protocol.register.AssetConsents;
import granary.protocol.register.IssuerFlags;
import granary.protocol.register.RecordKey;
import granary.protocol.state.Entry;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.AccountStatus;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Consent;
import granary.protocol.transaction.Operation;
import java.util.TreeMap;

/** An issuer's consent to accounts and members, and its freeze. */
record ModelIssuerRules(ModelTransaction attempt, ModelSigners signed) {
    void control(Operation.IssuerControl control, int members) throws ModelRefusal {
        Asset asset = asset(control.asset());
        ModelRefusal.unless(signed.ofAccount(asset.issuer()), Outcome.NOT_ISSUER, asset.issuer());
        ModelRefusal.unlessOpen(attempt.account(asset.issuer()));
        boolean declared = switch (control) {
            case Operation.SetRestricted _, Operation.SetMemberConsent _, Operation.SetAccountConsent _ ->
                asset.powers().consent();
            case Operation.SetIssuerFreeze _ -> asset.powers().freeze();
        };
        ModelRefusal.unless(declared, Outcome.NOT_PERMITTED);
        var named = new TreeMap<>(asset.consents().members());
        switch (control) {
            case Operation.SetRestricted set ->
                attempt.put(asset.withConsents(new AssetConsents(set.restricted(), named)));
            case Operation.SetMemberConsent set -> {
                ModelRefusal.unless(
                        set.member() < members && set.member() != asset.id().member(), Outcome.NOT_PERMITTED);
                named.put(set.member(), set.consent());
                attempt.put(
                        asset.withConsents(new AssetConsents(asset.consents().restricted(), named)));
            }
            case Operation.SetAccountConsent set -> {
                Account account = governed(set.account(), asset);
                boolean given = set.consent() == Consent.GIVEN;
                flag(
                        account,
                        new IssuerFlags(account.issuerFlags().frozen(), !given),
                        given ? Entry.Kind.CONSENT_GIVEN : Entry.Kind.CONSENT_WITHDRAWN);
            }
            case Operation.SetIssuerFreeze set -> {
                Account account = governed(set.account(), asset);
                flag(
                        account,
                        new IssuerFlags(set.frozen(), account.issuerFlags().consentWithdrawn()),
                        set.frozen() ? Entry.Kind.ISSUER_FREEZE : Entry.Kind.ISSUER_THAW);
            }
        }
    }

    void checkOpening(AssetId id, int member) throws ModelRefusal {
        Asset asset = asset(id);
        boolean allowed = switch (asset.consents().to(member)) {
            case GIVEN -> true;
            case WITHDRAWN -> false;
            case UNSET -> !asset.consents().restricted() || admits(attempt.account(asset.issuer()), member);
        };
        ModelRefusal.unless(allowed, Outcome.NO_CONSENT);
    }

    private boolean admits(Account issuer, int member) throws ModelRefusal {
        boolean isOwnMember = member == issuer.member();
        return isOwnMember || (signed.ofAccount(issuer.number()) && issuer.status() == AccountStatus.OPEN);
    }

    static void checkThawed(Account... accounts) throws ModelRefusal {
        for (Account account : accounts) {
            ModelRefusal.unless(!account.issuerFlags().frozen(), Outcome.FROZEN_BY_ISSUER, account.number());
        }
    }

    void checkConsent(Account payee) throws ModelRefusal {
        ModelRefusal.unless(!payee.issuerFlags().consentWithdrawn(), Outcome.NO_CONSENT, payee.number());
        ModelRefusal.unless(
                asset(payee.asset()).consents().to(payee.member()) != Consent.WITHDRAWN,
                Outcome.NO_CONSENT,
                payee.number());
    }

    private Asset asset(AssetId id) throws ModelRefusal {
        return (Asset)
                attempt.find(new RecordKey.OfAsset(id)).orElseThrow(() -> new ModelRefusal(Outcome.UNKNOWN_ASSET));
    }

    private Account governed(long number, Asset asset) throws ModelRefusal {
        Account account = attempt.account(number);
        ModelRefusal.unless(account.asset().equals(asset.id()), Outcome.WRONG_ASSET);
        ModelRefusal.unless(account.status() != AccountStatus.CLOSED, Outcome.ACCOUNT_CLOSED);
        return account;
    }

    private void flag(Account was, IssuerFlags flags, Entry.Kind kind) throws ModelRefusal {
        var account = new Account(
                was.number(),
                was.member(),
                was.asset(),
                was.status(),
                was.issuer(),
                was.keys(),
                was.balance(),
                was.held(),
                was.entries(),
                flags);
        attempt.enter(account, kind, asset(was.asset()).issuer(), 0, 0);
    }
}
