package granary.gateway.api;

import granary.client.interbank.PaymentRouter;
import granary.client.interbank.Route;
import granary.client.trade.Amounts;
import granary.client.trade.TradeException;
import granary.gateway.access.NotGrantedException;
import granary.gateway.access.SpendingTotal;
import granary.gateway.http.ApiCall;
import granary.gateway.http.ErrorMapper;
import granary.gateway.http.Problem;
import granary.gateway.http.ProblemException;
import granary.gateway.http.RequestFields;
import granary.gateway.keys.KeyOutcome;
import granary.protocol.codec.MalformedException;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** One transfer, or those of a bulk. A transfer goes by a route if the payee holds another bank's money. */
final class TransfersRequest implements PaymentRequest {
    private final SigningMeans means;
    private final ApiCall call;
    private final List<TransferOrder> orders;
    private final Set<Long> payers;
    private final boolean bulk;

    private TransfersRequest(SigningMeans means, ApiCall call, List<TransferOrder> orders, boolean bulk) {
        this.means = means;
        this.call = call;
        this.orders = orders;
        this.bulk = bulk;
        payers = orders.stream().map(TransferOrder::from).collect(Collectors.toSet());
    }

    static TransfersRequest single(SigningMeans means, ApiCall call, RequestFields fields) {
        return new TransfersRequest(
                means, call, List.of(TransferOrder.read(fields, means.genesis(), call.grant())), false);
    }

    static TransfersRequest bulk(SigningMeans means, ApiCall call, JsonNode transfers) {
        var orders = new ArrayList<TransferOrder>();
        var given = new HashSet<TransactionId>();
        for (JsonNode json : transfers) {
            try {
                TransferOrder order = TransferOrder.read(
                        new RequestFields(json, TransferOrder.FIELDS), means.genesis(), call.grant());
                if (order.labels().id().filter(id -> !given.add(id)).isPresent()) {
                    throw Problem.BAD_REQUEST.because("an earlier transfer has the same id");
                }
                orders.add(order);
            } catch (ProblemException | TradeException | MalformedException | NotGrantedException mistake) {
                throw ErrorMapper.foreseen(mistake).orElseThrow().at(nameOf(orders.size()));
            }
        }
        return new TransfersRequest(means, call, orders, true);
    }

    @Override
    public int size() {
        return orders.size();
    }

    @Override
    public Set<Long> payers() {
        return payers;
    }

    @Override
    public boolean hasChosenId(int place) {
        return orders.get(place).labels().id().isPresent();
    }

    @Override
    public SortedMap<Integer, Transaction> sign(
            SortedMap<Integer, Stamp> stamps, Optional<BiConsumer<Integer, KeyOutcome.Reason>> withhold) {
        List<TransferOrder> open = stamps.keySet().stream().map(orders::get).toList();
        Map<Long, PayerReader.Payer> known =
                means.payers().of(open.stream().map(TransferOrder::from).toList(), call);
        PaymentRouter router = means.router(call);
        Map<Long, AssetId> payeeAssets = means.scales()
                .assetsOf(
                        open.stream()
                                .filter(order -> router.hasRoutesFrom(
                                        payer(known, order.from()).asset()))
                                .map(TransferOrder::to)
                                .toList(),
                        call::timeLeft);
        var spending = new SpendingTotal(call.grant());
        var bodies = new TreeMap<Integer, TransactionBody>();
        stamps.forEach((place, stamp) -> {
            TransferOrder order = orders.get(place);
            PayerReader.Payer payer = payer(known, order.from());
            try {
                TransactionBody direct =
                        order.body(payer, means.genesis(), spending, stamp.id()).withClaim(stamp.claim());
                bodies.put(
                        place,
                        Optional.ofNullable(payeeAssets.get(order.to()))
                                .flatMap(wanted -> router.admit(Route.paymentIn(direct), payer.asset(), wanted))
                                .map(route -> router.through(route, direct))
                                .orElse(direct));
            } catch (ProblemException | TradeException | MalformedException | NotGrantedException mistake) {
                ProblemException problem = ErrorMapper.foreseen(mistake).orElseThrow();
                if (withhold.isPresent() && problem.is(Problem.MISSING_SIGNER)) {
                    withhold.get().accept(place, KeyOutcome.Reason.MISSING_SIGNER);
                } else if (withhold.isPresent() && isRoutes(problem)) {
                    withhold.get().accept(place, KeyOutcome.Reason.NO_ROUTE);
                } else {
                    throw bulk ? problem.at(nameOf(place)) : problem;
                }
            }
        });
        try {
            return signed(bodies, router, known);
        } catch (TradeException declined) {
            if (withhold.isEmpty() || declined.reason() != TradeException.Reason.NO_ROUTE) {
                throw declined;
            }
            for (int place : List.copyOf(bodies.keySet())) {
                if (!router.ownersOf(List.of(bodies.get(place))).isEmpty()) {
                    bodies.remove(place);
                    withhold.get().accept(place, KeyOutcome.Reason.NO_ROUTE);
                }
            }
            return signed(bodies, router, known);
        }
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
        return "transfers[" + place + "]";
    }
}
