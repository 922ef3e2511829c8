package granary.client.keys;

import granary.client.answer.Answer;
import granary.client.trade.TradeException;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.Transaction;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** What became of a payment key. */
public sealed interface KeyAnswer {
    /**
     * The key has its one use, which is proven and final. It may be another request's, so compare the fingerprint.
     *
     * @param own is there if this very call sent the transaction. Otherwise {@link granary.client.GranaryClient#outcome}
     *     gets the receipt of {@link KeyUse#transaction}
     */
    record Used(KeyUse use, Optional<Own> own) implements KeyAnswer {
        /** Whether the key ran its operations. A note, such as a cancellation, settles too, but pays nothing. */
        public boolean paid() {
            return !use.note() && use.outcome() == Outcome.SETTLED;
        }

        public Optional<Note> note() {
            return Note.in(use);
        }
    }

    /**
     * The time ran out. The key may have been used, or may be yet: ask again under the same key.
     *
     * @param attempt the last that this call sent. Another may be the one that uses the key
     */
    record Unknown(Optional<Transaction> attempt) implements KeyAnswer {}

    record Own(Transaction transaction, Answer.Saved answer) {}

    /** Returns the uses of keys for which notes were written. Throws a {@link TradeException} if one is unknown. */
    static List<KeyUse> requireUsed(List<KeyAnswer> answers) {
        var uses = new ArrayList<KeyUse>();
        for (KeyAnswer answer : answers) {
            if (!(answer instanceof Used used)) {
                throw new TradeException(TradeException.Reason.UNANSWERED, "the ledger saved no note in time");
            }
            uses.add(used.use());
        }
        return uses;
    }
}
