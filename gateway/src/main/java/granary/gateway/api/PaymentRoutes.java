package granary.gateway.api;

import granary.client.answer.Answer;
import granary.client.interbank.PaymentRouter;
import granary.client.interbank.RouteFile;
import granary.client.journal.KeyReusedException;
import granary.client.sign.Wallet;
import granary.client.trade.Draft;
import granary.client.trade.OperationJson;
import granary.client.trade.ProofBundle;
import granary.client.trade.TradeException;
import granary.gateway.access.NotGrantedException;
import granary.gateway.access.SpendingTotal;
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
import granary.protocol.codec.MalformedException;
import granary.protocol.genesis.Genesis;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import io.javalin.config.RoutesConfig;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The HTTP routes on which the gateway signs and submits transfers and operations, idempotently. Every check that
 * depends on the ledger or the clock runs inside {@code PaymentJournal.signOnce}, so a retry is never rejected for
 * something that has changed since the first try.
 */
public final class PaymentRoutes implements RouteGroup {
    static final int MAX_IN_BULK = 10_000;
    private static final int MAX_WITH_PROOFS = 1000;

    /** It is added to a key whose first entry has given way. No caller's key has this character. */
    private static final String SECOND_ENTRY = "\n";

    private final GatewayServices services;
    private final Wallet wallet;
    private final PayerReader payers;
    private final AssetScaleCache scales;
    private final RouteFile routeFile;
    private final AccountNumbers accountNumbers = new AccountNumbers();

    private record Sent(List<Transaction> signed, List<Answer> answers) {
        /** Whether something has expired, and nothing is known to have run. */
        boolean hasOnlyExpired() {
            return answers.stream().anyMatch(Answer.Expired.class::isInstance)
                    && answers.stream().noneMatch(Answer.Saved.class::isInstance);
        }
    }

    public PaymentRoutes(GatewayServices services, Wallet wallet, AssetScaleCache scales, RouteFile routeFile) {
        this.scales = scales;
        this.routeFile = routeFile;
        this.services = services;
        this.wallet = wallet;
        payers = new PayerReader(services.client(), wallet, scales);
    }

    @Override
    public void addTo(RoutesConfig routes, RequestAdmission admission) {
        routes.post("/v1/transfers", admission.admit(RequestClass.SIGNING, this::transfer, "wait"));
        routes.post("/v1/transfers/bulk", admission.admit(RequestClass.BULK, this::bulk, "wait", "proofs"));
        routes.post("/v1/operations", admission.admit(RequestClass.SIGNING, this::operations, "wait"));
    }

    private void transfer(ApiCall call) {
        report(call, pay(call, TransferOrder.FIELDS, (fields, ids) -> {
            TransferOrder order = TransferOrder.read(fields, services.genesis(), call.grant());
            ChosenIds.requireNamedBy(call.idempotencyKey().text(), List.of(order.labels()));
            ids.notePayers(List.of(order.from()));
            PayerReader.Payer payer = Objects.requireNonNull(
                    payers.of(List.of(order.from()), call).get(order.from()));
            TransactionBody body =
                    order.body(payer, services.genesis(), new SpendingTotal(call.grant()), ids.at(0, order.from()));
            RequestRouting routing = routing(call, List.of(order), _ -> payer);
            return routing.sign(call, List.of(routing.route(body, ids)));
        }));
    }

    private void operations(ApiCall call) {
        try (AccountNumbers.Reservation numbers = accountNumbers.reservation()) {
            Sent sent = operations(call, numbers);
            if (!(sent.answers().getFirst() instanceof Answer.Refused)) {
                numbers.use();
            }
            report(call, sent);
        }
    }

