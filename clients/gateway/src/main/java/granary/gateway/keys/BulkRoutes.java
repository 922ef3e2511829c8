package granary.gateway.keys;

import granary.client.interbank.Route;
import granary.client.keys.KeyView;
import granary.protocol.keys.Claim;
import granary.protocol.keys.PaymentKey;
import granary.protocol.transaction.AssetId;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The routes that a bulk took when it was opened, kept as guards of its opening. A gateway that lacks one of them must not
 * send that transfer directly, or the ledger would refuse for good what a sibling can pay.
 */
public record BulkRoutes(RequestNames names, PaymentKey bulk) {
    private static final String SOME = "some";
    private static final String TOO_MANY = "too many";

    public List<PaymentKey> guardsFor(Set<Route> routes) {
        if (routes.isEmpty()) {
            return List.of();
        }
        Stream<String> each = 2 * routes.size() > Claim.MAX_KEYS - 2
                ? Stream.of(TOO_MANY, nameOf(routes))
                : routes.stream().flatMap(route -> Stream.of(nameOf(route.from(), route.to()), nameOf(route)));
        return Stream.concat(Stream.of(SOME), each)
                .map(name -> names.route(bulk, name))
                .toList();
    }

    public boolean tookAny(KeyView view) {
        return has(view, SOME);
    }

    /** Whether the bulk took more routes than its opening could name one by one, and they were exactly these. */
    public boolean tookAllOf(KeyView view, Supplier<Set<Route>> routes) {
        return has(view, TOO_MANY) && has(view, nameOf(routes.get()));
    }

    public boolean mayHaveTaken(KeyView view, AssetId from, AssetId to) {
        return !from.equals(to) && (has(view, nameOf(from, to)) || has(view, TOO_MANY));
    }

    /** Whether the bulk may have begun with other accounts between these assets. */
    public boolean mayHaveTakenAnother(KeyView view, Route route) {
        return tookAny(view) && !has(view, nameOf(route));
    }

    private boolean has(KeyView view, String name) {
        return view.find(names.route(bulk, name)).isPresent();
    }

    private static String nameOf(AssetId from, AssetId to) {
        return from + " " + to;
    }

    private static String nameOf(Set<Route> routes) {
        return routes.stream().map(BulkRoutes::nameOf).sorted().collect(Collectors.joining(", ", "all of ", ""));
    }

    private static String nameOf(Route route) {
        return route.in() + " " + route.out();
    }
}
