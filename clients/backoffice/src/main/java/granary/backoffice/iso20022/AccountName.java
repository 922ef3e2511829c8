package granary.backoffice.iso20022;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutWriter;
import java.util.Locale;
import java.util.regex.Pattern;

/** An account's identifier in an ISO 20022 file: an IBAN, a number in the ledger, or a number at another bank. */
public record AccountName(Scheme scheme, String id) implements Encodable {
    private static final Pattern SPACES = Pattern.compile("[\\s\\p{Z}]");
    private static final Pattern LEADING_ZEROS = Pattern.compile("^0+(?=[0-9]+$)");

    public enum Scheme {
        IBAN,
        /** The account's number in the ledger. */
        LEDGER,
        /** A number at some other bank, which may well equal that of a stranger's account in the ledger. */
        FOREIGN,
        /**
         * A number at a bank that shows the BIC or LEI of the debtor's, and differs in something else. That is too doubtful
         * to pay. But a file that comes again with another name for one of its banks is still the same file.
         */
        DOUBTFUL
    }

    /** ISO 13616: the spaces of an IBAN's printed form and the case of its letters mean nothing. */
    public static AccountName iban(String written) {
        return new AccountName(
                Scheme.IBAN, SPACES.matcher(written).replaceAll("").toUpperCase(Locale.ROOT));
    }

    /** Earlier releases took every debtor's number for the ledger's, and named keys after it. */
    public AccountName withoutScheme() {
        return scheme == Scheme.IBAN ? this : new AccountName(Scheme.LEDGER, id);
    }

    /** Returns a debtor's name as the ids of release 0.2 had it. */
    public String inOldIds() {
        return withoutScheme().scheme + "/" + id;
    }

    /** Writes two spellings of one name alike. */
    @Override
    public void write(LayoutWriter out) {
        out.text((scheme == Scheme.DOUBTFUL ? Scheme.LEDGER : scheme).name())
                .text(LEADING_ZEROS.matcher(id).replaceFirst(""));
    }
}