    private Sent operations(ApiCall call, AccountNumbers.Reservation numbers) {
        return pay(call, List.of("operations", "reference", "memo", "id"), (fields, ids) -> {
            TransactionLabels labels = TransactionLabels.of(fields, services.genesis());
            ChosenIds.requireNamedBy(call.idempotencyKey().text(), List.of(labels));
            ProofBundle proofBundle = services.proofBundle(call);
            List<Operation> operations =
                    OperationJson.read(numbers.fillIn(fields.list("operations"), proofBundle), proofBundle);
            Function<TransactionId, Draft> drafting =
                    id -> Draft.of(id, operations, labels.reference(), labels.memo(), proofBundle, wallet, List.of());
            // The id depends on the origin, which only a draft can tell.
            long origin = drafting.apply(ids.at(0, 0)).body().origin();
            Draft draft = drafting.apply(labels.id().orElse(ids.of(operations, origin)));
            new SpendingTotal(call.grant()).add(draft.body(), draft.proofBundle());
            ids.notePayers(List.of(origin));
            return List.of(draft.signedBy(wallet).transaction());
        });
    }

    private void bulk(ApiCall call) {
        boolean proofs = call.choice("proofs", "false", "true").equals("true");
        Sent sent = pay(call, List.of("transfers"), (fields, ids) -> {
            requireAtMost(proofs, fields.list("transfers").size());
            return signAll(call, fields.list("transfers"), ids);
        });
        List<Transaction> signed = sent.signed();
        List<Answer> answers = sent.answers();
        // A retry may ask for proofs that the first try did not. If they are too many they are left out, because an
        // error would suggest that nothing was sent.
        boolean proven = proofs && signed.size() <= MAX_WITH_PROOFS;
        ObjectNode json = OutcomeJson.totals(answers);
        ArrayNode results = json.putArray("results");
        for (int index = 0; index < answers.size(); index++) {
            Answer answer = answers.get(index);
            results.add(proven ? OutcomeJson.proven(answer, signed.get(index)) : OutcomeJson.brief(answer));
        }
        if (answers.stream().anyMatch(Answer.Unknown.class::isInstance)) {
            call.answerUnknown(json);
        } else {
            call.answer(json);
        }
    }

    private List<Transaction> signAll(ApiCall call, JsonNode transfers, KeyIds ids) {
        Genesis genesis = services.genesis();
        var given = new HashSet<TransactionId>();
        List<TransferOrder> orders = each(transfers.valueStream().toList(), json -> {
            TransferOrder order =
                    TransferOrder.read(new RequestFields(json, TransferOrder.FIELDS), genesis, call.grant());
            if (order.labels().id().filter(id -> !given.add(id)).isPresent()) {
                throw Problem.BAD_REQUEST.because("an earlier transfer has the same id");
            }
            return order;
        });
        ChosenIds.requireNamedBy(
                call.idempotencyKey().text(),
                orders.stream().map(TransferOrder::labels).toList());
        List<Long> from = orders.stream().map(TransferOrder::from).toList();
        ids.notePayers(from);
        Map<Long, PayerReader.Payer> known = payers.of(from, call);
        Function<Long, PayerReader.Payer> payerOf = account -> Objects.requireNonNull(known.get(account));
        var spending = new SpendingTotal(call.grant());
        RequestRouting routing = routing(call, orders, payerOf);
        Iterator<TransactionId> next = IntStream.range(0, orders.size())
                .mapToObj(place -> ids.at(place, orders.get(place).from()))
                .toList()
                .iterator();
        return routing.sign(
                call,
                each(
                        orders,
                        order -> routing.route(
                                order.body(payerOf.apply(order.from()), genesis, spending, next.next()), ids)));
    }

    private RequestRouting routing(
            ApiCall call, List<TransferOrder> orders, Function<Long, PayerReader.Payer> payerOf) {
        var router = new PaymentRouter(routeFile.read(), services.proofBundle(call), wallet);
        List<Long> payees = orders.stream()
                .filter(order ->
                        router.hasRoutesFrom(payerOf.apply(order.from()).asset()))
                .map(TransferOrder::to)
                .toList();
        return new RequestRouting(router, payerOf, scales.assetsOf(payees, call::timeLeft));
    }

