package granary.execution.ledger.rules;

import granary.protocol.crypto.Hash;
import granary.protocol.register.Account;
import granary.protocol.register.Asset;
import granary.protocol.register.Hold;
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
                entries);
    }

    static Account withStatus(Account was, AccountStatus status) {
        return governed(was, status, was.issuer(), was.keys());
    }

    static Account withKeys(Account was, Keyring keys) {
        return governed(was, was.status(), was.issuer(), keys);
    }

    static Account asIssuer(Account was) {
        return governed(was, was.status(), true, was.keys());
    }

    static Asset withMoreIssued(Asset was, long amount) {
        return new Asset(was.id(), was.goods(), was.issuer(), was.issued().add(BigInteger.valueOf(amount)));
    }

    static Hold withRemaining(Hold was, long remaining) {
        return new Hold(was.id(), was.bodyHash(), was.terms(), was.state(), remaining, 0);
    }

    static Hold ended(Hold was, Hold.State state, long ledgerMillis) {
        return new Hold(was.id(), was.bodyHash(), was.terms(), state, 0, ledgerMillis);
    }

    private static Account governed(Account was, AccountStatus status, boolean issuer, Keyring keys) {
        return new Account(
                was.number(),
                was.member(),
                was.asset(),
                status,
                issuer,
                keys,
                was.balance(),
                was.held(),
                was.entries());
    }
}
