package granary.client.interbank;

import granary.client.trade.ProofBundle;
import granary.client.trade.TradeException;
import granary.client.trade.TradeException.Reason;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Goods;

/** Checks that two issuers' assets are the same currency and scale, so that they can be exchanged at par. */
public final class ParExchange {
    private ParExchange() {}

    public static boolean holds(AssetId one, AssetId other, ProofBundle proofBundle) {
        return one.code().equals(other.code())
                && proofBundle.asset(one).goods() instanceof Goods.Currency
                && proofBundle.asset(other).goods() instanceof Goods.Currency
                && proofBundle.scale(one) == proofBundle.scale(other);
    }

    static void require(AssetId one, AssetId other, ProofBundle proofBundle) {
        if (!holds(one, other, proofBundle)) {
            throw new TradeException(
                    Reason.WRONG_ASSET,
                    "%s and %s are not one currency with one scale. To exchange them, draft a trade"
                            .formatted(one, other));
        }
    }
}
