package granary.client.trade;

import granary.client.file.HandoverFile;
import granary.client.trade.TradeException.Reason;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signature;
import granary.protocol.genesis.Genesis;
import granary.protocol.register.RecordProof;
import granary.protocol.state.Seal;
import granary.protocol.transaction.NetPosition;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Writes and verifies a draft as JSON. Unknown fields are refused, so the file cannot claim what its body does not. */
final class DraftFile {
    private static final String FORMAT = "granary-draft-1";
    /** No operation needs more than a hold, its four accounts, their assets and a book, apart from a hold for each position. */
    private static final int MAX_PROOFS = 8 * TransactionBody.MAX_OPERATIONS + NetPosition.MAX_IN_TRANSACTION;

    private DraftFile() {}

    static ObjectNode write(Draft draft) {
        ObjectNode json = JsonNodeFactory.instance
                .objectNode()
                .put("format", FORMAT)
                .put("network", draft.proofBundle().genesis().network().toString())
                .put("body", base64(draft.body()));
        ArrayNode signatures = json.putArray("signatures");
        for (PublicKey key : draft.body().signers()) {
            draft.signature(key)
                    .ifPresent(signature ->
                            signatures.addObject().put("key", key.toString()).put("signature", base64(signature)));
        }
        ObjectNode proofs = json.putObject("proofs");

        ArrayNode records = proofs.putArray("records");
        draft.proofBundle().recordProofs().forEach(proof -> records.add(base64(proof)));
        long epoch = draft.proofBundle().recordProofs().stream()
                .mapToLong(proof -> proof.seal().epoch())
                .max()
                .orElse(draft.proofBundle().epoch().number());
        HandoverFile.putInto(proofs, epoch, draft.proofBundle().epoch());
        return json;
    }

    static Draft read(JsonNode json, Verifier verifier) {
        try {
            return check(new StrictJsonObject(json), verifier);
        } catch (MalformedException | TradeException e) {
            throw Reason.BAD_DRAFT.because("the draft cannot be trusted: " + e.getMessage());
        }
    }

    private static Draft check(StrictJsonObject in, Verifier verifier) {
        Genesis genesis = verifier.genesis();
        MalformedException.require(in.text("format").equals(FORMAT), "its format is not " + FORMAT);
        TransactionBody body = StrictJsonObject.decoded(in.get("body"), "body", TransactionBody::read);
        MalformedException.require(
                in.text("network").equals(genesis.network().toString())
                        && body.networkTag() == TransactionBody.networkTag(genesis),
                "it is for another network");
        // A summary shows only operations, and a signer must see all that it signs.
        MalformedException.require(body.claim() == null, "it has a claim on payment keys, which no draft may have");
        Map<PublicKey, Signature> signatures = signatures(in.list("signatures"), body);
        var proofs = new StrictJsonObject(in.get("proofs"));
        Verifier own = proofs.has("handovers") ? HandoverFile.follow(proofs.get("handovers"), verifier) : verifier;
        var proofBundle = ProofBundle.of(own.epoch(), verified(proofs.list("records"), own));
        proofs.requireAllRead();
        in.requireAllRead();
        var draft = new Draft(body, proofBundle, signatures);
        signatures.forEach((key, signature) -> MalformedException.require(
                Ed25519.SCHEME.verify(key, draft.bytesToSign(), signature),
                "the key " + key + " did not sign this body"));
        return draft;
    }

    private static Map<PublicKey, Signature> signatures(List<JsonNode> items, TransactionBody body) {
        var signatures = new HashMap<PublicKey, Signature>();
        for (JsonNode item : items) {
            var in = new StrictJsonObject(item);
            PublicKey key = StrictJsonObject.key(in.get("key"), "key");
            Signature signature = StrictJsonObject.decoded(in.get("signature"), "signature", Signature::read);
            in.requireAllRead();
            MalformedException.require(
                    body.signers().contains(key) && signatures.put(key, signature) == null,
                    "it has a signature that it does not need");
        }
        return signatures;
    }

    /** The proofs of a clearing's holds share a few seals, each of which is verified once. */
    private static List<RecordProof> verified(List<JsonNode> items, Verifier verifier) {
        MalformedException.require(items.size() <= MAX_PROOFS, "it has more proofs than a transaction can need");
        List<RecordProof> proofs = items.stream()
                .map(item -> StrictJsonObject.decoded(item, "proofs", RecordProof::read))
                .toList();
        var seals = new HashMap<Seal, Verified<Seal>>();
        for (RecordProof proof : proofs) {
            Verified<Seal> seal = seals.computeIfAbsent(
                    proof.seal(), each -> verifier.execution().seal(each).orThrow());
            var _ = verifier.register().records(seal, proof.proven()).orThrow();
        }
        return proofs;
    }

    private static String base64(Encodable value) {
        return Base64.getEncoder().encodeToString(value.encode());
    }
}
