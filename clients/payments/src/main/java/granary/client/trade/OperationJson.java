package granary.client.trade;

import granary.client.file.OperationFields;
import granary.client.trade.TradeException.Reason;
import granary.protocol.codec.MalformedException;
import granary.protocol.state.Entry;
import granary.protocol.statement.EntryProof;
import granary.protocol.transaction.AccountStatus;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Consent;
import granary.protocol.transaction.Goods;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.IssuerPowers;
import granary.protocol.transaction.Keyring;
import granary.protocol.transaction.NetPosition;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.TransactionBody;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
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
    /** Every value that an operation's "type" can have. */
    public static final List<String> TYPES = List.of(
            "transfer",
            "return",
            "define-asset",
            "issue",
            "redeem",
            "open-account",
            "set-status",
            "rekey",
            "place-hold",
            "post-hold",
            "release-hold",
            "clear",
            "set-restricted",
            "set-member-consent",
            "set-account-consent",
            "set-issuer-freeze");

    private final ReferencedRecords referenced;
    private final boolean waits;

    private OperationJson(ReferencedRecords referenced, boolean waits) {
        this.referenced = referenced;
        this.waits = waits;
    }

    public static List<Operation> read(String json, ProofBundle proofBundle) {
        return read(StrictJsonObject.parse(json), proofBundle);
    }

    /** Each operation may name the accounts and assets that earlier ones make. */
    public static List<Operation> read(JsonNode list, ProofBundle proofBundle) {
        return read(list, proofBundle, false);
    }

    /** Does the same for a draft that will wait for its signers, whose new accounts get {@link ProofBundle#spareAccount spare numbers}. */
    public static List<Operation> readForDraft(JsonNode list, ProofBundle proofBundle) {
        return read(list, proofBundle, true);
    }

    public static List<Operation> readForDraft(String json, ProofBundle proofBundle) {
        return readForDraft(StrictJsonObject.parse(json), proofBundle);
    }

    private static List<Operation> read(JsonNode list, ProofBundle proofBundle, boolean waits) {
        if (!list.isArray() || list.isEmpty()) {
            throw Reason.MALFORMED.because("the operations must be a JSON list, and not an empty one");
        }
        if (list.size() > TransactionBody.MAX_OPERATIONS) {
            throw Reason.TOO_LARGE.because(
                    "a transaction has at most " + TransactionBody.MAX_OPERATIONS + " operations");
        }
        var reader = new OperationJson(new ReferencedRecords(proofBundle), waits);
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
        var writer = new OperationJson(ReferencedRecords.of(body, proofBundle), false);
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
            case "return" -> giveBack(in);
            case "define-asset" -> new Operation.DefineAsset(asset(in), goods(in), in.account("issuer"), powers(in));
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
            case "clear" -> clearing(in);
            case "set-restricted" -> new Operation.SetRestricted(asset(in), in.flag("restricted"));
            case "set-member-consent" -> new Operation.SetMemberConsent(asset(in), in.small("member"), consent(in));
            case "set-account-consent" ->
                new Operation.SetAccountConsent(asset(in), in.account("account"), consent(in));
            case "set-issuer-freeze" ->
                new Operation.SetIssuerFreeze(asset(in), in.account("account"), in.flag("frozen"));
            default ->
                throw Reason.MALFORMED.because("%s is not a type of operation. Those are %s and %s"
                        .formatted(
                                SafeText.quoted(type),
                                String.join(", ", TYPES.subList(0, TYPES.size() - 1)),
                                TYPES.getLast()));
        };
    }

    /** What the payment's entry says need not be given, and must be right if it is. Without an amount, all of it is returned. */
    private Operation giveBack(StrictJsonObject in) {
        EntryProof proof = referenced.payment(in.account("from"), in.account("sequence"));
        Entry paid = proof.entry();
        if (in.has("asset")) {
            referenced.requireHolds(paid.account(), asset(in));
        }
        Operation.Return back =
                Returns.of(proof, in.has("amount") ? amount(in, paid.account()) : paid.amount(), referenced.epoch());
        if ((in.has("to") && in.account("to") != back.to())
                || (in.has("payment")
                        && !in.text("payment").equals(back.payment().toString()))) {
            throw Reason.UNKNOWN_PAYMENT.because("entry %d is another payment: %s, from account %d"
                    .formatted(back.sequence(), back.payment(), back.to()));
        }
        if (!in.has("to")
                && paid.kind() == Entry.Kind.TRANSFER
                && paid.transaction().origin() != back.to()) {
            throw Reason.MALFORMED.because(
                    "that payment came by a route or in a trade, and its return goes only to account %d, which made that leg. To go on, give that as \"to\""
                            .formatted(back.to()));
        }
        return back;
    }

    private Operation clearing(StrictJsonObject in) {
        long house = in.account("house");
        referenced.requireHolds(house, asset(in));
        int scale = referenced.scale(asset(in));
        if (in.get("positions").size() > NetPosition.MAX_IN_TRANSACTION) {
            throw Reason.TOO_LARGE.because("a transaction has at most 1,000 positions");
        }
        var positions = new ArrayList<NetPosition>();
        for (JsonNode item : in.list("positions")) {
            try {
                var fields = new StrictJsonObject(item);
                var position = new NetPosition(
                        fields.account("account"),
                        Amounts.parseSigned(fields.text("amount"), scale),
                        fields.has("hold") ? Optional.of(hold(fields)) : Optional.empty());
                fields.requireAllRead();
                positions.add(position);
            } catch (TradeException e) {
                throw e.in("position " + (positions.size() + 1));
            }
        }
        return new Operation.Clear(house, positions);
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
        return in.has("account") ? in.account("account") : referenced.nextAccount(in.small("member"), waits);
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

    private static IssuerPowers powers(StrictJsonObject in) {
        return in.has("powers")
                ? IssuerPowers.named(in.list("powers").stream()
                        .map(name -> name.asString(""))
                        .toList())
                : IssuerPowers.NONE;
    }

    private static Consent consent(StrictJsonObject in) {
        String word = in.text("consent");
        return Stream.of(Consent.values())
                .filter(consent -> consent.toString().equals(word))
                .findFirst()
                .orElseThrow(
                        () -> Reason.MALFORMED.because("\"consent\" must be given, withdrawn or, for a member, unset"));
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
            case Operation.Return back -> withAmount(out, back.amount(), back.from());
            case Operation.PlaceHold terms -> withAmount(out, terms.amount(), terms.from());
            case Operation.PostHold(HoldId hold, long amount) ->
                withAmount(out, amount, referenced.terms(hold).from());
            case Operation.Clear(long house, List<NetPosition> positions) -> {
                AssetId asset = referenced.account(house).asset();
                for (int place = 0; place < positions.size(); place++) {
                    ((ObjectNode) out.get("positions").get(place))
                            .put("amount", Amounts.format(positions.get(place).amount(), referenced.scale(asset)));
                }
                yield out.put("asset", asset.toString());
            }
            case Operation.DefineAsset _,
                    Operation.IssuerControl _,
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
