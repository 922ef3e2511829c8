package granary.gateway.api;

import granary.client.interbank.RouteFile;
import granary.client.keys.KeyView;
import granary.client.keys.KeyedNote;
import granary.client.sign.Wallet;
import granary.gateway.http.ApiCall;
import granary.gateway.http.ErrorMapper;
import granary.gateway.http.IdempotencyKey;
import granary.gateway.http.Json;
import granary.gateway.http.MemoryCosts;
import granary.gateway.http.Problem;
import granary.gateway.http.ProblemException;
import granary.gateway.http.RequestAdmission;
import granary.gateway.http.RequestClass;
import granary.gateway.http.RequestFields;
import granary.gateway.http.RouteGroup;
import granary.gateway.keys.KeyOutcome;
import granary.gateway.keys.RequestKeys;
import granary.gateway.keys.RequestState;
import granary.protocol.crypto.HashDomain;
import granary.protocol.keys.Fingerprint;
import granary.protocol.transaction.TransactionBody;
import io.javalin.config.RoutesConfig;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** The HTTP routes on which the gateway signs and submits transfers and operations, once for each idempotency key. */
public final class PaymentRoutes implements RouteGroup {
    private static final int MAX_IN_BULK = 10_000;
    private static final int MAX_WITH_PROOFS = 1000;
    private static final int MIN_TRANSFER_BYTES = "{'from':0,'to':1,'amount':'1'},".length();
    private static final String NOT_AFTER = "not_after";
    private static final String TRANSFERS = "transfers";

    private final GatewayServices services;
    private final SigningMeans means;
    private final AccountNumbers accountNumbers = new AccountNumbers();
    private final KeyTurns turns = new KeyTurns();

    public PaymentRoutes(GatewayServices services, Wallet wallet, AssetScaleCache scales, RouteFile routeFile) {
        this.services = services;
        means = new SigningMeans(services, wallet, scales, new PayerReader(services, wallet, scales), routeFile);
    }

    @Override
    public void addTo(RoutesConfig routes, RequestAdmission admission) {
        routes.post(
                "/v1/transfers",
                admission.admit(RequestClass.SIGNING, this::transfer, "wait", ApiCall.HANDOVERS, KeyVoucher.PARAMETER));
        routes.post(
                "/v1/transfers/bulk",
                admission.admitByLength(RequestClass.SMALL_BULK, RequestClass.BULK, this::bulk, "wait", "proofs"));
        routes.post("/v1/operations", admission.admitOperations(this::operations, "wait", ApiCall.HANDOVERS));
    }

    private void transfer(ApiCall call) throws InterruptedException, TimeoutException {
        var report = new KeyReport(services, call, call::idempotencyKey);
        RequestState state = pay(call, TransferOrder.FIELDS, fields -> TransfersRequest.single(means, call, fields));
        report.answerPayment(state.outcomes().getFirst());
    }

    private void operations(ApiCall call) throws InterruptedException, TimeoutException {
        KeyOutcome outcome;
        try (AccountNumbers.Reservation numbers = accountNumbers.reservation()) {
            outcome = pay(
                            call,
                            List.of("operations", "reference", "memo", "id"),
                            fields -> new OperationsRequest(means, call, fields, numbers))
                    .outcomes()
                    .getFirst();
            numbers.endAs(outcome);
        }
        new KeyReport(services, call, call::idempotencyKey).answerPayment(outcome);
    }

    private void bulk(ApiCall call) throws InterruptedException, TimeoutException {
        boolean proofs = call.choice("proofs", "false", "true").equals("true");
        RequestState state = pay(call, List.of(TRANSFERS), fields -> {
            JsonNode transfers = fields.list(TRANSFERS);
            // A retry may ask for proofs that the first try did not. If they are too many they are left out, because an
            // error would suggest that nothing was sent.
            if (transfers.size() > MAX_IN_BULK || (proofs && transfers.size() > MAX_WITH_PROOFS && isUnused(call))) {
                throw Problem.TOO_LARGE.because("a request has at most %d transfers, or %d with proofs"
                        .formatted(MAX_IN_BULK, MAX_WITH_PROOFS));
            }
            return TransfersRequest.bulk(means, call, transfers);
        });
        var report = new KeyReport(services, call, call::idempotencyKey);
        if (state instanceof RequestState.Single(KeyOutcome.Withheld whole)) {
            report.answerPayment(whole);
        } else {
            report.answerBulk(state.outcomes(), proofs && state.outcomes().size() <= MAX_WITH_PROOFS);
        }
    }

