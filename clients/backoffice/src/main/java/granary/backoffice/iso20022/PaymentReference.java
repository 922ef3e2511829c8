package granary.backoffice.iso20022;

import granary.protocol.transaction.References;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;

/**
 * A payment's two ISO 20022 references: the payer's end-to-end id, and the remittance text for the payee. A transaction
 * has only one reference, which carries both as {@code ID // TEXT}.
 */
public record PaymentReference(String endToEndId, String remittance) {
    /** The standard prescribes this value for a sender who has no id. */
    public static final String NOT_PROVIDED = "NOTPROVIDED";

    public static final int MAX_ID_CHARS = 35;

    private static final String SEPARATOR = " // ";

    /** A text that had to be cut ends in this mark, as is usual between banks. */
    private static final String CUT = "+";

    /**
     * Splits a transaction's reference. One with no separator, as other ways of paying make, serves as the text, and as
     * the id too if it fits.
     */
    public static PaymentReference inLedger(String reference) {
        int separator = reference.indexOf(SEPARATOR);
        if (separator > 0 && separator <= MAX_ID_CHARS) {
            return new PaymentReference(
                    reference.substring(0, separator), reference.substring(separator + SEPARATOR.length()));
        }
        boolean fits = !reference.isEmpty() && reference.length() <= MAX_ID_CHARS;
        return new PaymentReference(fits ? reference : NOT_PROVIDED, reference);
    }

    /** Returns this text under another's id, if that has one. */
    PaymentReference withIdOf(PaymentReference other) {
        return other.hasUsableId() ? new PaymentReference(other.endToEndId, remittance) : this;
    }

    /** Returns whether the id tells this payment from others, and will come back whole in a statement. */
    public boolean hasUsableId() {
        return !endToEndId.equalsIgnoreCase(NOT_PROVIDED)
                && endToEndId.chars().noneMatch(Character::isISOControl)
                && (endToEndId + SEPARATOR).indexOf(SEPARATOR) == endToEndId.length();
    }

    public boolean isCutInLedger() {
        return References.bytesOf(whole()).length > References.MAX_BYTES;
    }

    /** Returns the transaction's reference, cut to fit. The id is never cut, since it has at most 105 bytes. */
    public String forLedger() {
        if (!isCutInLedger()) {
            return whole();
        }
        CharBuffer rest = CharBuffer.wrap(whole());
        StandardCharsets.UTF_8
                .newEncoder()
                .encode(rest, ByteBuffer.allocate(References.MAX_BYTES - CUT.length()), true);
        return whole().substring(0, rest.position()) + CUT;
    }

    private String whole() {
        return remittance.isEmpty() ? endToEndId : endToEndId + SEPARATOR + remittance;
    }
}
