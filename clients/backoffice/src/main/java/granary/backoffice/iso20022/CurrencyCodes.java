package granary.backoffice.iso20022;

import granary.protocol.transaction.AssetId;

/** Maps an asset to the currency code that ISO 20022 messages require. */
public final class CurrencyCodes {
    /** ISO 4217 reserves this code for transactions that involve no currency. */
    private static final String NONE = "XXX";

    private CurrencyCodes() {}

    /**
     * Returns {@code USD} for any member's {@code USD}, and {@code XXX} for an asset whose code is not three letters.
     */
    public static String of(AssetId asset) {
        return asset.code().matches("[A-Z]{3}") ? asset.code() : NONE;
    }
}
