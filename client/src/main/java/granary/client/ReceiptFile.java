package granary.client;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.MalformedException;
import granary.protocol.codec.Reader;
import granary.protocol.genesis.Genesis;
import granary.protocol.state.Outcome;
import granary.protocol.state.ProvenBlock;
import granary.protocol.state.ProvenResult;
import granary.protocol.state.Receipt;
import granary.protocol.state.Seal;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionKey;
import granary.protocol.verify.Verifier;
import java.time.Instant;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A receipt as JSON, with its transaction, so that it proves who paid what to whom. Only {@code proof} is ever read.
 * The other fields are for people: they are written again from the verified proof, and must come out the same.
 */
public record ReceiptFile(Transaction transaction, Receipt receipt) {
    private static final String FORMAT = "granary-receipt-1";
    private static final HexFormat HEX = HexFormat.of();
    private static final JsonMapper JSON = JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();

    /** What checking a file found. */
    public sealed interface Finding {}

    public record Genuine(ReceiptFile file) implements Finding {}

    public record NotGenuine(String reason) implements Finding {}

    /** Needs no network. Throws {@link MalformedException} only if the text is not a JSON object at all. */
    public static Finding check(String json, Verifier verifier) {
        JsonNode shown = parse(json);
        Genesis genesis = verifier.genesis();
        try {
            MalformedException.require(FORMAT.equals(text(shown, "format")), "the format is not " + FORMAT);
            MalformedException.require(
                    genesis.network().toString().equals(text(shown, "network")), "it names another network");
            ReceiptFile file = fromProof(shown.path("proof"));
            file.verify(verifier);
            compare("", shown, parse(file.toJson(genesis)));
            return new Genuine(file);
        } catch (MalformedException e) {
            return new NotGenuine(String.valueOf(e.getMessage()));
        }
    }

    /** The transaction's outcome, which for a late conflict is not that of the receipt: see {@link Answer.Refused}. */
    public Outcome outcome() {
        return isOwn() ? receipt.outcome() : Outcome.CONFLICT;
    }

    public String toJson(Genesis genesis) {
        ObjectNode json = JSON.createObjectNode()
                .put("format", FORMAT)
                .put("network", genesis.network().toString())
                .put("id", transaction.key().id().toString())
                .put("origin", transaction.key().origin())
                .put("outcome", outcome().toString())
                .put("height", receipt.height())
                .put("position", receipt.position())
                .put(
                        "time",
                        Instant.ofEpochMilli(receipt.block().record().timeMillis())
                                .toString());
        ArrayNode operations = json.putArray("operations");
        for (Operation operation : transaction.body().operations()) {
            switch (operation) {
                case Operation.Transfer(long from, long to, long amount) ->
                    operations.addObject().put("from", from).put("to", to).put("amount", amount);
            }
        }
        json.put("body_hash", transaction.key().bodyHash().toString());
        if (!isOwn()) {
            json.put("id_used_by", receipt.key().bodyHash().toString());
        }
        json.put("sealed_height", receipt.seal().height())
                .put("state_root", receipt.seal().attestation().stateRoot().toString());
        json.putObject("proof")
                .put("transaction", HEX.formatHex(transaction.bytes().array()))
                .put("result", HEX.formatHex(receipt.proven().encode()))
                .put("block", HEX.formatHex(receipt.block().encode()))
                .put("seal", HEX.formatHex(receipt.seal().encode()));
        return json.toPrettyString() + "\n";
    }

    private boolean isOwn() {
        return receipt.key().equals(transaction.key());
    }

    private void verify(Verifier verifier) {
        verifier.execution().receipt(receipt).orThrow();
        verifier.batches().transactions(List.of(transaction.bytes())).getFirst().orThrow();
        TransactionKey key = transaction.key();
        boolean lateConflict = key.sharesIdWith(receipt.key())
                && receipt.outcome().usesId()
                && receipt.seal().timeMillis()
                        > key.id().closesMillis(verifier.genesis().timing());
        MalformedException.require(isOwn() || lateConflict, "the result is that of another transaction");
    }

    private static ReceiptFile fromProof(JsonNode proof) {
        return new ReceiptFile(
                Transaction.parse(Bytes.wrap(bytes(proof, "transaction"))),
                new Receipt(
                        Reader.decode(bytes(proof, "result"), ProvenResult::read),
                        Reader.decode(bytes(proof, "block"), ProvenBlock::read),
                        Reader.decode(bytes(proof, "seal"), Seal::read)));
    }

    private static void compare(String prefix, JsonNode shown, JsonNode proven) {
        var names = new LinkedHashSet<>(proven.propertyNames());
        names.addAll(shown.propertyNames());
        for (String name : names) {
            String field = "\"" + prefix + name + "\"";
            MalformedException.require(shown.has(name), field + " is missing");
            MalformedException.require(proven.has(name), field + " is not something that a receipt proves");
            if (proven.get(name).isObject() && shown.get(name).isObject()) {
                compare(name + ".", shown.get(name), proven.get(name));
            } else if (!shown.get(name).equals(proven.get(name))) {
                throw new MalformedException(
                        field + " is " + shown.get(name) + ", but the proof shows " + proven.get(name));
            }
        }
    }

    private static JsonNode parse(String json) {
        try {
            JsonNode parsed = JSON.readTree(json);
            MalformedException.require(parsed.isObject(), "a receipt is a JSON object");
            return parsed;
        } catch (JacksonException e) {
            throw new MalformedException("a receipt is JSON, and this is not: " + e.getOriginalMessage());
        }
    }

    private static byte[] bytes(JsonNode proof, String name) {
        try {
            return HEX.parseHex(text(proof, name));
        } catch (IllegalArgumentException e) {
            throw new MalformedException("\"proof." + name + "\" is not hexadecimal");
        }
    }

    private static String text(JsonNode parent, String name) {
        MalformedException.require(parent.path(name).isString(), "\"" + name + "\" is missing, or is not a string");
        return parent.path(name).stringValue();
    }
}
