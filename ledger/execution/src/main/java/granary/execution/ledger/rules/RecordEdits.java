package granary.execution.ledger.rules;

import granary.protocol.crypto.Hash;
import granary.protocol.register.Account;
import granary.protocol.register.Asset;
import granary.protocol.register.Hold;
import granary.protocol.register.IssuerFlags;
import granary.protocol.transaction.AccountStatus;
import granary.protocol.transaction.Keyring;
import java.math.BigInteger;

/** Makes modified copies of the register's immutable records. */
public final class RecordEdits {
    private RecordEdits() {}

    public static Account withAmounts(Account was, long balance, long held, Hash entries) {
        return new Account(
                was.number(),
                was.member(),
                was.asset(),
                was.status(),
                was.issuer(),
                was.keys(),
                balance,
                held,
                entries,
                was.issuerFlags());
    }

    static Account withStatus(Account was, AccountStatus status) {
        return governed(was, status, was.issuer(), was.keys(), was.issuerFlags());
    }

    static Account withKeys(Account was, Keyring keys) {
        return governed(was, was.status(), was.issuer(), keys, was.issuerFlags());
    }

    static Account asIssuer(Account was) {
        return governed(was, was.status(), true, was.keys(), was.issuerFlags());
    }

    static Account withIssuerFlags(Account was, IssuerFlags flags) {
        return governed(was, was.status(), was.issuer(), was.keys(), flags);
    }

    static Asset withMoreIssued(Asset was, long amount) {
        return was.withIssued(was.issued().add(BigInteger.valueOf(amount)));
    }

    static Hold withRemaining(Hold was, long remaining) {
        return new Hold(was.id(), was.bodyHash(), was.terms(), was.state(), remaining, 0);
    }

    static Hold ended(Hold was, Hold.State state, long ledgerMillis) {
        return new Hold(was.id(), was.bodyHash(), was.terms(), state, 0, ledgerMillis);
    }

    private static Account governed(
            Account was, AccountStatus status, boolean issuer, Keyring keys, IssuerFlags flags) {
        return new Account(
                was.number(),
                was.member(),
                was.asset(),
                status,
                issuer,
                keys,
                was.balance(),
                was.held(),
                was.entries(),
                flags);
    }
}
