package granary.execution.ledger.rules;

import granary.protocol.state.Entry;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.Operation.Transfer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The rules for transferring an amount from one account to another. */
final class TransferRules {
    private TransferRules() {}

    static Outcome transfer(Transfer transfer, TransactionContext context) {
        long amount = transfer.amount();
        WorkingAccount payer = context.find(transfer.from());
        WorkingAccount payee = context.find(transfer.to());
        Outcome outcome = validate(payer, payee, transfer.to(), amount, context);
        if (outcome == Outcome.SETTLED) {
            context.post(Objects.requireNonNull(payer), Entry.Kind.TRANSFER, transfer.to(), -amount, 0);
            context.post(Objects.requireNonNull(payee), Entry.Kind.TRANSFER, transfer.from(), amount, 0);
        }
        return outcome;
    }

    /** The payee is the account that has the number {@code to}, or null if none has. */
    static Outcome validate(
            @Nullable WorkingAccount payer,
            @Nullable WorkingAccount payee,
            long to,
            long amount,
            TransactionContext context) {
        if (amount <= 0) {
            return Outcome.BAD_AMOUNT;
        }
        if (payer == null || payee == null) {
            return payer == null ? Outcome.UNKNOWN_ACCOUNT : context.blame(to, Outcome.UNKNOWN_ACCOUNT);
        }
        if (payer.number() == payee.number()) {
            return Outcome.SAME_ACCOUNT;
        }
        if (!payer.terms().hasAssetOf(payee.terms())) {
            return context.blame(to, Outcome.WRONG_ASSET);
        }
        if (!context.isSignedFor(payer)) {
            return Outcome.MISSING_SIGNER;
        }
        if (!payer.terms().isUnhindered()
                || !payee.terms().isUnhindered()
                || IssuerRules.isWithdrawnFromMember(payee, context)) {
            Outcome standing = validateStanding(payer, payee, context);
            if (standing != Outcome.SETTLED) {
                return standing;
            }
        }
        if (payer.balance() < amount) {
            return Outcome.INSUFFICIENT_FUNDS;
        }
        return canReceive(payee, amount) ? Outcome.SETTLED : context.blame(to, Outcome.OVERFLOW);
    }

    private static Outcome validateStanding(WorkingAccount payer, WorkingAccount payee, TransactionContext context) {
        if (!AccountRules.areOpen(payer, payee)) {
            return AccountRules.whyNotOpen(context, payer, payee);
        }
        return payer.terms().isFrozenByIssuer() ? Outcome.FROZEN_BY_ISSUER : IssuerRules.validatePayee(payee, context);
    }

    /** The held amount counts too, so that releasing it can never overflow the balance. */
    static boolean canReceive(WorkingAccount payee, long amount) {
        return payee.balance() + payee.held() <= Long.MAX_VALUE - amount;
    }
}
