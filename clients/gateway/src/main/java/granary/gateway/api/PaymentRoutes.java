package granary.gateway.api;

import granary.client.interbank.RouteFile;
import granary.client.keys.KeyView;
import granary.client.keys.KeyedNote;
import granary.client.sign.Wallet;
import granary.gateway.access.Permission;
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
import java.util.Set;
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
    private static final int MIN_OPERATION_BYTES =
            "{'type':'transfer','from':0,'to':1,'amount':'1','asset':'A@0'},".length();
    private static final int MIN_POSITION_BYTES = "{'account':0,'amount':0},".length();

    /** A bulk keeps the account and the hold of each position of its clearings, without their proofs. */
    private static final int POSITIONS_PER_PROOF = 8;

    private static final String TRANSFERS = TransfersRequest.TRANSFERS;
    private static final String TRANSACTIONS = OperationsBulk.TRANSACTIONS;

    private final GatewayServices services;
    private final SigningMeans means;
    private final AccountNumbers accountNumbers = new AccountNumbers();
    private final KeyTurns turns = new KeyTurns();

    public PaymentRoutes(GatewayServices services, Wallet wallet, AssetScaleCache scales, RouteFile routeFile) {
        this.services = services;
        means = new SigningMeans(
                services, wallet, scales, new PayerReader(services, wallet, scales), routeFile, new ScatteredEntries());
    }

    @Override
    public void addTo(RoutesConfig routes, RequestAdmission admission) {
        routes.post(
                "/v1/transfers",
                admission.admit(RequestClass.SIGNING, this::transfer, "wait", ApiCall.HANDOVERS, KeyVoucher.PARAMETER));
        routes.post(
                "/v1/transfers/bulk",
                admission.admitBulk(
                        Set.of(Permission.PAY),
                        call -> bulk(call, TRANSFERS, list -> TransfersRequest.bulk(means, call, list)),
                        "wait",
                        "proofs"));
        routes.post(
                "/v1/operations/bulk",
                admission.admitBulk(
                        Permission.FOR_OPERATIONS,
                        call -> bulk(call, TRANSACTIONS, list -> new OperationsBulk(means, call, list)),
                        "wait",
                        "proofs"));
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
            outcome = pay(call, OperationsOrder.FIELDS, fields -> new OperationsRequest(means, call, fields, numbers))
                    .outcomes()
                    .getFirst();
            numbers.endAs(outcome);
        }
        new KeyReport(services, call, call::idempotencyKey).answerPayment(outcome);
    }

    private void bulk(ApiCall call, String field, Function<JsonNode, PaymentRequest> read)
            throws InterruptedException, TimeoutException {
        boolean proofs = call.choice("proofs", "false", "true").equals("true");
        RequestState state = pay(call, List.of(field), fields -> {
            JsonNode items = fields.list(field);
            // A retry may ask for proofs that the first try did not. If they are too many they are left out, because an
            // error would suggest that nothing was sent.
            if (items.size() > MAX_IN_BULK || (proofs && items.size() > MAX_WITH_PROOFS && isUnused(call))) {
                throw Problem.TOO_LARGE.because("a request has at most %d %s, or %d with proofs"
                        .formatted(MAX_IN_BULK, field, MAX_WITH_PROOFS));
            } else if (operationsIn(items) > MAX_IN_BULK) {
                throw Problem.TOO_LARGE.because("a request has at most %d operations".formatted(MAX_IN_BULK));
            }
            return read.apply(items);
        });
        var report = new KeyReport(services, call, call::idempotencyKey);
        if (state instanceof RequestState.Single(KeyOutcome.Withheld whole)) {
            report.answerPayment(whole);
        } else {
            report.answerBulk(state, proofs && state.outcomes().size() <= MAX_WITH_PROOFS);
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
        boolean bulk = known.contains(TRANSFERS) || known.contains(TRANSACTIONS);
        Fingerprint fingerprint = KeyedNote.NO_CONTENT;
        KeyedPayment payment;
        try {
            RequestFields fields = bulk
                    ? call.bodyInTurn(names, length -> mostMemoryForBulk(call, known.getFirst(), length))
                    : call.body(names);
            call.holdWithBody(memoryFor(call, fields.json()));
            // No body is valid for two routes, so the body alone tells one request from another.
            fingerprint = keys.names().fingerprint(HashDomain.LEAF.hash(Json.canonical(fields.json())));
            payment = new KeyedPayment(
                    services,
                    call,
                    read.apply(fields),
                    fingerprint,
                    bulk,
                    fields.optionalText(NOT_AFTER).map(time -> ApiCall.millis(NOT_AFTER, time, Instant::toEpochMilli)));
            if (fields.has(TRANSFERS)) {
                call.holdWithText(memoryFor(call, fields.json()));
            }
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

    private static long mostMemoryForBulk(ApiCall call, String field, int bodyBytes) {
        boolean ofTransfers = field.equals(TRANSFERS);
        int items = Math.min(bodyBytes / (ofTransfers ? MIN_TRANSFER_BYTES : MIN_OPERATION_BYTES), MAX_IN_BULK);
        int proofs = ofTransfers ? 0 : items + bodyBytes / MIN_POSITION_BYTES / POSITIONS_PER_PROOF;
        return Math.max(memoryFor(call, items, proofs), memoryFor(call, Math.min(items, MAX_WITH_PROOFS), proofs));
    }

    /** A single request keeps the proofs of two accounts for an operation. A bulk keeps only that of a hold or an asset. */
    private static long memoryFor(ApiCall call, JsonNode body) {
        return memoryFor(
                call,
                Math.min(body.path(TRANSFERS).size() + body.path(TRANSACTIONS).size(), MAX_IN_BULK),
                2 * Math.min(body.path(OperationsOrder.OPERATIONS).size(), TransactionBody.MAX_OPERATIONS)
                        + Math.min(operationsIn(body.path(TRANSACTIONS)), MAX_IN_BULK)
                        + body.path(TRANSACTIONS).findValues("positions").stream()
                                        .flatMap(JsonNode::valueStream)
                                        .mapToInt(position -> position.has("account") && position.has("amount") ? 1 : 0)
                                        .sum()
                                / POSITIONS_PER_PROOF);
    }

    private static int operationsIn(JsonNode transactions) {
        return transactions
                .valueStream()
                .mapToInt(each -> each.path(OperationsOrder.OPERATIONS).size())
                .sum();
    }

    /** A proof in an answer is held as bytes, as text and as bytes again. */
    private static long memoryFor(ApiCall call, int payments, int proofs) {
        boolean proven = call.query("proofs").equals(Optional.of("true")) && payments <= MAX_WITH_PROOFS;
        return MemoryCosts.ofPayments(payments, proofs + (proven ? 3L * payments : 0));
    }
}
