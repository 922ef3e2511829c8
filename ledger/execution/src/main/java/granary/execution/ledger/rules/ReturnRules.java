package granary.execution.ledger.rules;

import granary.protocol.codec.Bytes;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.register.RecordKey;
import granary.protocol.register.ReturnedPayment;
import granary.protocol.state.Entry;
import granary.protocol.state.Outcome;
import granary.protocol.state.PaymentProof;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.PaymentId;
import granary.protocol.transaction.References;
import granary.protocol.transaction.TransactionBody;
import java.nio.charset.StandardCharsets;
import java.util.Optional;

/** The rules for returning a payment: it is a transfer back that proves its payment, and that the register counts against it. */
final class ReturnRules {
    private ReturnRules() {}

    static Outcome giveBack(Operation.Return back, TransactionContext context) {
        long amount = back.amount();
        Optional<Entry> proven =
                PaymentProof.entryIn(back.evidence(), context.epoch()).filter(entry -> isNamedBy(back, entry));
        boolean checksName = context.epoch().version() >= ProtocolVersions.FOURTH;
        if (proven.isEmpty() || (checksName && !isPossible(back.payment()))) {
            return Outcome.UNPROVEN_PAYMENT;
        }
        // Executors that lie could prove a payment to no account, and that must not stop the honest ones.
        WorkingAccount payer = context.find(back.from());
        if (payer == null) {
            return Outcome.UNKNOWN_ACCOUNT;
        }
        if (context.mayHaveForgottenReturns(payer, back.sequence())) {
            return Outcome.PAYMENT_TOO_OLD;
        }
        ReturnedPayment before =
                context.find(new RecordKey.OfReturns(back.from(), back.sequence())) instanceof ReturnedPayment filed
                        ? filed
                        : new ReturnedPayment(back.from(), back.sequence(), payer.member(), 0, false, false);
        if (amount > proven.get().amount() - before.returned()) {
            return Outcome.OVER_RETURNED;
        }
        Outcome outcome = TransferRules.validate(payer, context.find(back.to()), back.to(), amount, context);
        if (outcome == Outcome.SETTLED) {
            Posting.Cause cause = linked(context.cause(), back.payment());
            context.put(before.plus(amount));
            context.post(payer, new Posting(cause, Entry.Kind.RETURN, back.to(), -amount, 0));
            context.post(context.account(back.to()), new Posting(cause, Entry.Kind.RETURN, back.from(), amount, 0));
        }
        return outcome;
    }

    /** Executors that lie could prove a payment of any name, and no reader could parse an entry that began with such a one. */
    private static boolean isPossible(PaymentId payment) {
        return payment.origin() >= 0 && payment.step() < TransactionBody.MAX_OPERATIONS;
    }

    private static boolean isNamedBy(Operation.Return back, Entry entry) {
        return entry.isPaymentReceived()
                && entry.account() == back.from()
                && entry.counterparty() == back.to()
                && entry.sequence() == back.sequence()
                && PaymentId.of(entry.transaction(), entry.step()).equals(back.payment());
    }

    private static Posting.Cause linked(Posting.Cause cause, PaymentId payment) {
        String reason = new String(cause.reference().array(), StandardCharsets.UTF_8);
        String reference = reason.isEmpty() ? payment.toString() : payment + " " + reason;
        return new Posting.Cause(
                cause.transaction(), cause.position(), cause.step(), Bytes.wrap(References.bytesOf(reference)));
    }
}