    private RequestState pay(ApiCall call, List<String> known, Function<RequestFields, PaymentRequest> read)
            throws InterruptedException, TimeoutException {
        RequestKeys keys = services.requestKeys();
        IdempotencyKey key = call.idempotencyKey();
        if (keys.old().isEmpty()) {
            var _ = key.text();
        }
        List<String> names = Stream.concat(known.stream(), Stream.of(NOT_AFTER)).toList();
        Fingerprint fingerprint = KeyedNote.NO_CONTENT;
        KeyedPayment payment;
        try {
            RequestFields fields = known.contains(TRANSFERS)
                    ? call.bodyInTurn(names, length -> mostMemoryForBulk(call, length))
                    : call.body(names);
            call.holdWithBody(memoryFor(call, fields.json()));
            // No body is valid for two routes, so the body alone tells one request from another.
            fingerprint = keys.names().fingerprint(HashDomain.LEAF.hash(Json.canonical(fields.json())));
            payment = new KeyedPayment(
                    services,
                    call,
                    read.apply(fields),
                    fingerprint,
                    fields.has(TRANSFERS),
                    fields.optionalText(NOT_AFTER).map(time -> ApiCall.millis(NOT_AFTER, time, Instant::toEpochMilli)));
        } catch (RuntimeException failure) {
            ProblemException mistake = ErrorMapper.mistake(failure).orElseThrow(() -> failure);
            if (!fingerprint.equals(KeyedNote.NO_CONTENT) && !mistake.is(Problem.NOT_GRANTED)) {
                requireNoOtherRequest(key, fingerprint);
            }
            throw mistake;
        }
        try (KeyTurns.Turn turn =
                turns.take(key.parsed().orElse(key.oldSpellings().getFirst()), call::timeLeft)) {
            services.reads().awaitOwnFloor(call::timeLeft);
            KeyView view = keys.log()
                    .latest()
                    .filter(_ -> !turn.hadToWait())
                    .orElseGet(() -> keys.log().view(call::timeLeft));
            return payment.pay(key, view);
        }
    }

    /** Mending a body will not help if the key is known to be another request's. */
    private void requireNoOtherRequest(IdempotencyKey key, Fingerprint fingerprint) {
        RequestKeys keys = services.requestKeys();
        keys.log()
                .latest()
                .flatMap(view -> keys.find(view, key))
                .ifPresent(use -> KeyedPayment.requireSameRequest(use, fingerprint));
    }

    private boolean isUnused(ApiCall call) {
        return services.requestKeys().status(call.idempotencyKey(), call::timeLeft) instanceof RequestState.Unused;
    }

    private static long mostMemoryForBulk(ApiCall call, int bodyBytes) {
        int transfers = Math.min(bodyBytes / MIN_TRANSFER_BYTES, MAX_IN_BULK);
        return Math.max(memoryFor(call, transfers, 0), memoryFor(call, Math.min(transfers, MAX_WITH_PROOFS), 0));
    }

    private static long memoryFor(ApiCall call, JsonNode body) {
        return memoryFor(
                call,
                Math.min(body.path(TRANSFERS).size(), MAX_IN_BULK),
                Math.min(body.path("operations").size(), TransactionBody.MAX_OPERATIONS));
    }

    /** An operation names up to two accounts, and a proof in an answer is held as bytes, as text and as bytes again. */
    private static long memoryFor(ApiCall call, int transfers, int operations) {
        boolean proven = call.query("proofs").equals(Optional.of("true")) && transfers <= MAX_WITH_PROOFS;
        return MemoryCosts.ofPayments(transfers, 2L * operations + (proven ? 3L * transfers : 0));
    }
}
