package granary.client.file;

import granary.protocol.register.Account;
import granary.protocol.register.Hold;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Operation;
import java.time.Instant;
import tools.jackson.databind.node.ObjectNode;

/** Writes accounts and holds as JSON, for the gateway and for lists. The caller adds the record's own number or name. */
public final class RecordJson {
    private RecordJson() {}

    public static ObjectNode putInto(ObjectNode json, Account account, int scale) {
        json.put("member", account.member())
                .put("asset", account.asset().toString())
                .put("scale", scale)
                .put("balance", EntryJson.amount(account.balance(), scale))
                .put("held", EntryJson.amount(account.held(), scale))
                .put("status", account.status().toString())
                .put("issuer", account.issuer())
                .setAll(OperationFields.of(account.keys()));
        return json.setAll(ConsentFields.of(account));
    }

    public static ObjectNode putInto(ObjectNode json, Hold hold, AssetId asset, int scale) {
        Operation.PlaceHold terms = hold.terms();
        json.put("state", hold.state().toString())
                .put("from", terms.from())
                .put("to", terms.to())
                .put("asset", asset.toString())
                .put("amount", EntryJson.amount(terms.amount(), scale))
                .put("remaining", EntryJson.amount(hold.remaining(), scale))
                .put("poster", terms.poster())
                .put("releaser", terms.releaser());
        if (terms.expiresMillis() != Operation.PlaceHold.NEVER) {
            json.put("expires", Instant.ofEpochMilli(terms.expiresMillis()).toString());
        }
        if (hold.endedMillis() != 0) {
            json.put("ended", Instant.ofEpochMilli(hold.endedMillis()).toString());
        }
        return json;
    }
}
