package granary.protocol.state;

import granary.protocol.codec.MalformedException;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.StepAccounts;
import granary.protocol.transaction.TransactionBody;
import java.util.List;
import java.util.Optional;

/**
 * Which operation refused a transaction, and over which account. It gives the account's place and not its number, so it
 * tells nothing of accounts to somebody who lacks the transaction.
 *
 * @param step the operation's place in the transaction, from 0
 * @param party the account's first place among the operation's {@link StepAccounts}, or {@link #NOBODY} if it has none
 */
public record RefusedStep(int step, int party) {
    public static final int NOBODY = 1023;

    public RefusedStep {
        MalformedException.require(
                step >= 0 && step < TransactionBody.MAX_OPERATIONS && party >= 0 && party <= NOBODY,
                "no transaction has that step");
    }

    /** Returns the account, if the operation itself names it. */
    public Optional<Long> accountIn(List<Operation> operations) {
        return at(operations, step).flatMap(operation -> at(StepAccounts.named(operation), party));
    }

    /** Returns the account, whether the operation names it or the record of its hold or asset does. */
    public Optional<Long> accountIn(List<Operation> operations, StepAccounts.Records records) {
        return accountIn(operations)
                .or(() -> at(operations, step).flatMap(operation -> at(StepAccounts.all(operation, records), party)));
    }

    /** Says what the account is to the operation's hold or asset, if the operation does not name it. */
    public Optional<String> roleIn(List<Operation> operations) {
        return at(operations, step)
                .flatMap(operation -> at(
                        StepAccounts.rolesOnFile(operation),
                        party - StepAccounts.named(operation).size()));
    }

    private static <T> Optional<T> at(List<T> list, int index) {
        return index >= 0 && index < list.size() ? Optional.of(list.get(index)) : Optional.empty();
    }
}
