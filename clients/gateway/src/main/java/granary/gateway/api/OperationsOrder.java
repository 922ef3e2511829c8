package granary.gateway.api;

import granary.client.trade.Draft;
import granary.client.trade.OperationJson;
import granary.client.trade.ProofBundle;
import granary.gateway.access.NotGrantedException;
import granary.gateway.access.Signatories;
import granary.gateway.access.TokenGrant;
import granary.gateway.http.RequestFields;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Epoch;
import granary.protocol.keys.Claim;
import granary.protocol.transaction.Origins;
import granary.protocol.transaction.TransactionBody;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import tools.jackson.databind.JsonNode;

/** The operations of one transaction as a caller requested them. They are still JSON, because their amounts' scales are on the ledger. */
record OperationsOrder(JsonNode json, TransactionLabels labels) {
    static final String OPERATIONS = "operations";
    static final List<String> FIELDS = List.of(OPERATIONS, "reference", "memo", "id");

    private static final Set<String> SIGNED_BY_ISSUER = Set.of(
            "issue", "redeem", "set-restricted", "set-member-consent", "set-account-consent", "set-issuer-freeze");
    private static final Set<String> FOR_CERTAIN_ACCOUNTS =
            Set.of("transfer", "return", "place-hold", "post-hold", "release-hold");
    private static final Set<String> NAMING_NO_ACCOUNT =
            Set.of("member", "threshold", "scale", "crop_year", "sequence");

    /** A body that the token may have signed, and for which the gateway has every key. The claim has the token's charges. */
    record Allowed(TransactionBody body, List<Signer> signers, Signatories signatories, Claim claim) {}

    /** What a token for certain accounts can never have signed is refused before the ledger is read, so that no error tells of another account. */
    static OperationsOrder read(RequestFields fields, TokenGrant grant) {
        TransactionLabels labels = TransactionLabels.of(fields);
        JsonNode operations = fields.list(OPERATIONS);
        for (JsonNode operation : operations) {
            numberIn(operation.path("from")).forEach(grant::requireAccount);
            String type = operation.path("type").stringValueOpt().orElse("");
            if (!grant.coversEveryAccount()
                    && OperationJson.TYPES.contains(type)
                    && !FOR_CERTAIN_ACCOUNTS.contains(type)) {
                throw new NotGrantedException(
                        "a token for certain accounts may have only transfers, returns and holds signed, and no '%s'"
                                .formatted(type));
            }
        }
        return new OperationsOrder(operations, labels);
    }

    /** Checks the operations against the ledger, the token and the wallet, and throws the first mistake. */
    Allowed check(SigningMeans means, PaymentGate gate, ProofBundle records, PaymentRequest.Stamp stamp) {
        Draft draft = Draft.toSignAtOnce(
                labels.id().orElse(stamp.id()),
                gate.read(json, records),
                labels.reference(),
                labels.memo(),
                records,
                means.wallet());
        TransactionBody body = draft.body();
        List<Signer> signers = draft.signersIn(means.wallet());
        PaymentGate.Admitted admitted = gate.admit(draft, signers, records);
        draft.requireAllAmong(signers.stream().map(Signer::publicKey).toList());
        Signatories signatories = Signatories.of(body, records);
        return new Allowed(
                body, signers, signatories, signatories.notedIn(gate.charge(admitted, stamp.claim(), body.id()), body));
    }

    /** A hold's poster or releaser is not in the request, and neither is an asset's issuer. */
    boolean mayHaveOrigin(long origin, Epoch epoch) {
        return Origins.member(origin, epoch).isPresent()
                || json.findValue("hold") != null
                || json.findValuesAsString("type").stream().anyMatch(SIGNED_BY_ISSUER::contains)
                || numbersNamed().anyMatch(number -> number == origin);
    }

    /** Returns the numbers that may be those of accounts. */
    LongStream numbersNamed() {
        return json.valueStream()
                .flatMap(JsonNode::propertyStream)
                .filter(field -> !NAMING_NO_ACCOUNT.contains(field.getKey()))
                .map(Map.Entry::getValue)
                .flatMapToLong(OperationsOrder::numberIn);
    }

    static LongStream numberIn(JsonNode value) {
        return value.isIntegralNumber() && value.canConvertToLong()
                ? LongStream.of(value.longValue())
                : LongStream.empty();
    }
}
