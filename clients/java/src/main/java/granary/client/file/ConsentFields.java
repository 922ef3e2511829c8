package granary.client.file;

import granary.protocol.register.Account;
import granary.protocol.register.Asset;
import granary.protocol.transaction.Consent;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Writes as JSON an issuer's powers, and what it has decided about its asset, or about one account. */
public final class ConsentFields {
    private ConsentFields() {}

    public static ObjectNode of(Asset asset) {
        ObjectNode json = JsonNodeFactory.instance.objectNode();
        asset.powers().names().forEach(json.putArray("powers")::add);
        json.put("restricted", asset.consents().restricted());
        asset.consents().membersWith(Consent.GIVEN).forEach(json.putArray("consent_given_to")::add);
        asset.consents().membersWith(Consent.WITHDRAWN).forEach(json.putArray("consent_withdrawn_from")::add);
        return json;
    }

    /** Gives only what the account's own record proves. Consent to its member is in the asset's record. */
    public static ObjectNode of(Account account) {
        return JsonNodeFactory.instance
                .objectNode()
                .put("frozen_by_issuer", account.issuerFlags().frozen())
                .put("consent_withdrawn", account.issuerFlags().consentWithdrawn());
    }
}
