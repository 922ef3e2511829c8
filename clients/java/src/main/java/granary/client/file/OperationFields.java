package granary.client.file;

import granary.protocol.transaction.AccountStatus;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Consent;
import granary.protocol.transaction.Goods;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.IssuerPowers;
import granary.protocol.transaction.Keyring;
import granary.protocol.transaction.NetPosition;
import granary.protocol.transaction.Operation;
import java.time.Instant;
import java.util.List;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Writes an operation as JSON. An operation does not give its asset's scale, so amounts are in minor units. */
public final class OperationFields {
    private OperationFields() {}

    public static ObjectNode of(Operation operation) {
        return switch (operation) {
            case Operation.Transfer(long from, long to, long amount) ->
                type("transfer").put("from", from).put("to", to).put("amount", amount);
            case Operation.DefineAsset(AssetId asset, Goods goods, long issuer, IssuerPowers powers) -> {
                ObjectNode json = type("define-asset")
                        .put("asset", asset.toString())
                        .put("issuer", issuer)
                        .setAll(of(goods));
                if (!powers.isEmpty()) {
                    powers.names().forEach(json.putArray("powers")::add);
                }
                yield json;
            }
            case Operation.Issue(AssetId asset, long to, long amount) ->
                type("issue").put("to", to).put("amount", amount).put("asset", asset.toString());
            case Operation.Redeem(AssetId asset, long from, long amount) ->
                type("redeem").put("from", from).put("amount", amount).put("asset", asset.toString());
            case Operation.OpenAccount(long account, AssetId asset, Keyring keys) ->
                type("open-account")
                        .put("account", account)
                        .put("asset", asset.toString())
                        .setAll(of(keys));
            case Operation.SetStatus(long account, AccountStatus status) ->
                type("set-status").put("account", account).put("status", status.toString());
            case Operation.Rekey(long account, Keyring keys) ->
                type("rekey").put("account", account).setAll(of(keys));
            case Operation.Return back ->
                type("return")
                        .put("from", back.from())
                        .put("to", back.to())
                        .put("amount", back.amount())
                        .put("payment", back.payment().toString())
                        .put("sequence", back.sequence());
            case Operation.PlaceHold terms -> ofTerms(terms);
            case Operation.PostHold(HoldId hold, long amount) ->
                type("post-hold").put("hold", hold.toString()).put("amount", amount);
            case Operation.ReleaseHold(HoldId hold) -> type("release-hold").put("hold", hold.toString());
            case Operation.Clear(long house, List<NetPosition> positions) -> {
                ObjectNode json = type("clear").put("house", house);
                ArrayNode list = json.putArray("positions");
                for (NetPosition position : positions) {
                    ObjectNode item =
                            list.addObject().put("account", position.account()).put("amount", position.amount());
                    position.hold().ifPresent(hold -> item.put("hold", hold.toString()));
                }
                yield json;
            }
            case Operation.SetRestricted(AssetId asset, boolean restricted) ->
                type("set-restricted").put("asset", asset.toString()).put("restricted", restricted);
            case Operation.SetMemberConsent(AssetId asset, int member, Consent consent) ->
                type("set-member-consent")
                        .put("asset", asset.toString())
                        .put("member", member)
                        .put("consent", consent.toString());
            case Operation.SetAccountConsent(AssetId asset, long account, Consent consent) ->
                type("set-account-consent")
                        .put("asset", asset.toString())
                        .put("account", account)
                        .put("consent", consent.toString());
            case Operation.SetIssuerFreeze(AssetId asset, long account, boolean frozen) ->
                type("set-issuer-freeze")
                        .put("asset", asset.toString())
                        .put("account", account)
                        .put("frozen", frozen);
        };
    }

    public static ObjectNode of(Goods goods) {
        ObjectNode json = JsonNodeFactory.instance.objectNode();
        return switch (goods) {
            case Goods.Currency(String name, int scale) ->
                json.put("currency", name).put("scale", scale);
            case Goods.Grain(String commodity, String grade, int cropYear, String measure, int scale) ->
                json.put("commodity", commodity)
                        .put("grade", grade)
                        .put("crop_year", cropYear)
                        .put("measure", measure)
                        .put("scale", scale);
        };
    }

    public static ObjectNode of(Keyring keys) {
        ObjectNode json = JsonNodeFactory.instance.objectNode();
        ArrayNode list = json.putArray("keys");
        keys.keys().forEach(key -> list.add(key.toString()));
        return json.put("threshold", keys.threshold());
    }

    private static ObjectNode ofTerms(Operation.PlaceHold terms) {
        ObjectNode json = type("place-hold")
                .put("from", terms.from())
                .put("to", terms.to())
                .put("amount", terms.amount())
                .put("poster", terms.poster())
                .put("releaser", terms.releaser());
        return terms.expiresMillis() == Operation.PlaceHold.NEVER
                ? json
                : json.put(
                        "expires", Instant.ofEpochMilli(terms.expiresMillis()).toString());
    }

    private static ObjectNode type(String type) {
        return JsonNodeFactory.instance.objectNode().put("type", type);
    }
}
