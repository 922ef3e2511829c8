package granary.testbed.model;

import granary.protocol.register.Account;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.AccountStatus;
import java.util.List;
import java.util.stream.Stream;

/** Ends a transaction, and names the first rule that the transaction broke. */
final class ModelRefusal extends Exception {
    private static final long serialVersionUID = 1;

    private final Outcome outcome;

    ModelRefusal(Outcome outcome) {
        super(null, null, false, false);
        this.outcome = outcome;
    }

    static void unless(boolean holds, Outcome outcome) throws ModelRefusal {
        if (!holds) {
            throw new ModelRefusal(outcome);
        }
    }

    /** A closed account outranks a frozen one, whichever is named first. */
    static void unlessOpen(Account... accounts) throws ModelRefusal {
        List<AccountStatus> statuses = Stream.of(accounts).map(Account::status).toList();
        unless(!statuses.contains(AccountStatus.CLOSED), Outcome.ACCOUNT_CLOSED);
        unless(!statuses.contains(AccountStatus.FROZEN), Outcome.ACCOUNT_FROZEN);
    }

    Outcome outcome() {
        return outcome;
    }
}