    /**
     * An entry of which nothing has run gives way if another copy of the journal has paid under its key. Both an expiry
     * and a reused key would tell the caller to pay under a new one.
     */
    private Sent pay(ApiCall call, List<String> known, BiFunction<RequestFields, KeyIds, List<Transaction>> sign) {
        String key = filedName(call.idempotencyKey());
        RequestFields fields = call.body(known);
        call.holdWithBody(memoryFor(call, fields.json()));
        Function<KeyIds, List<Transaction>> signing = ids -> sign.apply(fields, ids);
        var ids = new KeyIds(services, call, key);
        try {
            Sent sent = send(call, signOnce(call, key, fields, () -> ids.signed(signing)));
            if (!sent.hasOnlyExpired()) {
                return sent;
            } else if (!ids.hasPaidBeside(sent::signed)) {
                ids.requireUnpaidElsewhere(KeyIds.payersOf(sent.signed()));
                return sent;
            }
        } catch (KeyReusedException reused) {
            if (!ids.hasPaidBeside(() -> services.journal().signed(key).orElseThrow())) {
                throw reused;
            }
        }
        return send(
                call,
                signOnce(call, key + SECOND_ENTRY, fields, () -> new KeyIds(services, call, key).signedAgain(signing)));
    }

    /** A key that needs escapes is filed with a tab before it, so that it is never taken for another's old spelling. */
    private String filedName(IdempotencyKey key) {
        return key.oldSpellings().stream()
                .filter(old -> services.journal().firstKeyFrom(old).equals(Optional.of(old)))
                .findFirst()
                .orElseGet(() -> key.text().matches(".*[\"\\\\].*") ? "\t" + key.text() : key.text());
    }

    private List<Transaction> signOnce(
            ApiCall call, String key, RequestFields fields, Supplier<List<Transaction>> sign) {
        // No body is valid for two routes, so the body alone tells one request from another.
        List<Transaction> filed = services.journal()
                .signOnce(key, Json.canonical(fields.json()), call::timeLeft, () -> {
                    List<Transaction> signed = sign.get();
                    call.logSignatures(signed.stream().map(Transaction::key).toList());
                    return signed;
                });
        // Idempotency keys are shared by all tokens, so that a retry with a new token does not pay again. These
        // transactions may therefore be another caller's.
        filed.forEach(
                transaction -> call.grant().requireAccount(transaction.key().origin()));
        return filed;
    }

    /** An operation names up to two accounts, and a proof in an answer is held as bytes, as text and as bytes again. */
    private static long memoryFor(ApiCall call, JsonNode body) {
        int transfers = Math.min(body.path("transfers").size(), MAX_IN_BULK);
        int operations = Math.min(body.path("operations").size(), TransactionBody.MAX_OPERATIONS);
        boolean proven = call.query("proofs").equals(Optional.of("true")) && transfers <= MAX_WITH_PROOFS;
        return MemoryCosts.ofPayments(transfers, 2L * operations + (proven ? 3L * transfers : 0));
    }

    private Sent send(ApiCall call, List<Transaction> signed) {
        call.beginSending();
        List<Answer> answers = services.journal().send(services.client(), signed, call.timeLeft());
        answers.forEach(call::count);
        return new Sent(signed, answers);
    }

    private void report(ApiCall call, Sent sent) {
        OutcomeJson.report(call, sent.answers().getFirst(), sent.signed().getFirst(), services.genesis());
    }

    private static void requireAtMost(boolean proofs, int transfers) {
        if (transfers > (proofs ? MAX_WITH_PROOFS : MAX_IN_BULK)) {
            throw Problem.TOO_LARGE.because(
                    "a request has at most %d transfers, or %d with proofs".formatted(MAX_IN_BULK, MAX_WITH_PROOFS));
        }
    }

    /** Applies the step to each transfer. An error names the transfer's index in the list. */
    private static <A, B> List<B> each(List<A> transfers, Function<A, B> step) {
        var results = new ArrayList<B>(transfers.size());
        for (A transfer : transfers) {
            try {
                results.add(step.apply(transfer));
            } catch (ProblemException | TradeException | MalformedException | NotGrantedException mistake) {
                throw ErrorMapper.foreseen(mistake).orElseThrow().at("transfers[" + results.size() + "]");
            }
        }
        return results;
    }
}
