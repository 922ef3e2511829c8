package granary.backoffice.iso20022;

import granary.protocol.transaction.TransactionKey;
import java.util.Optional;

/** The ISO 20022 status of one payment of a file. */
public sealed interface PaymentStatus {
    /** Returns the standard's status code. */
    String code();

    /** Returns the payment's own transaction, if one has decided it. */
    default Optional<TransactionKey> transaction() {
        return switch (this) {
            case Settled settled -> Optional.of(settled.key());
            case Rejected rejected -> rejected.key();
            case Pending _, Acceptable _, Unacceptable _ -> Optional.empty();
        };
    }

    /** Returns why it is rejected, or would be. */
    default Optional<Rejection> objection() {
        return switch (this) {
            case Rejected rejected -> Optional.of(rejected.rejection());
            case Unacceptable forecast -> Optional.of(forecast.rejection());
            case Settled _, Pending _, Acceptable _ -> Optional.empty();
        };
    }

    record Settled(TransactionKey key, long timeMillis) implements PaymentStatus {
        @Override
        public String code() {
            return "ACSC";
        }
    }

    /** The payment may have run, or may yet. Sending the same file again finds out. */
    record Pending() implements PaymentStatus {
        @Override
        public String code() {
            return "PDNG";
        }
    }

    /**
     * This file has not paid the payment, and never will.
     *
     * @param key the transaction that the ledger refused, if the payment came so far
     */
    record Rejected(Rejection rejection, Optional<TransactionKey> key) implements PaymentStatus {
        @Override
        public String code() {
            return "RJCT";
        }
    }

    /** This payer cannot sign the payment now, but nothing has rejected it, so it may yet be paid. */
    record Unacceptable(Rejection rejection) implements PaymentStatus {
        @Override
        public String code() {
            return "PDNG";
        }
    }

    /** The file was only checked, and this payment would be signed. */
    record Acceptable() implements PaymentStatus {
        @Override
        public String code() {
            return "ACTC";
        }
    }
}
