package granary.gateway.api;

import granary.client.interbank.Route;
import granary.gateway.keys.BulkOpening;
import granary.protocol.keys.Claim;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Supplier;

/** A request's body, read as far as that needs no ledger. Its transactions are named by their places in it. */
interface PaymentRequest {
    /** What one attempt puts in one transaction. The id is for a transaction whose caller has chosen none. */
    record Stamp(TransactionId id, Claim claim) {}

    /** A bulk that has begun, whose transfers each stand alone. */
    interface Begun {
        boolean tookRoutes();

        /** Whether a bulk with too many routes for the two questions below took exactly these. */
        boolean tookAllOf(Supplier<Set<Route>> routes);

        boolean mayHaveTakenAnother(Route route);

        boolean tookRoute(AssetId from, AssetId to);

        /** Ends the transfer for good, since the ledger or the route's owner shows that its route cannot carry it. */
        void refuse(int place);

        /** Leaves the transaction to a gateway that has what this one lacks. The words name its place. */
        void leave(int place, String lack);

        /** Keeps the transfer until those that are signed now have run. */
        void defer(int place);
    }

    int size();

    /** Returns the note that opens the request as a bulk. It tells who signs the transactions that were signed last. */
    BulkOpening opening();

    Optional<TransactionId> chosenId(int place);

    /**
     * Reads the ledger, and signs a transaction for each place that it can.
     *
     * @param begun is told of each place that cannot be signed. If it is empty, the first such mistake is thrown
     */
    SortedMap<Integer, Transaction> sign(SortedMap<Integer, Stamp> stamps, Optional<Begun> begun);

    /** Returns the routes of the transactions that were signed last. */
    default Set<Route> routesTaken() {
        return Set.of();
    }

    /** Whether a transaction with this origin could have been made for the request. */
    boolean mayHaveOrigin(long origin);

    /** Whether these bodies do exactly what the request asks, whatever their ids, keys and routes. */
    boolean isDoneBy(List<TransactionBody> bodies);
}
