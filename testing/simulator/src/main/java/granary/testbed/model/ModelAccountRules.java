package granary.testbed.model;

import granary.protocol.crypto.Hash;
import granary.protocol.register.Account;
import granary.protocol.register.Asset;
import granary.protocol.register.AssetConsents;
import granary.protocol.register.Catalogue;
import granary.protocol.register.MemberBook;
import granary.protocol.register.RecordKey;
import granary.protocol.state.Entry;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.AccountStatus;
import granary.protocol.transaction.Keyring;
import granary.protocol.transaction.Operation;
import java.math.BigInteger;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Opening accounts, changing their status and keys, and making one the issuer of an asset. */
record ModelAccountRules(ModelParameters charter, ModelTransaction attempt, ModelSigners consent) {
    void define(Operation.DefineAsset define) throws ModelRefusal {
        Account issuer = attempt.account(define.issuer());
        int member = issuer.member();
        ModelRefusal.unless(define.asset().member() == member, Outcome.NOT_PERMITTED);
        ModelRefusal.unless(consent.ofMember(member) && consent.ofAccount(issuer.number()), Outcome.MISSING_SIGNER);
        ModelRefusal.unlessOpen(issuer);
        ModelRefusal.unless(attempt.find(new RecordKey.OfAsset(define.asset())).isEmpty(), Outcome.ALREADY_EXISTS);
        var catalogue =
                (Catalogue) attempt.find(new RecordKey.OfCatalogue(member)).orElse(Catalogue.empty(member));
        ModelRefusal.unless(catalogue.assets().size() < Catalogue.MAX_ASSETS, Outcome.REGISTER_FULL);

        attempt.put(new Catalogue(
                member,
                Stream.concat(catalogue.assets().stream(), Stream.of(define.asset()))
                        .toList()));
        attempt.put(new Asset(
                define.asset(),
                define.goods(),
                issuer.number(),
                BigInteger.ZERO,
                define.powers(),
                new AssetConsents(define.powers().consent(), new TreeMap<>())));
        attempt.put(changed(issuer, issuer.status(), true, issuer.keys()));
    }

    void open(Operation.OpenAccount open) throws ModelRefusal {
        long number = open.account();
        ModelRefusal.unless(number >= 0 && number < 1L << 53, Outcome.NOT_PERMITTED);
        int member = charter.openerOf(number);
        ModelRefusal.unless(attempt.find(new RecordKey.OfAsset(open.asset())).isPresent(), Outcome.UNKNOWN_ASSET);
        ModelRefusal.unless(consent.ofMember(member), Outcome.MISSING_SIGNER);
        ModelRefusal.unless(attempt.find(new RecordKey.OfAccount(number)).isEmpty(), Outcome.ALREADY_EXISTS);
        new ModelIssuerRules(attempt, consent).checkOpening(open.asset(), member);
        ModelRefusal.unless(
                attempt.book(member).accounts() < charter.limits().get(member).accounts(), Outcome.REGISTER_FULL);

        MemberBook book = attempt.book(member);
        attempt.put(new MemberBook(
                member, book.entries(), book.accounts() + 1, book.holds(), Math.max(book.highestAccount(), number)));
        consent.opened(number, open.keys());
        note(
                new Account(number, member, open.asset(), AccountStatus.OPEN, false, open.keys(), 0, 0, Hash.ZERO),
                Entry.Kind.OPEN);
    }

    void setStatus(Operation.SetStatus set) throws ModelRefusal {
        Account account = attempt.account(set.account());
        ModelRefusal.unless(consent.ofMember(account.member()), Outcome.MISSING_SIGNER);
        ModelRefusal.unless(
                account.status() != AccountStatus.CLOSED || set.status() == AccountStatus.CLOSED,
                Outcome.ACCOUNT_CLOSED);
        Entry.Kind kind = switch (set.status()) {
            case OPEN -> Entry.Kind.THAW;
            case FROZEN -> Entry.Kind.FREEZE;
            case CLOSED -> {
                ModelRefusal.unless(
                        account.balance() == 0 && account.held() == 0 && !account.issuer(), Outcome.ACCOUNT_IN_USE);
                yield Entry.Kind.CLOSE;
            }
        };
        note(changed(account, set.status(), account.issuer(), account.keys()), kind);
    }

    void rekey(Operation.Rekey rekey) throws ModelRefusal {
        Account account = attempt.account(rekey.account());
        ModelRefusal.unless(consent.ofAccount(account.number()), Outcome.MISSING_SIGNER);
        ModelRefusal.unless(account.status() != AccountStatus.CLOSED, Outcome.ACCOUNT_CLOSED);
        ModelRefusal.unless(
                account.status() != AccountStatus.FROZEN || consent.ofMember(account.member()), Outcome.ACCOUNT_FROZEN);
        note(changed(account, account.status(), account.issuer(), rekey.keys()), Entry.Kind.REKEY);
    }

    private void note(Account account, Entry.Kind kind) {
        attempt.enter(account, kind, Entry.NOBODY, 0, 0);
    }

    private static Account changed(Account account, AccountStatus status, boolean issuer, Keyring keys) {
        return new Account(
                account.number(),
                account.member(),
                account.asset(),
                status,
                issuer,
                keys,
                account.balance(),
                account.held(),
                account.entries(),
                account.issuerFlags());
    }
}
