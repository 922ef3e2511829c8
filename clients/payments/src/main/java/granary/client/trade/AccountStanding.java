package granary.client.trade;

import granary.protocol.register.Account;
import granary.protocol.register.Asset;
import granary.protocol.transaction.AccountStatus;
import granary.protocol.transaction.Consent;
import java.util.StringJoiner;

/** Describes all that an account's member and its asset's issuer have done to stop it. */
public final class AccountStanding {
    /** The words for an account that nobody has stopped. */
    public static final String OPEN = AccountStatus.OPEN.toString();

    private AccountStanding() {}

    public static String inWords(Account account, Asset asset) {
        var words = new StringJoiner(", ").setEmptyValue(OPEN);
        if (account.status() != AccountStatus.OPEN) {
            words.add(account.status().toString());
        }
        if (account.issuerFlags().frozen()) {
            words.add("frozen by the issuer");
        }
        if (account.issuerFlags().consentWithdrawn()) {
            words.add("the issuer's consent is withdrawn");
        }
        if (asset.consents().to(account.member()) == Consent.WITHDRAWN) {
            words.add("the issuer's consent to its member is withdrawn");
        }
        return words.toString();
    }
}
