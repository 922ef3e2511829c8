package granary.gateway.api;

import granary.client.interbank.PaymentRouter;
import granary.client.interbank.Route;
import granary.client.trade.Amounts;
import granary.client.trade.TradeException;
import granary.gateway.access.NotGrantedException;
import granary.gateway.access.Signatories;
import granary.gateway.http.ApiCall;
import granary.gateway.http.ErrorMapper;
import granary.gateway.http.Problem;
import granary.gateway.http.ProblemException;
import granary.gateway.http.RequestFields;
import granary.gateway.keys.BulkOpening;
import granary.protocol.codec.MalformedException;
import granary.protocol.register.Account;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** One transfer, or those of a bulk. A transfer goes by a route if the payee holds another bank's money. */
final class TransfersRequest implements PaymentRequest {
    static final String TRANSFERS = "transfers";

    private final SigningMeans means;
    private final ApiCall call;
    private final List<TransferOrder> orders;
    private final Set<Long> payers;
    private final boolean bulk;

    /** The route of each routed transfer in the last attempt. */
    private final SortedMap<Integer, Route> routed = new TreeMap<>();

    /** Whether, in the last attempt, the bulk may have begun with routes that this gateway does not have. */
    private boolean mayLackRoutes;

    private TransfersRequest(SigningMeans means, ApiCall call, List<TransferOrder> orders, boolean bulk) {
        this.means = means;
        this.call = call;
        this.orders = orders;
        this.bulk = bulk;
        payers = orders.stream().map(TransferOrder::from).collect(Collectors.toSet());
    }

    static TransfersRequest single(SigningMeans means, ApiCall call, RequestFields fields) {
        return new TransfersRequest(means, call, List.of(TransferOrder.read(fields, call.grant())), false);
    }

    static TransfersRequest bulk(SigningMeans means, ApiCall call, JsonNode transfers) {
        List<TransferOrder> orders = BulkItems.read(
                TRANSFERS,
                transfers,
                json -> TransferOrder.read(new RequestFields(json, TransferOrder.FIELDS), call.grant()),
                TransferOrder::labels);
        return new TransfersRequest(means, call, orders, true);
    }

    @Override
    public int size() {
        return orders.size();
    }

    @Override
    public BulkOpening opening() {
        return BulkOpening.of(size(), Signatories.ofTransfersFrom(payers), true);
    }

    @Override
    public Optional<TransactionId> chosenId(int place) {
        return orders.get(place).labels().id();
    }

    @Override
    public SortedMap<Integer, Transaction> sign(SortedMap<Integer, Stamp> stamps, Optional<Begun> begun) {
        List<TransferOrder> open = stamps.keySet().stream().map(orders::get).toList();
        boolean opensBulk = bulk && begun.isEmpty();
        Map<Long, Account> present = means.payers()
                .read(
                        open.stream()
                                .flatMap(order ->
                                        opensBulk ? Stream.of(order.from(), order.to()) : Stream.of(order.from()))
                                .toList(),
                        call);
        var known = new HashMap<Long, PayerReader.Payer>();
        for (int place : stamps.keySet()) {
            orSetAside(
                    List.of(place),
                    Optional.empty(),
                    () -> known.computeIfAbsent(
                            orders.get(place).from(), number -> means.payers().payer(number, present, call)));
        }
        PaymentRouter router = means.router(call);
        mayLackRoutes = begun.filter(rest -> rest.tookRoutes() && !rest.tookAllOf(() -> routesOfAll(router)))
                .isPresent();
        Map<Long, AssetId> payeeAssets = means.scales()
                .assetsOf(
                        open.stream()
                                .filter(_ -> !opensBulk)
                                .filter(order -> mayLackRoutes
                                        || router.hasRoutesFrom(
                                                payer(known, order.from()).asset()))
                                .map(TransferOrder::to)
                                .toList(),
                        call::timeLeft);
        var gate = new PaymentGate(means.services(), call);
        var check = new BulkCheck(present, Map.of(), Map.of(), means.services().proofBundle(call));
        var bodies = new TreeMap<Integer, TransactionBody>();
        routed.clear();
        stamps.forEach((place, stamp) -> orSetAside(List.of(place), begun, () -> {
            TransferOrder order = orders.get(place);
            PayerReader.Payer payer = payer(known, order.from());
            TransactionBody direct = order.body(payer, means.genesis(), gate, stamp);
            AssetId wanted = opensBulk
                    ? order.requirePayable(check, direct, present, router).asset()
                    : payeeAssets.getOrDefault(order.to(), payer.asset());
            router.between(payer.asset(), wanted).ifPresent(taken -> routed.put(place, taken));
            Optional<Route> route = router.find(Route.paymentIn(direct), payer.asset(), wanted);
            if (route.isEmpty() && mayLackRoutes && begun.orElseThrow().tookRoute(payer.asset(), wanted)) {
                throw TradeException.lacking(
                        TradeException.Reason.NO_ROUTE,
                        "this gateway has no route from " + payer.asset() + " to " + wanted);
            }
            bodies.put(place, route.map(taken -> router.through(taken, direct)).orElse(direct));
        }));
        routed.keySet().retainAll(bodies.keySet());
        reserveRoutes(bodies, router, known, begun);
        keepOneLot(bodies, router.newLot(), begun);
        return signedByOwners(bodies, router, known, begun);
    }

