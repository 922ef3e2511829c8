package granary.client.file;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.genesis.Epoch;
import granary.protocol.state.Outcome;
import granary.protocol.state.OutcomeProof;
import granary.protocol.state.ProvenBlock;
import granary.protocol.state.ProvenResult;
import granary.protocol.state.Receipt;
import granary.protocol.state.Seal;
import granary.protocol.transaction.Transaction;
import granary.protocol.verify.Verifier;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** A receipt as JSON, with its transaction, so that it proves who paid what to whom. Every field is checked. */
public record ReceiptFile(Transaction transaction, OutcomeProof proof) implements ProofFile {
    private static final String FORMAT = "granary-receipt-2";
    private static final HexFormat HEX = HexFormat.of();

    /** Verifies the file offline. Throws {@link MalformedException} only if the text is not a JSON object at all. */
    public static FileVerdict<ReceiptFile> check(String json, Verifier verifier) {
        return ProofJson.check(
                json, FORMAT, verifier, (proof, own) -> fromProof(proof).verify(own));
    }

    public Outcome outcome() {
        return proof.outcome();
    }

    public Receipt receipt() {
        return proof.receipt();
    }

    /**
     * Says what a refusal leaves open. Anybody can have a copy of a payment refused, by signing it with other keys or
     * under another origin, and the copy's receipt is just as genuine.
     */
    public Optional<String> caution() {
        if (outcome() == Outcome.SETTLED) {
            return Optional.empty();
        }
        if (outcome().usesId() && !outcome().usesTicket()) {
            return Optional.of("This is not the outcome of the draft. Another of its bodies may have gone through.");
        }
        if (outcome().usesId()) {
            return Optional.of(
                    ("This is the outcome of the id under origin %d only. The same payment may have gone through"
                                    + " under another origin. Check that the origin and the body hash are those of your payment.")
                            .formatted(transaction.key().origin()));
        }
        String why = switch (outcome()) {
            case CONFLICT -> "Another body had used the id";
            case KEY_TAKEN -> "Another transaction had used its payment key";
            case NOT_CLAIMANT -> "Its claim was not signed by its member, so anybody could have made it";
            default -> "This body was not signed for its origin, so anybody could have made it";
        };
        return Optional.of(
                "This is not the outcome of the id. " + why + ". The payment with this id may have gone through.");
    }

    @Override
    public boolean isHistoric(Epoch known) {
        return receipt().seal().epoch() < known.number();
    }

    @Override
    public String toJson(Epoch known) {
        return toTree(known).toPrettyString() + "\n";
    }

    public ObjectNode toTree(Epoch known) {
        Receipt receipt = receipt();
        ObjectNode json = ProofJson.begin(FORMAT, known)
                .put("id", transaction.key().id().toString())
                .put("origin", transaction.key().origin())
                .put("outcome", outcome().toString());
        json.setAll(RefusalFields.of(proof, transaction.body().operations()));
        caution().ifPresent(words -> json.put("caution", words));
        json.put("height", receipt.height())
                .put("position", receipt.position())
                .put(
                        "time",
                        Instant.ofEpochMilli(receipt.block().record().timeMillis())
                                .toString());
        ArrayNode operations = json.putArray("operations");
        transaction.body().operations().forEach(operation -> operations.add(OperationFields.of(operation)));
        json.put("reference", transaction.body().reference())
                .put("body_hash", transaction.key().bodyHash().toString());
        ArrayNode signers = json.putArray("signers");
        transaction.body().signers().forEach(key -> signers.add(key.toString()));
        if (!proof.isOwn()) {
            json.put("id_used_by", receipt.key().bodyHash().toString());
        }
        json.put("sealed_height", receipt.seal().height())
                .put("state_root", receipt.seal().attestation().stateRoot().toString());
        ObjectNode parts = json.putObject("proof")
                .put("transaction", HEX.formatHex(transaction.bytes().array()))
                .put("result", HEX.formatHex(receipt.proven().encode()))
                .put("block", HEX.formatHex(receipt.block().encode()))
                .put("seal", HEX.formatHex(receipt.seal().encode()));
        proof.displacement().ifPresent(executors -> parts.put("displacement", HEX.formatHex(executors.encode())));
        HandoverFile.putInto(parts, receipt.seal().epoch(), known);
        return json;
    }

    private ReceiptFile verify(Verifier verifier) {
        verifier.outcomes().outcome(transaction.key(), proof).orThrow();
        verifier.batches().transactions(List.of(transaction.bytes())).getFirst().orThrow();
        return this;
    }

    private static ReceiptFile fromProof(JsonNode proof) {
        Transaction transaction = Transaction.parse(Bytes.wrap(ProofJson.bytes(proof, "transaction")));
        var receipt = new Receipt(
                ProofJson.decode(proof, "result", ProvenResult::read),
                ProofJson.decode(proof, "block", ProvenBlock::read),
                ProofJson.decode(proof, "seal", Seal::read));
        Optional<CommitteeSignatures> displacement = proof.has("displacement")
                ? Optional.of(ProofJson.decode(proof, "displacement", CommitteeSignatures::read))
                : Optional.empty();
        return new ReceiptFile(transaction, new OutcomeProof(receipt, displacement));
    }
}
