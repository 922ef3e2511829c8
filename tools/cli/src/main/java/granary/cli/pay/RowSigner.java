package granary.cli.pay;

import granary.backoffice.runs.FileRun;
import granary.backoffice.runs.Payment;
import granary.client.interbank.PaymentRouter;
import granary.client.interbank.Route;
import granary.client.trade.TradeException;
import granary.protocol.batch.BatchBytes;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signer;
import granary.protocol.crypto.SignerUnavailableException;
import granary.protocol.genesis.Genesis;
import granary.protocol.transaction.Authorisation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** Signs the rows that have been validated, each by its route if it has one. It is thread-safe. */
final class RowSigner {
    /** With fewer rows under each, the further signatures would cost more than the shorter paths save. */
    private static final int FEWEST_ROWS = 4;

    private final Genesis genesis;
    private final PaymentRouter router;
    private final Map<Payment, Route> routes;
    private final Map<Long, List<Signer>> signersByPayer;
    private final boolean mayStall;
    private volatile boolean hasSigned;

    RowSigner(Genesis genesis, PaymentRouter router, RowValidator.Validated validated) {
        this.genesis = genesis;
        this.router = router;
        routes = validated.routes();
        signersByPayer = validated.signersByPayer();
        mayStall = signersByPayer.values().stream().flatMap(List::stream).anyMatch(Signer::mayStall);
    }

    boolean hasSigned() {
        return hasSigned;
    }

    /** Returns the transactions in any order. */
    List<Transaction> sign(List<FileRun.Order> orders) {
        hasSigned = true;
        if (routes.isEmpty()) {
            return mayStall ? signAll(orders) : signLightly(orders);
        }
        // The router reads routes' accounts on one thread, and their owners sign only so much at once.
        synchronized (router) {
            return signAll(orders);
        }
    }

    /** Keys in memory sign cheaply. So where it is possible, their trees are small enough for a row to weigh one unit. */
    private List<Transaction> signLightly(List<FileRun.Order> orders) {
        Map<List<PublicKey>, List<TransactionBody>> bySigners =
                orders.stream().map(this::body).collect(Collectors.groupingBy(TransactionBody::signers));
        var signed = new ArrayList<Transaction>(orders.size());
        for (List<TransactionBody> bodies : bySigners.values()) {
            List<Signer> signers = signersOf(bodies.getFirst().origin());
            bodies.stream()
                    .gather(Gatherers.windowFixed(rowsPerSignature(bodies)))
                    .forEach(some -> signed.addAll(Transaction.signTogether(genesis, some, signers)));
        }
        return signed;
    }

    /** The claim's path needs the other half of the room. */
    private static int rowsPerSignature(List<TransactionBody> bodies) {
        TransactionBody longest = Collections.max(
                bodies,
                Comparator.comparingInt(
                        body -> body.reference().length() + body.memo().length()));
        int fitting = Authorisation.bodiesWithPathsOf(BatchBytes.roomIn(longest) / 2);
        return fitting < FEWEST_ROWS ? Authorisation.MAX_BODIES : fitting;
    }

    private List<Signer> signersOf(long payer) {
        return Objects.requireNonNull(signersByPayer.get(payer));
    }

    private List<Transaction> signAll(List<FileRun.Order> orders) {
        List<TransactionBody> bodies = orders.stream().map(this::body).toList();
        try {
            return router.sign(bodies, body -> signersOf(body.origin()));
        } catch (TradeException declined) {
            // Other rows may have been paid, so this must not be reported as bad input.
            throw new SignerUnavailableException(declined.getMessage() + ". Run this again: nobody is paid twice");
        }
    }

    private TransactionBody body(FileRun.Order order) {
        Payment payment = order.payment();
        List<Signer> signers = signersOf(payment.from());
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
