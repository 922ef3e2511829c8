package granary.client.interbank;

import granary.client.keys.TimedSigning;
import granary.client.sign.SharedSigning;
import granary.client.sign.Wallet;
import granary.client.trade.ProofBundle;
import granary.client.trade.TradeException;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signer;
import granary.protocol.register.Account;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Operation.Transfer;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Routes a payer's payments into other banks' money, and collects their signatures. An instance serves one request, on
 * one thread, but any number of threads may sign payments that take no route.
 */
public final class PaymentRouter {
    /**
     * Larger requests take turns at an owner. It signs only so much that has not run, and several that were signed side
     * by side could use all that up before any was whole.
     */
    private static final int MAX_WITHOUT_TURN = 1024;

    /** An owner signs apart for each set of signers, and refuses after a few thousand signatures that have not run. */
    private static final int SIGNER_SETS_PER_LOT = 256;

    /** An owner takes a block for each signature that it counts against a daily limit, so it is asked for several at once. */
    private static final int SIGNATURES_AT_ONCE = 8;

    private final RouteTable routes;
    private final ProofBundle proofBundle;
    private final Wallet wallet;
    private final Map<Route, Long> admitted = new HashMap<>();
    private final Set<RouteKey> lackedByOwners = ConcurrentHashMap.newKeySet();

    private record RouteKey(Route route, PublicKey key) {}

    public PaymentRouter(RouteTable routes, ProofBundle proofBundle, Wallet wallet) {
        this.routes = routes;
        this.proofBundle = proofBundle;
        this.wallet = wallet;
    }

    /** Whether a payment in this asset may have a route, so that its payee's asset is worth looking up. */
    public boolean hasRoutesFrom(AssetId asset) {
        return routes.all().stream().anyMatch(route -> route.from().equals(asset));
    }

    /**
     * Returns the route between these assets, if there is one, and counts the payment against the route's liquidity.
     * The ledger would refuse one payment too many, but could not say that it was the route, and not the payer, that
     * had too little.
     */
    public Optional<Route> admit(Transfer payment, AssetId from, AssetId to) {
        Optional<Route> found = find(payment, from, to);
        found.ifPresent(route -> reserve(payment, route));
        return found;
    }

    /** Returns the route between these assets, without checking it. */
    public Optional<Route> between(AssetId from, AssetId to) {
        return routes.between(from, to);
    }

    /** Whether the route could carry the payment if it had no other to carry. */
    public boolean fitsAlone(Transfer payment, Route route) {
        return payment.amount() <= proofBundle.account(route.out()).balance();
    }

    /** Takes the first step of {@link #admit}, which does not depend on the route's balance. */
    public Optional<Route> find(Transfer payment, AssetId from, AssetId to) {
        Optional<Route> found = routes.between(from, to);
        found.ifPresent(route -> admit(payment, route));
        return found;
    }

    /** Replaces a body's one transfer by the route's two legs. The id, the reference, the memo and the claim stay. */
    public TransactionBody through(Route route, TransactionBody direct) {
        return through(route, direct, direct.signers());
    }

    private TransactionBody through(Route route, TransactionBody direct, List<PublicKey> payersKeys) {
        return new TransactionBody(
                direct.networkTag(),
                direct.id(),
                direct.origin(),
                Stream.concat(payersKeys.stream(), ownersKeys(route).stream())
                        .distinct()
                        .toList(),
                route.legs(Route.paymentIn(direct)),
                direct.reference(),
                direct.memo(),
                direct.claim());
    }

    /** Returns the other banks' gateways that must sign any of these bodies, in the order of their addresses. */
    public List<RouteGateway> ownersOf(List<TransactionBody> bodies) {
        return bodies.stream()
                .flatMap(body -> routes.carrying(body).flatMap(Route::gateway).stream())
                .distinct()
                .sorted(Comparator.comparing(RouteGateway::url))
                .toList();
    }

    /** Returns a new lot, which takes bodies while their routes' owners can sign them all. The others must wait until it has run. */
    public Predicate<TransactionBody> newLot() {
        var lots = new HashMap<Route, Set<List<PublicKey>>>();
        return body -> routes.carrying(body)
                .filter(route -> route.gateway().isPresent())
                .map(route -> lots.computeIfAbsent(route, _ -> new HashSet<>()))
                .map(lot ->
                        lot.contains(body.signers()) || (lot.size() < SIGNER_SETS_PER_LOT && lot.add(body.signers())))
                .orElse(true);
    }

    /** Signs plain transfers and routed ones, and returns them in the order given. */
    public List<Transaction> sign(List<TransactionBody> bodies, Function<TransactionBody, List<Signer>> payersOf) {
        return sign(bodies, payersOf, this::maxWait);
    }

    /**
     * Signs as above, and gives the routes' owners no more than the time that is left. Together they never get more
     * than half of an id's window, or a slow one could have all the payments expire.
     */
    public List<Transaction> sign(
            List<TransactionBody> bodies,
            Function<TransactionBody, List<Signer>> payersOf,
            Supplier<Duration> timeLeft) {
        long endNanos = System.nanoTime() + maxWait().toNanos();
        Supplier<Duration> left =
                () -> Collections.min(List.of(timeLeft.get(), Duration.ofNanos(endNanos - System.nanoTime())));
        Supplier<List<Transaction>> signing =
                () -> signWithOwnersKeys(bodies, body -> TimedSigning.within(payersOf.apply(body), timeLeft), left);
        if (bodies.size() > MAX_WITHOUT_TURN) {
            for (RouteGateway owner : ownersOf(bodies)) {
                Supplier<List<Transaction>> inner = signing;
                signing = () -> owner.inTurn(left.get(), inner);
            }
        }
        return signing.get();
    }