    @Override
    public Set<Route> routesTaken() {
        return Set.copyOf(routed.values());
    }

    @Override
    public boolean mayHaveOrigin(long origin) {
        return payers.contains(origin);
    }

    @Override
    public boolean isDoneBy(List<TransactionBody> bodies) {
        Map<Long, AssetId> assets = means.scales().assetsOf(List.copyOf(payers), call::timeLeft);
        return bodies.size() == orders.size()
                && IntStream.range(0, orders.size()).allMatch(place -> {
                    TransferOrder order = orders.get(place);
                    TransactionBody body = bodies.get(place);
                    AssetId asset = assets.get(order.from());
                    return asset != null
                            && order.asset().orElse(asset).equals(asset)
                            && order.labels().areThoseOf(body)
                            && isPayment(body, order, means.scales().scaleOf(asset, call.timeLeft()));
                });
    }

    /** Returns the routes that this gateway has for the whole request, its paid transfers included. */
    private Set<Route> routesOfAll(PaymentRouter router) {
        Map<Long, AssetId> assets = means.scales()
                .assetsOf(
                        orders.stream()
                                .flatMap(order -> Stream.of(order.from(), order.to()))
                                .distinct()
                                .toList(),
                        call::timeLeft);
        return orders.stream()
                .flatMap(order -> {
                    AssetId from = assets.get(order.from());
                    AssetId to = assets.get(order.to());
                    return from == null || to == null ? Stream.empty() : router.between(from, to).stream();
                })
                .collect(Collectors.toSet());
    }

    /**
     * A token that may not read a route's balance must not find it by trying amounts. So this test comes after all others,
     * and what such a token's payer does not have is left for the ledger to refuse.
     */
    private void reserveRoutes(
            SortedMap<Integer, TransactionBody> bodies,
            PaymentRouter router,
            Map<Long, PayerReader.Payer> known,
            Optional<Begun> begun) {
        var funds = new HashMap<Long, Long>();
        routed.forEach((place, route) -> {
            Operation.Transfer payment = Route.paymentIn(Objects.requireNonNull(bodies.get(place)));
            long left = funds.getOrDefault(
                    payment.from(), payer(known, payment.from()).balance());
            boolean mayRead = call.grant().covers(route.out());
            if (payment.amount() > left && !mayRead) {
                return;
            }
            try {
                router.reserve(payment, route);
                funds.put(payment.from(), Math.max(0, left - payment.amount()));
            } catch (TradeException full) {
                bodies.remove(place);
                if (begun.isPresent() && router.fitsAlone(payment, route)) {
                    // The ledger may refuse some of those before it.
                    begun.get().defer(place);
                } else if (begun.isEmpty() && !mayRead) {
                    throw Problem.NO_ROUTE.because("a route cannot carry that much until its owner pays more into it");
                } else {
                    setAside(List.of(place), begun, full);
                }
            }
        });
    }

