package granary.backoffice.iso20022;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import java.util.Arrays;

/**
 * The reason why a payment or a whole file is not paid.
 *
 * @param code a code from the standard's external list of status reasons
 * @param detail an explanation for people
 */
public record Rejection(String code, String detail) implements Encodable {
    /** The reason codes that the ledger uses, under the standard's names for them. */
    public enum Reason {
        ABORTED_SETTLEMENT_TIMEOUT("AB03"),
        INVALID_DEBTOR_ACCOUNT_NUMBER("AC02"),
        INVALID_CREDITOR_ACCOUNT_NUMBER("AC03"),
        CLOSED_ACCOUNT_NUMBER("AC04"),
        BLOCKED_ACCOUNT("AC06"),
        INVALID_CREDITOR_ACCOUNT_CURRENCY("AC11"),
        TRANSACTION_FORBIDDEN("AG01"),
        TRANSACTION_NOT_SUPPORTED("AG03"),
        NOT_ALLOWED_CURRENCY("AM03"),
        INSUFFICIENT_FUNDS("AM04"),
        DUPLICATION("AM05"),
        INVALID_CONTROL_SUM("AM10"),
        INVALID_AMOUNT("AM12"),
        AMOUNT_EXCEEDS_AGREED_LIMIT("AM14"),
        INVALID_NUMBER_OF_TRANSACTIONS("AM18"),
        EXECUTION_DATE_TOO_FAR_IN_FUTURE("CH03"),
        DUPLICATE_MESSAGE_ID("DU01"),
        DUPLICATE_END_TO_END_ID("DU04"),
        ORDER_CANCELLED("DS02"),
        SETTLEMENT_FAILED("ED05"),
        INVALID_END_TO_END_ID("FF08"),
        NARRATIVE("NARR");

        private final String code;

        Reason(String code) {
            this.code = code;
        }

        public static Reason ofCode(String code) {
            return Arrays.stream(values())
                    .filter(reason -> reason.code.equals(code))
                    .findFirst()
                    .orElseThrow(() -> new MalformedException("no rejection has the code " + code));
        }

        public String code() {
            return code;
        }

        public Rejection because(String detail) {
            return new Rejection(code, detail);
        }
    }

    @Override
    public void write(LayoutWriter out) {
        out.text(code).text(detail);
    }

    @Override
    public String toString() {
        return code + ": " + detail;
    }
}
