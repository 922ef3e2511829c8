package granary.client.interbank;

import granary.client.sign.Wallet;
import granary.client.trade.ProofBundle;
import granary.client.trade.TradeException;
import granary.client.trade.TradeException.Reason;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signature;
import granary.protocol.crypto.Signer;
import granary.protocol.register.Account;
import granary.protocol.transaction.Authorisation;
import granary.protocol.transaction.Keyring;
import granary.protocol.transaction.Operation.Transfer;
import granary.protocol.transaction.TransactionBody;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Validates and signs, for a route's owner, the payments that untrusted payers want to send by the route. It needs no
 * memory of earlier requests, because every body that it accepts pays the owner as much as it takes. It is not
 * thread-safe.
 */
public final class RouteSigner {
    /** A refusal that ends so tells the payer to try another of the route's keys. Every release says it in these words. */
    static final String LACKS_KEY = " with that key";

    private final RouteTable routes;
    private final Supplier<RouteTable> withdrawn;
    private final ProofBundle proofBundle;
    private final Wallet wallet;
    private final PublicKey key;
    private final List<TransactionBody> admitted = new ArrayList<>();
    private Optional<Signer> signer = Optional.empty();

    /** The proof bundle must be fresh, since the checks depend on the accounts' current keys. */
    public RouteSigner(
            RouteTable routes, Supplier<RouteTable> withdrawn, ProofBundle proofBundle, Wallet wallet, PublicKey key) {
        this.routes = routes;
        this.withdrawn = withdrawn;
        this.proofBundle = proofBundle;
        this.wallet = wallet;
        this.key = key;
    }

    /** Returns the route that the body takes, which must be one of the owner's. It does not read the ledger. */
    public Route routeOf(TransactionBody body) {
        return routes.carrying(body)
                .filter(route -> route.gateway().isEmpty())
                .orElseThrow(() -> withdrawn.get().carrying(body).isPresent()
                        ? declined("its owner has withdrawn that route")
                        : TradeException.lacking(
                                Reason.NO_ROUTE, "that is not one payment by one of this gateway's own routes"));
    }

    /** Adds a body to those that will be signed, or throws {@link TradeException}. */
    public void admit(TransactionBody body, long nowMillis) {
        Route route = routeOf(body);
        Account out = route.requireUsable(proofBundle);
        Transfer payment = Route.paymentIn(body);
        if (body.networkTag() != TransactionBody.networkTag(proofBundle.genesis()) || payment.amount() <= 0) {
            throw declined("a payment must be for this network, and of an amount above 0");
        }
        // A signature that could be kept for later would outlive the check below, and the caller's access token.
        if (body.id().opensMillis(proofBundle.genesis().timing()) > nowMillis) {
            throw TradeException.lacking(Reason.NO_ROUTE, "the payment's window has not opened yet");
        }
        // An account that does not exist yet could be opened under the route's keys, so the look-up throws for that.
        Keyring payersKeys = proofBundle.account(payment.from()).keys();
        route.requireSeparateFrom(payment.from(), payersKeys.keys(), proofBundle);
        // Every key that a body names must sign it. So this body cannot run without the consent of whoever has the
        // paying account now, even if that account is then put under the route's key.
        if (!payersKeys.isSatisfiedBy(body.signers())) {
            // The keys may have just changed, so the payer must not take this refusal for final.
            throw TradeException.lacking(
                    Reason.NO_ROUTE, "the payment must name the present keys of account " + payment.from());
        }
        signer = Optional.of(Stream.of(key)
                .filter(out.keys().keys()::contains)
                .filter(body.signers()::contains)
                .flatMap(wanted -> wallet.signer(route.out(), wanted).stream())
                .findFirst()
                .orElseThrow(() -> TradeException.lacking(
                        Reason.NO_ROUTE, "this gateway does not sign for " + route + LACKS_KEY)));
        admitted.add(body);
    }

    /** Signs the Merkle root of the admitted bodies, in their order. There must be 1 to 128 of them. */
    public Signature sign() {
        return Authorisation.sign(
                        proofBundle.genesis(),
                        signer.orElseThrow(),
                        admitted.stream().map(TransactionBody::hash).toList())
                .getFirst()
                .signature();
    }

    private static TradeException declined(String reason) {
        return new TradeException(Reason.NO_ROUTE, reason);
    }
}
