package granary.client.answer;

import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.state.Outcome;
import granary.protocol.state.OutcomeProof;
import granary.protocol.state.Receipt;
import granary.protocol.transaction.TransactionKey;
import granary.protocol.verify.Fault;

/** The client's answer to what became of a transaction. Each prints as the word that people and files see. */
public sealed interface Answer {
    TransactionKey key();

    /** The transaction has its final outcome, and the client has verified the receipt. */
    sealed interface Saved extends Answer {
        static Saved of(TransactionKey key, OutcomeProof proof) {
            return proof.outcome() == Outcome.SETTLED ? new Settled(proof.receipt()) : new Refused(key, proof);
        }

        OutcomeProof proof();

        /** Returns the transaction's own receipt or, if {@link OutcomeProof#isOwn} is false, a conflicting one's. */
        default Receipt receipt() {
            return proof().receipt();
        }

        default Outcome outcome() {
            return proof().outcome();
        }

        default long height() {
            return receipt().height();
        }

        default int position() {
            return receipt().position();
        }
    }

    record Settled(Receipt receipt) implements Saved {
        @Override
        public TransactionKey key() {
            return receipt.key();
        }

        @Override
        public OutcomeProof proof() {
            return OutcomeProof.own(receipt);
        }

        @Override
        public String toString() {
            return outcome().toString();
        }
    }

    /** The transaction changed no balance, and never will. */
    record Refused(TransactionKey key, OutcomeProof proof) implements Saved {
        @Override
        public String toString() {
            return outcome().toString();
        }
    }

    /** The transaction never ran and never will: these executors signed its {@link granary.protocol.state.Absence}. */
    record Expired(TransactionKey key, CommitteeSignatures executors) implements Answer {
        @Override
        public String toString() {
            return "expired";
        }
    }

    /** The deadline passed. The transaction may have run, or may yet: submit it again, and never a new one. */
    record Unknown(TransactionKey key) implements Answer {
        @Override
        public String toString() {
            return "unknown";
        }
    }

    /** The client's own check found that these bytes are forged or for another network, so they can never run. */
    record Invalid(TransactionKey key, Fault fault) implements Answer {
        @Override
        public String toString() {
            return "invalid";
        }
    }
}
