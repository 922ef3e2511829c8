package granary.gateway.api;

import granary.client.interbank.PaymentRouter;
import granary.client.interbank.Route;
import granary.gateway.http.ApiCall;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * Routes a request's transfers through a correspondent bank where the payee holds another bank's money.
 *
 * @param payeeAssets the asset of each payee that exists, and whose payer has any route
 */
record RequestRouting(PaymentRouter router, Function<Long, PayerReader.Payer> payerOf, Map<Long, AssetId> payeeAssets) {
    /** A transfer that has no route is returned unchanged, and the ledger decides its outcome. */
    TransactionBody route(TransactionBody direct, KeyIds ids) {
        Operation.Transfer payment = Route.paymentIn(direct);
        return Optional.ofNullable(payeeAssets.get(payment.to()))
                .flatMap(wanted -> router.admit(
                        payment,
                        payerOf.apply(payment.from()).asset(),
                        wanted,
                        route -> ids.ranBefore(() -> router.through(route, direct))))
                .map(route -> router.through(route, direct))
                .orElse(direct);
    }

    List<Transaction> sign(ApiCall call, List<TransactionBody> bodies) {
        router.ownersOf(bodies).forEach(owner -> call.share().waitFor(owner.url()));
        return router.sign(bodies, body -> payerOf.apply(body.origin()).signers(), call::timeLeft);
    }
}
