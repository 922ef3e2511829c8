package granary.testbed.model;

import granary.protocol.register.Account;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.AccountStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Ends a transaction, and names the first rule that the transaction broke. */
final class ModelRefusal extends Exception {
    private static final long serialVersionUID = 1;

    private final Outcome outcome;

    private final @Nullable Long account;

    /** Creates a refusal that is about the step's first account. */
    ModelRefusal(Outcome outcome) {
        this(outcome, null);
    }

    ModelRefusal(Outcome outcome, @Nullable Long account) {
        super(null, null, false, false);
        this.outcome = outcome;
        this.account = account;
    }

    static void unless(boolean holds, Outcome outcome, long account) throws ModelRefusal {
        if (!holds) {
            throw new ModelRefusal(outcome, account);
        }
    }

    static void unless(boolean holds, Outcome outcome) throws ModelRefusal {
        if (!holds) {
            throw new ModelRefusal(outcome);
        }
    }

    /** A closed account outranks a frozen one, whichever is named first. */
    static void unlessOpen(Account... accounts) throws ModelRefusal {
        for (Account account : accounts) {
            unless(account.status() != AccountStatus.CLOSED, Outcome.ACCOUNT_CLOSED, account.number());
        }
        for (Account account : accounts) {
            unless(account.status() != AccountStatus.FROZEN, Outcome.ACCOUNT_FROZEN, account.number());
        }
    }

    /** Finds the refusal's account among those of its step. */
    int partyAmong(List<Long> accounts) {
        if (accounts.isEmpty()) {
            return 1023;
        }
        return account == null ? 0 : accounts.indexOf(account);
    }

    Outcome outcome() {
        return outcome;
    }
}
