package granary.client.trade;

import granary.client.file.OperationFields;
import granary.client.trade.TradeException.Reason;
import granary.protocol.codec.MalformedException;
import granary.protocol.transaction.AccountStatus;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Goods;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.Keyring;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.TransactionBody;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Reads and writes operations in the JSON form that people and programs use. A transaction's bytes give an amount in
 * minor units of whatever the account holds. Here it is a decimal string with its asset named, so that a wrong belief
 * about either is an error and not a payment.
 */
public final class OperationJson {
    private final ReferencedRecords referenced;

    private OperationJson(ReferencedRecords referenced) {
        this.referenced = referenced;
    }

    public static List<Operation> read(String json, ProofBundle proofBundle) {
        return read(StrictJsonObject.parse(json), proofBundle);
    }

    /** Each operation may name the accounts and assets that earlier ones make. */
    public static List<Operation> read(JsonNode list, ProofBundle proofBundle) {
        if (!list.isArray() || list.isEmpty()) {
            throw Reason.MALFORMED.because("the operations must be a JSON list, and not an empty one");
        }
        if (list.size() > TransactionBody.MAX_OPERATIONS) {
            throw Reason.TOO_LARGE.because(
                    "a transaction has at most " + TransactionBody.MAX_OPERATIONS + " operations");
        }
        var reader = new OperationJson(new ReferencedRecords(proofBundle));
        var operations = new ArrayList<Operation>();
        for (JsonNode item : list) {
            try {
                operations.add(reader.next(item));
            } catch (TradeException e) {
                throw list.size() == 1 ? e : e.in("operation " + (operations.size() + 1));
            }
        }
        return List.copyOf(operations);
    }

    /** Writes the operations in the form that {@link #read} takes. */
    public static ArrayNode write(TransactionBody body, ProofBundle proofBundle) {
        var writer = new OperationJson(ReferencedRecords.of(body, proofBundle));
        ArrayNode list = JsonNodeFactory.instance.arrayNode();
        body.operations().forEach(operation -> list.add(writer.write(operation)));
        return list;
    }

    private Operation next(JsonNode item) {
        try {
            var fields = new StrictJsonObject(item);
            Operation operation = operation(fields);
            fields.requireAllRead();
            referenced.admit(operation);
            return operation;
        } catch (MalformedException e) {
            throw Reason.MALFORMED.because(String.valueOf(e.getMessage()));
        }
    }

    private Operation operation(StrictJsonObject in) {
        String type = in.text("type");
        return switch (type) {
            case "transfer" ->
                new Operation.Transfer(in.account("from"), in.account("to"), amount(in, in.account("from")));
            case "define-asset" -> new Operation.DefineAsset(asset(in), goods(in), in.account("issuer"));
            case "issue" -> new Operation.Issue(asset(in), in.account("to"), amount(in, in.account("to")));
            case "redeem" -> new Operation.Redeem(asset(in), in.account("from"), amount(in, in.account("from")));
            case "open-account" -> new Operation.OpenAccount(newNumber(in), asset(in), keys(in));
            case "set-status" -> new Operation.SetStatus(in.account("account"), status(in.text("status")));
            case "rekey" -> new Operation.Rekey(in.account("account"), keys(in));
            case "place-hold" ->
                new Operation.PlaceHold(
                        in.account("from"),
                        in.account("to"),
                        amount(in, in.account("from")),
                        in.account("poster"),
                        in.account("releaser"),
                        in.has("expires") ? expiry(in.text("expires")) : Operation.PlaceHold.NEVER);
            case "post-hold" ->
                new Operation.PostHold(
                        hold(in), amount(in, referenced.terms(hold(in)).from()));
            case "release-hold" -> new Operation.ReleaseHold(hold(in));
            default ->
                throw Reason.MALFORMED.because(
                        SafeText.quoted(type) + " is not a type of operation. Those are transfer,"
                                + " define-asset, issue, redeem, open-account, set-status, rekey, place-hold, post-hold and"
                                + " release-hold");
        };
    }

    private long amount(StrictJsonObject in, long account) {
        AssetId asset = asset(in);
        String text = in.text("amount");
        int scale = referenced.scale(asset);
        referenced.requireHolds(account, asset);
        return Amounts.parse(text, scale);
    }

    private long newNumber(StrictJsonObject in) {
        if (in.has("account") == in.has("member")) {
            throw Reason.MALFORMED.because(
                    "give either \"account\", the new number, or \"member\" for its next number");
        }
        return in.has("account") ? in.account("account") : referenced.nextAccount(in.small("member"));
    }

    private static AssetId asset(StrictJsonObject in) {
        return in.parsed("asset", AssetId::parse);
    }

    private static HoldId hold(StrictJsonObject in) {
        return in.parsed("hold", HoldId::parse);
    }

    private static Goods goods(StrictJsonObject in) {
        return in.has("currency")
                ? new Goods.Currency(in.parsed("currency", Goods::requireName), in.small("scale"))
                : new Goods.Grain(
                        in.parsed("commodity", Goods::requireName),
                        in.parsed("grade", Goods::requireName),
                        in.small("crop_year"),
                        in.parsed("measure", Goods::requireName),
                        in.small("scale"));
    }

    /** With several keys the threshold has no default: neither "any" nor "all" is a safe guess. */
    private static Keyring keys(StrictJsonObject in) {
        var keys = in.list("keys").stream()
                .map(key -> PublicKeyCheck.require(StrictJsonObject.key(key, "keys")))
                .toList();
        return new Keyring(keys.size() > 1 || in.has("threshold") ? in.small("threshold") : 1, keys);
    }

    private static AccountStatus status(String word) {
        return Stream.of(AccountStatus.values())
                .filter(status -> status.toString().equals(word))
                .findFirst()
                .orElseThrow(() -> Reason.MALFORMED.because("\"status\" must be open, frozen or closed"));
    }

    private static long expiry(String text) {
        try {
            long millis = Instant.parse(text).toEpochMilli();
            MalformedException.require(millis > 0, "\"expires\" must be after 1970");
            return millis;
        } catch (DateTimeException | ArithmeticException _) {
            throw Reason.MALFORMED.because("\"expires\" must be a time with its zone, such as 2027-09-30T17:00:00Z");
        }
    }

    private ObjectNode write(Operation operation) {
        ObjectNode out = OperationFields.of(operation);
        return switch (operation) {
            case Operation.Transfer(long from, var _, long amount) -> withAmount(out, amount, from);
            case Operation.Issue(var _, long to, long amount) -> withAmount(out, amount, to);
            case Operation.Redeem(var _, long from, long amount) -> withAmount(out, amount, from);
            case Operation.PlaceHold terms -> withAmount(out, terms.amount(), terms.from());
            case Operation.PostHold(HoldId hold, long amount) ->
                withAmount(out, amount, referenced.terms(hold).from());
            case Operation.DefineAsset _,
                    Operation.OpenAccount _,
                    Operation.SetStatus _,
                    Operation.Rekey _,
                    Operation.ReleaseHold _ -> out;
        };
    }

    private ObjectNode withAmount(ObjectNode out, long amount, long account) {
        AssetId asset = referenced.account(account).asset();
        return out.put("amount", Amounts.format(amount, referenced.scale(asset)))
                .put("asset", asset.toString());
    }
}