    private Duration maxWait() {
        return Duration.ofMillis(proofBundle.genesis().timing().idWindowMillis() / 2);
    }

    /** A body names its signers, and only a refusal shows which of a route's keys its owner's gateway lacks. */
    private List<Transaction> signWithOwnersKeys(
            List<TransactionBody> bodies,
            Function<TransactionBody, List<Signer>> payersOf,
            Supplier<Duration> timeLeft) {
        while (true) {
            int lacked = lackedByOwners.size();
            try {
                return signDoubtfulFirst(
                        lacked == 0
                                ? bodies
                                : bodies.stream()
                                        .map(body -> withOwnersKeys(body, payersOf.apply(body)))
                                        .toList(),
                        payersOf,
                        timeLeft);
            } catch (TradeException declined) {
                if (lackedByOwners.size() == lacked
                        || !lackedByOwners.stream().map(RouteKey::route).allMatch(this::hasEnoughKeys)) {
                    lackedByOwners.clear();
                    throw declined;
                }
            }
        }
    }

    private TransactionBody withOwnersKeys(TransactionBody body, List<Signer> payers) {
        return routes.carrying(body)
                .map(route -> through(
                        route, body, payers.stream().map(Signer::publicKey).toList()))
                .orElse(body);
    }

    /**
     * One owner's failure wastes what the others have signed, and they sign only so much that never runs. So the owner
     * that failed last is asked first.
     */
    private List<Transaction> signDoubtfulFirst(
            List<TransactionBody> bodies,
            Function<TransactionBody, List<Signer>> payersOf,
            Supplier<Duration> timeLeft) {
        long[] failedNanos = bodies.stream()
                .mapToLong(body -> routes.carrying(body)
                        .flatMap(Route::gateway)
                        .map(RouteGateway::failedNanos)
                        .orElse(Long.MIN_VALUE))
                .toArray();
        List<Integer> places = IntStream.range(0, bodies.size())
                .boxed()
                .sorted(Comparator.<Integer>comparingLong(place -> failedNanos[place])
                        .reversed())
                .toList();
        Iterator<Transaction> next = signGroups(places.stream().map(bodies::get).toList(), payersOf, timeLeft)
                .iterator();
        var signed = new Transaction[bodies.size()];
        places.forEach(place -> signed[place] = next.next());
        return List.of(signed);
    }

    private List<Transaction> signGroups(
            List<TransactionBody> bodies,
            Function<TransactionBody, List<Signer>> payersOf,
            Supplier<Duration> timeLeft) {
        Function<List<TransactionBody>, List<Signer>> signersOf = group -> {
            TransactionBody first = group.getFirst();
            var signers = new ArrayList<>(payersOf.apply(first));
            routes.carrying(first)
                    .filter(route -> route.gateway().isPresent())
                    .ifPresent(route -> route.requireSeparateFrom(
                            first.origin(),
                            signers.stream().map(Signer::publicKey).toList(),
                            proofBundle));
            for (PublicKey key :
                    first.signers().subList(signers.size(), first.signers().size())) {
                signers.add(ownersSigner(routes.carrying(first).orElseThrow(), key, group, timeLeft));
            }
            return signers;
        };
        int atOnce = bodies.size() == 1 || ownersOf(bodies).isEmpty() ? 1 : SIGNATURES_AT_ONCE;
        // Two routes may have the same keys, but each has a gateway and a token of its own.
        return SharedSigning.signGroups(proofBundle.genesis(), bodies, routes::carrying, signersOf, atOnce);
    }

    private void admit(Transfer payment, Route route) {
        var _ = route.requireUsable(proofBundle);
        if (!hasEnoughKeys(route)) {
            throw TradeException.lacking(
                    TradeException.Reason.NO_ROUTE,
                    route
                            + " needs the keys of account %d. Add it again, with its owner's --gateway"
                                    .formatted(route.out()));
        }
        if (payment.from() == route.in() || payment.to() == route.out()) {
            throw route.unusable("cannot carry a payment from or to its own account");
        }
    }

    /** Counts the payment against the balance of a route that {@link #find} has returned. */
    public void reserve(Transfer payment, Route route) {
        if (payment.amount() > proofBundle.account(route.out()).balance() - admitted.getOrDefault(route, 0L)) {
            throw route.unusable(
                    "cannot carry that much until its owner pays more into account %d. See: granary route list"
                            .formatted(route.out()));
        }
        admitted.merge(route, Math.max(0, payment.amount()), Long::sum);
    }

    private boolean hasEnoughKeys(Route route) {
        return ownersKeys(route).size()
                >= proofBundle.account(route.out()).keys().threshold();
    }

    private List<PublicKey> ownersKeys(Route route) {
        Account out = proofBundle.account(route.out());
        return route.gateway().isPresent()
                ? out.keys().keys().stream()
                        .filter(key -> !lackedByOwners.contains(new RouteKey(route, key)))
                        .limit(out.keys().threshold())
                        .toList()
                : wallet.signersFor(out).stream().map(Signer::publicKey).toList();
    }

    private Signer ownersSigner(Route route, PublicKey key, List<TransactionBody> bodies, Supplier<Duration> timeLeft) {
        return route.gateway()
                .map(gateway ->
                        gateway.signerOf(key, bodies, timeLeft, () -> lackedByOwners.add(new RouteKey(route, key))))
                .orElseGet(() -> wallet.signer(route.out(), key).orElseThrow());
    }
}