    private void keepOneLot(
            SortedMap<Integer, TransactionBody> bodies, Predicate<TransactionBody> lot, Optional<Begun> begun) {
        for (int place : routed.keySet()) {
            TransactionBody body = bodies.get(place);
            if (body != null && !lot.test(body)) {
                bodies.remove(place);
                begun.ifPresent(rest -> rest.defer(place));
            }
        }
    }

    /** An owner declines all that it is shown together, though its reason may be one payer. */
    private SortedMap<Integer, Transaction> signedByOwners(
            SortedMap<Integer, TransactionBody> bodies,
            PaymentRouter router,
            Map<Long, PayerReader.Payer> known,
            Optional<Begun> begun) {
        try {
            return signed(bodies, router, known);
        } catch (TradeException declined) {
            if (begun.isEmpty() || declined.reason() != TradeException.Reason.NO_ROUTE) {
                throw declined;
            }
        }
        record Group(@Nullable Route route, long payer) {}
        var groups = new LinkedHashMap<Group, SortedMap<Integer, TransactionBody>>();
        bodies.forEach((place, body) -> groups.computeIfAbsent(
                        new Group(routed.get(place), body.origin()), _ -> new TreeMap<>())
                .put(place, body));
        var signed = new TreeMap<Integer, Transaction>();
        groups.values()
                .forEach(group -> orSetAside(
                        List.copyOf(group.keySet()), begun, () -> signed.putAll(signed(group, router, known))));
        return signed;
    }

    /** Takes a step for some transfers. Once a bulk has begun, trouble with their keys or their route stops only them. */
    private void orSetAside(List<Integer> places, Optional<Begun> begun, Runnable step) {
        try {
            step.run();
        } catch (ProblemException | TradeException | MalformedException | NotGrantedException mistake) {
            setAside(places, begun, mistake);
        }
    }

    private void setAside(List<Integer> places, Optional<Begun> begun, RuntimeException mistake) {
        Route route = routed.get(places.getFirst());
        ProblemException problem = ErrorMapper.foreseen(mistake).orElseThrow();
        boolean local = problem.is(Problem.MISSING_SIGNER)
                || (mistake instanceof TradeException trade && trade.isLocal())
                || (route != null
                        && mayLackRoutes
                        && isRoutes(problem)
                        && begun.filter(rest -> rest.mayHaveTakenAnother(route)).isPresent());
        if (begun.isPresent() && local) {
            places.forEach(place -> begun.get().leave(place, nameOf(place) + ": " + problem.getMessage()));
        } else if (begun.isPresent() && isRoutes(problem)) {
            places.forEach(begun.get()::refuse);
        } else {
            throw bulk ? problem.at(nameOf(places.getFirst())) : problem;
        }
    }

    private SortedMap<Integer, Transaction> signed(
            SortedMap<Integer, TransactionBody> bodies, PaymentRouter router, Map<Long, PayerReader.Payer> known) {
        List<TransactionBody> inOrder = List.copyOf(bodies.values());
        router.ownersOf(inOrder).forEach(owner -> call.share().waitFor(owner.url()));
        Iterator<Transaction> next = router.sign(
                        inOrder, body -> payer(known, body.origin()).signers(), call::timeLeft)
                .iterator();
        var signed = new TreeMap<Integer, Transaction>();
        bodies.keySet().forEach(place -> signed.put(place, next.next()));
        return signed;
    }

    /** A bulk that was once checked whole can later meet these only in the accounts of a route. */
    private static boolean isRoutes(ProblemException problem) {
        return problem.is(Problem.NO_ROUTE) || problem.is(Problem.UNKNOWN_ACCOUNT) || problem.is(Problem.WRONG_ASSET);
    }

    private static boolean isPayment(TransactionBody body, TransferOrder order, int scale) {
        return body.operations().size() <= 2
                && body.operations().stream().allMatch(Operation.Transfer.class::isInstance)
                && Route.paymentIn(body)
                        .equals(new Operation.Transfer(order.from(), order.to(), Amounts.parse(order.amount(), scale)));
    }

    private static PayerReader.Payer payer(Map<Long, PayerReader.Payer> known, long account) {
        return Objects.requireNonNull(known.get(account));
    }

    private static String nameOf(int place) {
        return BulkItems.nameOf(TRANSFERS, place);
    }
}
