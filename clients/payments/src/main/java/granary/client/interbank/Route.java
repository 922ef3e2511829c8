package granary.client.interbank;

import granary.client.sign.Wallet;
import granary.client.trade.ProofBundle;
import granary.client.trade.TradeException;
import granary.client.trade.TradeException.Reason;
import granary.protocol.crypto.PublicKey;
import granary.protocol.register.Account;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Operation.Transfer;
import granary.protocol.transaction.TransactionBody;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * A pair of accounts through which payments pass from one bank's money into another's. Its owner is paid into one
 * account, and pays the same amount out of another.
 *
 * @param in holds {@code from}, the payer's money
 * @param out holds {@code to}, the payee's money. Its balance is the most that the route can carry
 * @param gateway the owner's gateway, which signs for {@code out}. There is none if the keys are at hand
 */
public record Route(long in, AssetId from, long out, AssetId to, Optional<RouteGateway> gateway) {
    /** Checks the accounts for the owner of this wallet, who is to pay by the route, and takes the assets from them. */
    public static Route of(long in, long out, Optional<RouteGateway> gateway, ProofBundle proofBundle, Wallet wallet) {
        AssetId from = proofBundle.account(in).asset();
        AssetId to = proofBundle.account(out).asset();
        if (from.equals(to)) {
            throw new TradeException(Reason.WRONG_ASSET, "both accounts hold " + from + ", which needs no route");
        }
        var route = new Route(in, from, out, to, gateway);
        Account paidOut = route.requireUsable(proofBundle);
        if (gateway.isPresent() && !wallet.signersFor(paidOut).isEmpty()) {
            throw route.unusable(
                    "is no other bank's: this folder has a key of account %d, so it would pay out of your own money"
                            .formatted(out));
        }
        return route;
    }

    /** Returns the payment that a body makes, whether it is one transfer or the two legs of a route. */
    public static Transfer paymentIn(TransactionBody body) {
        var first = (Transfer) body.operations().getFirst();
        return new Transfer(first.from(), ((Transfer) body.operations().getLast()).to(), first.amount());
    }

    public List<Operation> legs(Transfer payment) {
        return List.of(
                new Transfer(payment.from(), in, payment.amount()), new Transfer(out, payment.to(), payment.amount()));
    }

    /** Whether the body is one payment by this route, under an id of the payer's own. A claim commits only its claimant. */
    public boolean carries(TransactionBody body) {
        return hasLegs(body) && body.operations().equals(legs(paymentIn(body)));
    }

    /** Whether the body has the form of a payment by some route: two transfers of one amount, the first from its origin. */
    public static boolean hasLegs(TransactionBody body) {
        return body.ticket() == null
                && body.operations().size() == 2
                && body.operations().getFirst() instanceof Transfer first
                && body.operations().getLast() instanceof Transfer second
                && first.amount() == second.amount()
                && body.origin() == first.from();
    }

    /**
     * Checks the route, and returns the account that pays out. Both accounts must have one owner. Otherwise an attacker
     * who persuades a member to add the route could have that member pay the payee, and keep what the payer paid.
     */
    Account requireUsable(ProofBundle proofBundle) {
        Account paidIn = proofBundle.account(in);
        Account paidOut = proofBundle.account(out);
        if (!paidIn.asset().equals(from) || !paidOut.asset().equals(to)) {
            throw unusable("has an account that holds another asset. Add it again");
        }
        ParExchange.require(from, to, proofBundle);
        if (paidIn.member() != paidOut.member() || !paidIn.keys().equals(paidOut.keys())) {
            throw unusable("needs one owner, but the accounts %d and %d differ in their member or their keys"
                    .formatted(in, out));
        }
        requireNone(in, paidIn.whyCannotBePaid(proofBundle.asset(from)));
        requireNone(out, paidOut.whyCannotPay());
        return paidOut;
    }

    /**
     * A signature covers both legs. So between two banks, a key that signs for both the payer and the route would make
     * whichever of them has it pay for the other.
     */
    void requireSeparateFrom(long payer, Collection<PublicKey> payersKeys, ProofBundle proofBundle) {
        if (!Collections.disjoint(payersKeys, proofBundle.account(out).keys().keys())) {
            throw new TradeException(
                    Reason.NO_ROUTE,
                    "account %d shares a key with the route, so it cannot pay by this request".formatted(payer));
        }
    }

    private void requireNone(long account, Optional<String> obstacle) {
        if (obstacle.isPresent()) {
            throw unusable("cannot be used while its account %d %s".formatted(account, obstacle.get()));
        }
    }

    TradeException unusable(String reason) {
        return new TradeException(Reason.NO_ROUTE, this + " " + reason);
    }

    @Override
    public String toString() {
        return "the route from " + from + " to " + to;
    }
}
