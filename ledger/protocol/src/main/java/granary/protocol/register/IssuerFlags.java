package granary.protocol.register;

/**
 * What the issuer of an account's asset has set on the account. The flags are bits of the byte that holds the account's
 * status, so that byte is zero exactly if nobody has stopped the account.
 *
 * @param frozen whether no money may enter or leave it
 * @param consentWithdrawn whether it may only pay
 */
public record IssuerFlags(boolean frozen, boolean consentWithdrawn) {
    public static final IssuerFlags NONE = new IssuerFlags(false, false);

    public static final int FROZEN_BIT = 4;
    public static final int WITHDRAWN_BIT = 8;
    public static final int BITS = FROZEN_BIT | WITHDRAWN_BIT;

    static IssuerFlags in(int statusByte) {
        return (statusByte & BITS) == 0
                ? NONE
                : new IssuerFlags((statusByte & FROZEN_BIT) != 0, (statusByte & WITHDRAWN_BIT) != 0);
    }

    int bits() {
        return (frozen ? FROZEN_BIT : 0) | (consentWithdrawn ? WITHDRAWN_BIT : 0);
    }
}
