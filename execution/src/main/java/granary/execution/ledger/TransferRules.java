package granary.execution.ledger;

import granary.protocol.state.Outcome;
import granary.protocol.transaction.Operation;

/** Judges a transaction's operations without changing anything, so that they apply all together or not at all. */
final class TransferRules {
    private TransferRules() {}

    /** Each operation sees the balances that those before it leave. The first refusal is the transaction's. */
    static Outcome judge(Instruction instruction, Accounts accounts) {
        for (int step = 0; step < instruction.operations().size(); step++) {
            Outcome outcome = switch (instruction.operations().get(step)) {
                case Operation.Transfer transfer -> judge(transfer, step, instruction, accounts);
                default -> Outcome.NOT_PERMITTED;
            };
            if (outcome != Outcome.SETTLED) {
                return outcome;
            }
        }
        return Outcome.SETTLED;
    }

    private static Outcome judge(Operation.Transfer transfer, int step, Instruction instruction, Accounts accounts) {
        if (transfer.amount() <= 0) {
            return Outcome.BAD_AMOUNT;
        }
        if (!accounts.exists(transfer.from()) || !accounts.exists(transfer.to())) {
            return Outcome.UNKNOWN_ACCOUNT;
        }
        if (transfer.from() == transfer.to()) {
            return Outcome.SAME_ACCOUNT;
        }
        if (!accounts.isSignedFor((int) transfer.from(), instruction.signers())) {
            return Outcome.MISSING_SIGNER;
        }
        if (balanceBefore(step, transfer.from(), instruction, accounts) < transfer.amount()) {
            return Outcome.INSUFFICIENT_FUNDS;
        }
        if (balanceBefore(step, transfer.to(), instruction, accounts) > Long.MAX_VALUE - transfer.amount()) {
            return Outcome.OVERFLOW;
        }
        return Outcome.SETTLED;
    }

    /** The earlier steps have passed, so this cannot overflow. */
    private static long balanceBefore(int step, long account, Instruction instruction, Accounts accounts) {
        long balance = accounts.balance((int) account);
        for (int earlier = 0; earlier < step; earlier++) {
            balance += switch (instruction.operations().get(earlier)) {
                case Operation.Transfer(long from, long to, long amount) ->
                    (to == account ? amount : 0) - (from == account ? amount : 0);
                default -> 0;
            };
        }
        return balance;
    }
}
