package granary.cli.pay;

import granary.client.answer.Answer;
import granary.client.journal.ForgottenTransaction;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionKey;
import java.util.Optional;

/**
 * One signed transaction of a payment run, and its outcome so far. The receipt stays in the journal.
 *
 * @param transaction empty if the journal had forgotten it, and the ledger has shown it as settled
 */
record PaymentAttempt(
        TransactionKey key,
        Payment payment,
        Optional<Transaction> transaction,
        State state,
        String outcome,
        long height,
        int position) {
    /**
     * An attempt is {@code OPEN} once it is signed, and then ends in one of the other three states, which are final.
     */
    enum State {
        SETTLED,
        /** The outcome is unknown: the transaction may have run, or may yet. */
        OPEN,
        REFUSED,
        EXPIRED
    }

    static PaymentAttempt open(Transaction transaction) {
        return of(transaction, new Answer.Unknown(transaction.key()));
    }

    static PaymentAttempt settled(ForgottenTransaction forgotten, Payment payment) {
        return new PaymentAttempt(
                forgotten.key(),
                payment,
                Optional.empty(),
                State.SETTLED,
                Outcome.SETTLED.toString(),
                forgotten.entry().height(),
                forgotten.entry().position());
    }

    static PaymentAttempt of(Transaction transaction, Answer answer) {
        State state = switch (answer) {
            case Answer.Settled _ -> State.SETTLED;
            case Answer.Refused _ -> State.REFUSED;
            case Answer.Expired _ -> State.EXPIRED;
            case Answer.Unknown _ -> State.OPEN;
            case Answer.Invalid invalid ->
                throw new IllegalStateException(
                        transaction + " was signed here, yet " + invalid.fault().explanation());
        };
        return new PaymentAttempt(
                transaction.key(),
                Payment.in(transaction),
                Optional.of(transaction),
                state,
                answer.toString(),
                answer instanceof Answer.Saved saved ? saved.height() : 0,
                answer instanceof Answer.Saved saved ? saved.position() : 0);
    }

    /** Returns whether the transaction has moved money, or still may. */
    boolean binds() {
        return state == State.SETTLED || state == State.OPEN;
    }
}
