package granary.backoffice.files;

import granary.backoffice.files.FileRecord.Cancelled;
import granary.backoffice.files.FileRecord.Declined;
import granary.backoffice.files.FileRecord.Opened;
import granary.backoffice.files.FileRecord.Ran;
import granary.backoffice.files.FileRecord.Repeat;
import granary.backoffice.iso20022.CreditTransfer;
import granary.backoffice.iso20022.PaymentStatus;
import granary.backoffice.iso20022.Rejection;
import granary.backoffice.iso20022.Rejection.Reason;
import granary.protocol.state.Outcome;
import java.util.Optional;

/** Maps what the ledger has recorded of a payment to an ISO 20022 status and reason code. */
final class LedgerStatuses {
    private LedgerStatuses() {}

    static PaymentStatus of(FileRecord record, Optional<CreditTransfer> asked) {
        return switch (record) {
            case Ran ran when ran.settled() -> new PaymentStatus.Settled(ran.transaction(), ran.timeMillis());
            case Ran ran ->
                new PaymentStatus.Rejected(
                        ran.outcome()
                                .map(LedgerStatuses::refusal)
                                .orElseGet(() ->
                                        RejectionTexts.of(new Declined(Reason.ABORTED_SETTLEMENT_TIMEOUT), asked)),
                        Optional.of(ran.transaction()));
            case Declined declined -> rejected(RejectionTexts.of(declined, asked));
            case Repeat repeat -> rejected(repeat(repeat));
            case Cancelled _ -> rejected(Reason.ORDER_CANCELLED.because("it was cancelled before it was paid"));
            case Opened _ -> throw new IllegalStateException("a payment's key has the note of a file");
        };
    }

    private static PaymentStatus rejected(Rejection rejection) {
        return new PaymentStatus.Rejected(rejection, Optional.empty());
    }

    private static Rejection repeat(Repeat repeat) {
        String fate = " was paid as transaction " + repeat.paid().transaction().id();
        return switch (repeat.likeness()) {
            case SAME -> Reason.DUPLICATION.because("it" + fate);
            case UNCLEAR ->
                Reason.DUPLICATE_END_TO_END_ID.because("this or another payment with its EndToEndId" + fate);
            case OTHER -> Reason.DUPLICATE_END_TO_END_ID.because("another payment with this EndToEndId" + fate);
        };
    }

    private static Rejection refusal(Outcome outcome) {
        return reasonFor(outcome)
                .because(
                        outcome == Outcome.WRONG_ASSET
                                ? outcome + ": to pay into another bank's money, add a route"
                                : outcome.toString());
    }

    /** The debtor and the amount were checked before signing, so an unknown account or a wrong asset is the creditor's. */
    private static Reason reasonFor(Outcome refusal) {
        return switch (refusal) {
            case INSUFFICIENT_FUNDS -> Reason.INSUFFICIENT_FUNDS;
            case OVER_LIMIT -> Reason.AMOUNT_EXCEEDS_AGREED_LIMIT;
            case UNKNOWN_ACCOUNT, SAME_ACCOUNT -> Reason.INVALID_CREDITOR_ACCOUNT_NUMBER;
            case WRONG_ASSET -> Reason.INVALID_CREDITOR_ACCOUNT_CURRENCY;
            case ACCOUNT_CLOSED -> Reason.CLOSED_ACCOUNT_NUMBER;
            case ACCOUNT_FROZEN, FROZEN_BY_ISSUER, NO_CONSENT -> Reason.BLOCKED_ACCOUNT;
            case WRONG_KEY, MISSING_SIGNER -> Reason.TRANSACTION_FORBIDDEN;
            default -> Reason.NARRATIVE;
        };
    }
}
