package granary.gateway.api;

import granary.client.sign.Wallet;
import granary.client.trade.Draft;
import granary.client.trade.DraftSummary;
import granary.client.trade.OperationJson;
import granary.client.trade.ProofBundle;
import granary.gateway.access.Permission;
import granary.gateway.access.TokenGrant;
import granary.gateway.http.ApiCall;
import granary.gateway.http.Json;
import granary.gateway.http.Problem;
import granary.gateway.http.RequestAdmission;
import granary.gateway.http.RequestClass;
import granary.gateway.http.RequestFields;
import granary.gateway.http.RouteGroup;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signer;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RecordProof;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.TransactionId;
import io.javalin.config.RoutesConfig;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The HTTP routes that draft, explain and sign transactions with several signers. The gateway stores no draft: each
 * travels with its request.
 */
public record DraftRoutes(GatewayServices services, Wallet wallet) implements RouteGroup {
    private static final List<String> ONE_DRAFT = List.of("draft");

    @Override
    public void addTo(RoutesConfig routes, RequestAdmission admission) {
        routes.post("/v1/drafts", admission.admit(RequestClass.DRAFTING, this::draft, "wait"));
        routes.post("/v1/drafts/explain", admission.admit(RequestClass.DRAFTING, call -> explain(call, draftIn(call))));
        routes.post("/v1/drafts/sign", admission.admitAnySigner(RequestClass.SIGNING_DRAFTS, this::sign));
    }

    private void draft(ApiCall call) throws InterruptedException {
        RequestFields fields = call.body(List.of("operations", "reference", "memo", "opens", "deadline", "signers"));
        Optional<Long> deadline =
                fields.optionalText("deadline").map(time -> ApiCall.millis("deadline", time, Instant::toEpochMilli));
        Optional<TransactionId> chosen = fields.optionalText("opens")
                .map(time ->
                        Draft.idOpeningAt(services.genesis(), ApiCall.millis("opens", time, Instant::toEpochMilli)));
        services.reads().awaitOwnFloor(call::timeLeft);
        ProofBundle whole = services.proofBundle(call);
        var proofs = new ArrayList<RecordProof>();
        ProofBundle proofBundle = visibleTo(call.grant(), whole, proofs);
        List<Operation> operations = OperationJson.readForDraft(fields.list("operations"), proofBundle);
        // The ledger's time decides when a window opens and closes, and the gateway's clock may be wrong.
        long nowMillis = whole.proofOf(new RecordKey.OfBook(services.member()))
                .seal()
                .attestation()
                .timeMillis();
        // Unless it is told otherwise, it makes a draft that this very token can sign.
        long latestMillis = call.grant().rights().stream().anyMatch(Permission::signs)
                ? Math.max(nowMillis + 1, new PaymentGate(services, call).latestClose(nowMillis))
                : Long.MAX_VALUE;
        TransactionId id =
                chosen.orElseGet(() -> Draft.idClosingBy(services.genesis(), nowMillis, deadline.orElse(latestMillis)));
        if (id.closesMillis(services.genesis().timing()) < nowMillis) {
            throw Problem.BAD_REQUEST.because("a window that opens then has closed already");
        }
        Draft draft = Draft.of(
                id,
                operations,
                TransactionLabels.referenceIn(fields),
                TransactionLabels.memoIn(fields),
                proofBundle,
                wallet,
                signersIn(fields));
        if (!proofs.stream().allMatch(call.grant()::mayRead)) {
            call.grant().requireEveryAccount();
        }
        explain(call, deadline.map(draft::until).orElse(draft));
    }

    private void sign(ApiCall call) {
        Draft draft = draftIn(call);
        var gate = new PaymentGate(services, call);
        List<Signer> signers = draft.signersIn(wallet);
        PaymentGate.Admitted admitted = gate.admit(draft, signers, services.proofBundle(call));
        if (signers.isEmpty()) {
            throw Problem.NOT_A_SIGNER.because("the gateway holds none of the keys that this draft names");
        }
        explain(call, gate.charge(admitted, draft, () -> {
            call.logSignatures(draft.keys());
            return draft.signedBy(signers);
        }));
    }

    /**
     * Restricts the proofs to the token's accounts, because a draft shows the balance of every account that it names.
     * The proofs are collected, since one of absence shows a record that the draft does not name.
     */
    private static ProofBundle visibleTo(TokenGrant grant, ProofBundle whole, List<RecordProof> proofs) {
        return new ProofBundle(
                whole.genesis(),
                whole::epoch,
                new ProofBundle.Source() {
                    @Override
                    public RecordProof record(RecordKey key) {
                        if (key instanceof RecordKey.OfAccount(long number)) {
                            grant.requireAccount(number);
                        }
                        proofs.add(grant.requireNoOthersHold(whole.proofOf(key)));
                        return proofs.getLast();
                    }

                    @Override
                    public List<RecordProof> records(List<RecordKey> keys) {
                        whole.fetch(keys);
                        return keys.stream().map(this::record).toList();
                    }
                },
                whole::entry);
    }

    private Draft draftIn(ApiCall call) {
        ProofBundle present = ProofBundle.from(services.genesis(), services.client(), call::timeLeft);
        return Draft.read(call.body(ONE_DRAFT).get("draft"), services.verifier())
                .confirmedBy(present)
                .withHoldsFrom(visibleTo(call.grant(), present, new ArrayList<>()));
    }

    private void explain(ApiCall call, Draft draft) {
        Set<PublicKey> ours =
                draft.signersIn(wallet).stream().map(Signer::publicKey).collect(Collectors.toSet());
        DraftSummary words = DraftSummary.of(draft, ours);
        ObjectNode json = Json.putKey(Json.object(), draft.key())
                .put("opens", Json.time(draft.opensMillis()))
                .put("closes", Json.time(draft.closesMillis()))
                .put("text", words.text());
        json.set("words", words.toJson());
        ArrayNode missing = json.putArray("missing");
        draft.missing().forEach(key -> missing.add(key.toString()));
        if (missing.isEmpty() && !draft.hasDeadline()) {
            json.put("transaction", Json.base64(draft.transaction().bytes().array()));
        }
        call.answer(json.set("draft", draft.toJson()));
    }

    private static List<PublicKey> signersIn(RequestFields fields) {
        return fields.optionalList("signers").stream()
                .map(key -> PublicKey.of(ApiCall.hex32("signers", key.isString() ? key.stringValue() : "")))
                .toList();
    }
}
