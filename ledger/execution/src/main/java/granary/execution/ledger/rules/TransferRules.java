package granary.execution.ledger.rules;

import granary.protocol.register.Account;
import granary.protocol.state.Entry;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.Operation.Transfer;

/** The rules for transferring an amount from one account to another. */
final class TransferRules {
    private TransferRules() {}

    static Outcome transfer(Transfer transfer, TransactionContext context) {
        long amount = transfer.amount();
        Outcome outcome = validate(transfer.from(), transfer.to(), amount, context);
        if (outcome == Outcome.SETTLED) {
            context.post(context.account(transfer.from()), Entry.Kind.TRANSFER, transfer.to(), -amount, 0);
            context.post(context.account(transfer.to()), Entry.Kind.TRANSFER, transfer.from(), amount, 0);
        }
        return outcome;
    }

    static Outcome validate(long from, long to, long amount, TransactionContext context) {
        if (amount <= 0) {
            return Outcome.BAD_AMOUNT;
        }
        Account payer = context.find(from);
        Account payee = context.find(to);
        if (payer == null || payee == null) {
            return Outcome.UNKNOWN_ACCOUNT;
        }
        if (from == to) {
            return Outcome.SAME_ACCOUNT;
        }
        if (!payer.asset().equals(payee.asset())) {
            return Outcome.WRONG_ASSET;
        }
        if (!context.isSignedFor(payer)) {
            return Outcome.MISSING_SIGNER;
        }
        if (!AccountRules.areOpen(payer, payee)) {
            return AccountRules.whyNotOpen(payer, payee);
        }
        if (payer.balance() < amount) {
            return Outcome.INSUFFICIENT_FUNDS;
        }
        return canReceive(payee, amount) ? Outcome.SETTLED : Outcome.OVERFLOW;
    }

    /** The held amount counts too, so that releasing it can never overflow the balance. */
    static boolean canReceive(Account payee, long amount) {
        return payee.balance() + payee.held() <= Long.MAX_VALUE - amount;
    }
}
