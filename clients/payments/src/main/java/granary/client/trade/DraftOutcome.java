package granary.client.trade;

import granary.client.answer.Answer;
import granary.protocol.register.RecordProof;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.TransactionKey;
import java.util.Optional;

/** What has become of a draft. Each prints as the word that people and programs see. */
public sealed interface DraftOutcome {
    /** Whether the draft has moved nothing and never will, so that it is safe to draft the same again. */
    default boolean isVoid() {
        return switch (this) {
            case Ran(Answer.Saved answer) -> answer instanceof Answer.Refused;
            case CalledOff _, Lapsed _ -> true;
            case Open _, Unanswered _ -> false;
        };
    }

    /** One of its bodies settled or was refused, and that is final. */
    record Ran(Answer.Saved answer) implements DraftOutcome {
        @Override
        public String toString() {
            return answer.toString();
        }
    }

    /** A transaction that is none of its bodies has used its ticket, as the proof shows. After the deadline it is {@link Lapsed}. */
    record CalledOff(TransactionKey by, RecordProof proof) implements DraftOutcome {
        @Override
        public String toString() {
            return "cancelled";
        }
    }

    /** Its deadline has passed, and each of its bodies is proven not to have run. */
    record Lapsed() implements DraftOutcome {
        @Override
        public String toString() {
            return "expired";
        }
    }

    /**
     * Its ticket was unused under the proof's seal, so it may still settle.
     *
     * @param obstacle why the ledger refused what has just been sent, which left the ticket unused
     */
    record Open(RecordProof proof, Optional<Outcome> obstacle) implements DraftOutcome {
        @Override
        public String toString() {
            return "open";
        }
    }

    /** Nothing was proven in time. It may have run, or may yet. */
    record Unanswered() implements DraftOutcome {
        @Override
        public String toString() {
            return "unknown";
        }
    }
}
