package granary.backoffice.files;

import granary.backoffice.files.FileRecord.Declined;
import granary.backoffice.iso20022.AccountName;
import granary.backoffice.iso20022.CreditTransfer;
import granary.backoffice.iso20022.IbanTable;
import granary.backoffice.iso20022.Rejection;
import java.util.Optional;

/** Explains a payment's rejection, from its note and its file alone, so that every payer gives the same words. */
final class RejectionTexts {
    private RejectionTexts() {}

    /** The payment is at hand unless only its message id was asked about. */
    static Rejection of(Declined declined, Optional<CreditTransfer> asked) {
        String words = switch (declined.reason()) {
            case INVALID_DEBTOR_ACCOUNT_NUMBER ->
                asked.map(payment -> unknown(payment.debtor(), "")).orElse("the debtor's account is unknown");
            case INVALID_CREDITOR_ACCOUNT_NUMBER ->
                asked.map(payment -> unknown(payment.creditor(), "CdtrAgt is not the same as DbtrAgt, or "))
                        .orElse("the creditor's account is unknown");
            case TRANSACTION_NOT_SUPPORTED ->
                asked.flatMap(CreditTransfer::unsupported).orElse("the ledger cannot do what it asks for");
            case INVALID_END_TO_END_ID ->
                "only its EndToEndId tells a payment from a repeat, so give one, on one line and without ' // '";
            case EXECUTION_DATE_TOO_FAR_IN_FUTURE ->
                "the ledger pays at once, so send it in a new file when ReqdExctnDt has come";
            case NOT_ALLOWED_CURRENCY -> "Ccy is not the code of the debtor's asset";
            case INVALID_AMOUNT -> "the amount must be above zero, and fit the asset without rounding";
            case TRANSACTION_FORBIDDEN -> "the payer had no key for the debtor's account";
            case INVALID_CREDITOR_ACCOUNT_CURRENCY -> "to pay into another bank's money, add a route";
            case SETTLEMENT_FAILED -> "its route cannot carry it";
            case ABORTED_SETTLEMENT_TIMEOUT -> "expired: it never ran, so send it in a new file";
            case DUPLICATION -> "it was paid by another file";
            case DUPLICATE_END_TO_END_ID -> "this or another payment with its EndToEndId was paid by another file";
            default -> "it was rejected";
        };
        return declined.reason().because(declined.argument().isEmpty() ? words : words + ": " + declined.argument());
    }

    private static String unknown(AccountName name, String otherCause) {
        return switch (name.scheme()) {
            case IBAN -> name.id() + " is not in " + IbanTable.FILE;
            case LEDGER -> "the ledger has no account '" + name.id() + "'";
            case FOREIGN, DOUBTFUL ->
                otherCause + "the file names another bank or scheme for the account."
                        + " If %s is a number in the ledger, give it the scheme GRANARY".formatted(name.id());
        };
    }
}
