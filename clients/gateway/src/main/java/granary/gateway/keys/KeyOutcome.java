package granary.gateway.keys;

import granary.client.keys.KeyAnswer;
import granary.client.keys.Note;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionKey;
import java.util.Optional;

/** What became of a request with one transaction, or of one transfer of a bulk. All but {@link Unknown} are final. */
public sealed interface KeyOutcome {
    /** Returns the transaction that the outcome is about, if there is one. */
    Optional<TransactionKey> key();

    /**
     * The ledger has settled or refused the transaction.
     *
     * @param own is there if this very request sent it
     */
    record Ran(TransactionKey transaction, Outcome outcome, long height, int position, Optional<KeyAnswer.Own> own)
            implements KeyOutcome {
        @Override
        public Optional<TransactionKey> key() {
            return Optional.of(transaction);
        }
    }

    /** The window of the only transaction that the request can have has closed, with nothing run. */
    record Expired(TransactionKey transaction) implements KeyOutcome {
        @Override
        public Optional<TransactionKey> key() {
            return Optional.of(transaction);
        }
    }

    /** A note has used the key, so that nothing is paid. */
    record Withheld(Reason reason, KeyUse note) implements KeyOutcome {
        public long height() {
            return note.height();
        }

        @Override
        public Optional<TransactionKey> key() {
            return Optional.empty();
        }
    }

    /** The key is unused. The attempt is the last that this request has made, and another may be the one that runs. */
    record Unknown(Optional<Transaction> attempt) implements KeyOutcome {
        @Override
        public Optional<TransactionKey> key() {
            return attempt.map(Transaction::key);
        }
    }

    /** Why a key was used by a note. The last two are of a bulk's transfers, and only older logs have the last. */
    enum Reason {
        CANCELLED,
        LAPSED,
        NO_ROUTE,
        MISSING_SIGNER;

        private static final int NO_ROUTE_CODE = 1;
        private static final int MISSING_SIGNER_CODE = 2;

        public Note note() {
            return switch (this) {
                case CANCELLED -> new Note.Cancelled();
                case LAPSED -> new Note.Lapsed();
                case NO_ROUTE -> new Note.Rejected(NO_ROUTE_CODE);
                case MISSING_SIGNER -> new Note.Rejected(MISSING_SIGNER_CODE);
            };
        }

        private static Reason of(Note note) {
            return switch (note) {
                case Note.Lapsed _ -> LAPSED;
                case Note.Rejected(int code) -> code == NO_ROUTE_CODE ? NO_ROUTE : MISSING_SIGNER;
                default -> CANCELLED;
            };
        }
    }

    static KeyOutcome of(KeyAnswer answer) {
        return switch (answer) {
            case KeyAnswer.Unknown(var attempt) -> new Unknown(attempt);
            case KeyAnswer.Used(KeyUse use, var own) ->
                Note.in(use)
                        .map(note ->
                                note instanceof Note.Earlier earlier ? of(earlier) : new Withheld(Reason.of(note), use))
                        .orElseGet(() -> new Ran(use.transaction(), use.outcome(), use.height(), use.position(), own));
        };
    }

    static KeyOutcome of(KeyUse use) {
        return of(new KeyAnswer.Used(use, Optional.empty()));
    }

    static KeyOutcome of(Note.Earlier note) {
        return note.outcome()
                .<KeyOutcome>map(outcome ->
                        new Ran(note.transaction(), outcome, note.height(), note.position(), Optional.empty()))
                .orElseGet(() -> new Expired(note.transaction()));
    }
}
