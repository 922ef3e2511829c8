package granary.cli.pay;

import granary.backoffice.runs.FileRun;
import granary.backoffice.runs.Payment;
import granary.client.interbank.PaymentRouter;
import granary.client.interbank.Route;
import granary.client.trade.TradeException;
import granary.protocol.crypto.Signer;
import granary.protocol.crypto.SignerUnavailableException;
import granary.protocol.genesis.Genesis;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Signs the rows that have been validated, each by its route if it has one. It is thread-safe. */
final class RowSigner {
    private final Genesis genesis;
    private final PaymentRouter router;
    private final Map<Payment, Route> routes = new HashMap<>();
    private final Map<Long, List<Signer>> signersByPayer = new HashMap<>();
    private volatile boolean hasSigned;

    RowSigner(Genesis genesis, PaymentRouter router, List<RowValidator.ValidatedRow> validated) {
        this.genesis = genesis;
        this.router = router;
        for (RowValidator.ValidatedRow row : validated) {
            row.route().ifPresent(route -> routes.put(row.payment(), route));
            signersByPayer.put(row.payment().from(), row.signers());
        }
    }

    boolean hasSigned() {
        return hasSigned;
    }

    List<Transaction> sign(List<FileRun.Order> orders) {
        hasSigned = true;
        if (routes.isEmpty()) {
            return signAll(orders);
        }
        // The router reads routes' accounts on one thread, and their owners sign only so much at once.
        synchronized (router) {
            return signAll(orders);
        }
    }

    private List<Transaction> signAll(List<FileRun.Order> orders) {
        List<TransactionBody> bodies = orders.stream().map(this::body).toList();
        try {
            return router.sign(bodies, body -> Objects.requireNonNull(signersByPayer.get(body.origin())));
        } catch (TradeException declined) {
            // Other rows may have been paid, so this must not be reported as bad input.
            throw new SignerUnavailableException(declined.getMessage() + ". Run this again: nobody is paid twice");
        }
    }

    private TransactionBody body(FileRun.Order order) {
        Payment payment = order.payment();
        List<Signer> signers = Objects.requireNonNull(signersByPayer.get(payment.from()));
        TransactionBody direct = new TransactionBody(
                        TransactionBody.networkTag(genesis),
                        order.id(),
                        payment.from(),
                        signers.stream().map(Signer::publicKey).toList(),
                        List.of(payment.transfer()),
                        payment.reference(),
                        payment.memo())
                .withClaim(order.claim());
        Route route = routes.get(payment);
        return route == null ? direct : router.through(route, direct);
    }
}
