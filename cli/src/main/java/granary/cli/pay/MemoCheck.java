package granary.cli.pay;

import granary.client.interbank.PaymentRouter;
import granary.client.interbank.RouteTable;
import granary.client.journal.ForgottenTransaction;
import granary.client.sign.Wallet;
import granary.client.trade.ProofBundle;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signer;
import granary.protocol.transaction.TransactionBody;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Proves which memo a forgotten transaction had. An entry shows none, so the body is made again and its hash compared.
 * That fails for the true memo too, if the payer's keys or the route have changed since.
 */
final class MemoCheck {
    private record Means(Wallet wallet, RouteTable routes) {}

    private final ProofBundle ledger;
    private final Supplier<Means> reader;
    private final Map<Long, List<PublicKey>> keysByPayer = new HashMap<>();
    private @Nullable Means means;

    /** The wallet and the routes are read only if a memo has to be checked. */
    MemoCheck(ProofBundle ledger, Supplier<Wallet> wallet, Supplier<RouteTable> routes) {
        this.ledger = ledger;
        reader = () -> new Means(wallet.get(), routes.get());
    }

    boolean isOf(ForgottenTransaction forgotten, Payment payment) {
        List<PublicKey> keys = keysByPayer.computeIfAbsent(payment.from(), this::keysOf);
        if (keys.isEmpty()) {
            return false;
        }
        var direct = new TransactionBody(
                TransactionBody.networkTag(ledger.genesis()),
                forgotten.key().id(),
                payment.from(),
                keys,
                List.of(payment.transfer()),
                payment.reference(),
                payment.memo());
        TransactionBody body = forgotten.entry().step() == 0 ? direct : routed(direct, payment);
        return body.hash().equals(forgotten.key().bodyHash());
    }

    private List<PublicKey> keysOf(long payer) {
        return means().wallet().signersFor(ledger.account(payer)).stream()
                .map(Signer::publicKey)
                .toList();
    }

    private TransactionBody routed(TransactionBody direct, Payment payment) {
        RouteTable routes = means().routes();
        return routes.between(
                        ledger.account(payment.from()).asset(),
                        ledger.account(payment.to()).asset())
                .map(route -> new PaymentRouter(routes, ledger, means().wallet()).through(route, direct))
                .orElse(direct);
    }

    private Means means() {
        if (means == null) {
            means = reader.get();
        }
        return means;
    }
}
