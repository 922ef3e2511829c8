package granary.execution.ledger.rules;

import granary.protocol.crypto.Hash;
import granary.protocol.register.Account;
import granary.protocol.register.Asset;
import granary.protocol.register.MemberBook;
import granary.protocol.register.RecordKey;
import granary.protocol.state.Entry;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.AccountStatus;
import granary.protocol.transaction.Operation.OpenAccount;
import granary.protocol.transaction.Operation.Rekey;
import granary.protocol.transaction.Operation.SetStatus;
import granary.protocol.transaction.Origins;
import java.util.stream.Stream;

/** The rules by which a member opens, freezes and closes accounts, and by which an owner changes keys. */
final class AccountRules {
    private AccountRules() {}

    static Outcome open(OpenAccount open, TransactionContext context) {
        long number = open.account();
        if (number < 0 || number >= Origins.ACCOUNT_LIMIT) {
            return Outcome.NOT_PERMITTED;
        }
        if (!(context.find(new RecordKey.OfAsset(open.asset())) instanceof Asset asset)) {
            return Outcome.UNKNOWN_ASSET;
        }
        int member = context.epoch().memberOf(number);
        if (!context.isSignedByMember(member)) {
            return Outcome.MISSING_SIGNER;
        }
        if (context.find(number) != null) {
            return Outcome.ALREADY_EXISTS;
        }
        if (!IssuerRules.mayOpen(member, asset, context)) {
            return Outcome.NO_CONSENT;
        }
        MemberBook book = context.book(member);
        if (book.accounts() >= context.limitsOf(member).accounts()) {
            return Outcome.REGISTER_FULL;
        }
        context.put(book.withAccount(number));
        var account =
                new Account(number, member, open.asset(), AccountStatus.OPEN, false, open.keys(), 0, 0, Hash.ZERO);
        return note(context.open(account), Entry.Kind.OPEN, context);
    }

    static Outcome setStatus(SetStatus set, TransactionContext context) {
        WorkingAccount account = context.find(set.account());
        if (account == null) {
            return Outcome.UNKNOWN_ACCOUNT;
        }
        if (!context.isSignedByMember(account.member())) {
            return Outcome.MISSING_SIGNER;
        }
        if (account.status() == AccountStatus.CLOSED && set.status() != AccountStatus.CLOSED) {
            return Outcome.ACCOUNT_CLOSED;
        }
        return switch (set.status()) {
            case OPEN -> change(account, AccountStatus.OPEN, Entry.Kind.THAW, context);
            case FROZEN -> change(account, AccountStatus.FROZEN, Entry.Kind.FREEZE, context);
            case CLOSED -> close(account, context);
        };
    }

    static Outcome rekey(Rekey rekey, TransactionContext context) {
        WorkingAccount account = context.find(rekey.account());
        if (account == null) {
            return Outcome.UNKNOWN_ACCOUNT;
        }
        if (!context.isSignedFor(account)) {
            return Outcome.MISSING_SIGNER;
        }
        if (account.status() == AccountStatus.CLOSED) {
            return Outcome.ACCOUNT_CLOSED;
        }
        if (account.status() == AccountStatus.FROZEN && !context.isSignedByMember(account.member())) {
            return Outcome.ACCOUNT_FROZEN;
        }
        context.edit(account, was -> RecordEdits.withKeys(was, rekey.keys()));
        return note(account, Entry.Kind.REKEY, context);
    }

    static boolean areOpen(WorkingAccount... accounts) {
        for (WorkingAccount account : accounts) {
            if (account.status() != AccountStatus.OPEN) {
                return false;
            }
        }
        return true;
    }

    /** A closed account is reported before a frozen one, so that nobody waits in vain for a thaw. */
    static Outcome whyNotOpen(TransactionContext context, WorkingAccount... accounts) {
        boolean anyClosed = Stream.of(accounts).anyMatch(account -> account.status() == AccountStatus.CLOSED);
        AccountStatus worst = anyClosed ? AccountStatus.CLOSED : AccountStatus.FROZEN;
        WorkingAccount first = Stream.of(accounts)
                .filter(account -> account.status() == worst)
                .findFirst()
                .orElseThrow();
        return context.blame(first.number(), anyClosed ? Outcome.ACCOUNT_CLOSED : Outcome.ACCOUNT_FROZEN);
    }

    private static Outcome close(WorkingAccount account, TransactionContext context) {
        if (account.balance() != 0 || account.held() != 0 || account.terms().issuer()) {
            return Outcome.ACCOUNT_IN_USE;
        }
        return change(account, AccountStatus.CLOSED, Entry.Kind.CLOSE, context);
    }

    private static Outcome change(
            WorkingAccount account, AccountStatus status, Entry.Kind kind, TransactionContext context) {
        context.edit(account, was -> RecordEdits.withStatus(was, status));
        return note(account, kind, context);
    }

    private static Outcome note(WorkingAccount account, Entry.Kind kind, TransactionContext context) {
        context.post(account, kind, Entry.NOBODY, 0, 0);
        return Outcome.SETTLED;
    }
}
