package granary.cli.settle;

import granary.client.trade.Amounts;
import granary.protocol.transaction.AssetId;
import java.math.BigInteger;

/** A whole number that is given without its asset. If the asset has a scale, it may mean whole units or minor ones. */
final class BareAmount {
    private BareAmount() {}

    /** Names both meanings, and the options that say each. */
    static String ambiguity(BigInteger number, AssetId asset, int scale) {
        return "--amount %s is ambiguous, since %s has %d decimal places. Write --amount %s --asset %s, or --amount %s --asset %s"
                .formatted(
                        number,
                        asset,
                        scale,
                        Amounts.format(number.multiply(BigInteger.TEN.pow(scale)), scale),
                        asset,
                        Amounts.format(number, scale),
                        asset);
    }
}
