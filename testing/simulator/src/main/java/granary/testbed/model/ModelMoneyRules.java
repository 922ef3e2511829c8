package granary.testbed.model;

import granary.protocol.register.Account;
import granary.protocol.register.Asset;
import granary.protocol.register.RecordKey;
import granary.protocol.state.Entry;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Operation;
import java.math.BigInteger;

/** Transfers, and the issue and redemption of assets. */
record ModelMoneyRules(ModelTransaction attempt, ModelSigners consent) {
    void transfer(Operation.Transfer transfer) throws ModelRefusal {
        checkPayment(transfer.from(), transfer.to(), transfer.amount());
        attempt.enter(attempt.account(transfer.from()), Entry.Kind.TRANSFER, transfer.to(), -transfer.amount(), 0);
        attempt.enter(attempt.account(transfer.to()), Entry.Kind.TRANSFER, transfer.from(), transfer.amount(), 0);
    }

    void checkPayment(long from, long to, long amount) throws ModelRefusal {
        ModelRefusal.unless(amount > 0, Outcome.BAD_AMOUNT);
        Account payer = attempt.account(from);
        Account payee = attempt.account(to);
        ModelRefusal.unless(from != to, Outcome.SAME_ACCOUNT);
        ModelRefusal.unless(payer.asset().equals(payee.asset()), Outcome.WRONG_ASSET, to);
        ModelRefusal.unless(consent.ofAccount(from), Outcome.MISSING_SIGNER);
        ModelRefusal.unlessOpen(payer, payee);
        ModelIssuerRules.checkThawed(payer, payee);
        new ModelIssuerRules(attempt, consent).checkConsent(payee);
        ModelRefusal.unless(payer.balance() >= amount, Outcome.INSUFFICIENT_FUNDS);
        checkRoom(payee, amount);
    }

    static void checkRoom(Account payee, long amount) throws ModelRefusal {
        ModelRefusal.unless(
                payee.balance() + payee.held() <= Long.MAX_VALUE - amount, Outcome.OVERFLOW, payee.number());
    }

    void issue(Operation.Issue issue) throws ModelRefusal {
        Asset asset = governed(issue.asset(), issue.to(), issue.amount());
        Account holder = attempt.account(issue.to());
        ModelRefusal.unlessOpen(attempt.account(asset.issuer()), holder);
        ModelIssuerRules.checkThawed(holder);
        new ModelIssuerRules(attempt, consent).checkConsent(holder);
        checkRoom(holder, issue.amount());
        change(asset, holder, Entry.Kind.ISSUE, issue.amount());
    }

    void redeem(Operation.Redeem redeem) throws ModelRefusal {
        Asset asset = governed(redeem.asset(), redeem.from(), redeem.amount());
        Account holder = attempt.account(redeem.from());
        ModelRefusal.unless(consent.ofAccount(holder.number()), Outcome.MISSING_SIGNER);
        ModelRefusal.unlessOpen(attempt.account(asset.issuer()), holder);
        ModelIssuerRules.checkThawed(holder);
        ModelRefusal.unless(holder.balance() >= redeem.amount(), Outcome.INSUFFICIENT_FUNDS);
        change(asset, holder, Entry.Kind.REDEEM, -redeem.amount());
    }

    private Asset governed(AssetId id, long holder, long amount) throws ModelRefusal {
        ModelRefusal.unless(amount > 0, Outcome.BAD_AMOUNT);
        var asset = (Asset)
                attempt.find(new RecordKey.OfAsset(id)).orElseThrow(() -> new ModelRefusal(Outcome.UNKNOWN_ASSET));
        ModelRefusal.unless(attempt.account(holder).asset().equals(id), Outcome.WRONG_ASSET);
        ModelRefusal.unless(consent.ofAccount(asset.issuer()), Outcome.NOT_ISSUER, asset.issuer());
        return asset;
    }

    private void change(Asset asset, Account holder, Entry.Kind kind, long amount) {
        attempt.put(asset.withIssued(asset.issued().add(BigInteger.valueOf(amount))));
        attempt.enter(holder, kind, asset.issuer(), amount, 0);
    }
}
