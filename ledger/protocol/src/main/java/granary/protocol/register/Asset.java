package granary.protocol.register;

import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Consent;
import granary.protocol.transaction.Goods;
import granary.protocol.transaction.Operation;
import java.math.BigInteger;

/**
 * The register's record of an asset that a member has defined.
 *
 * @param issuer the account whose keys alone can issue and redeem it
 * @param issued the amount issued less what was redeemed: the sum of all its balances and holds, which may be more than
 *     one account can hold
 */
public record Asset(AssetId id, Goods goods, long issuer, BigInteger issued, AssetConsents consents)
        implements RegisterRecord {
    private static final int ISSUED_BYTES = 16;

    /** Creates an asset that is open to every member. */
    public Asset(AssetId id, Goods goods, long issuer, BigInteger issued) {
        this(id, goods, issuer, issued, AssetConsents.OPEN);
    }

    public static Asset definedBy(Operation.DefineAsset definition) {
        return new Asset(
                definition.asset(),
                definition.goods(),
                definition.issuer(),
                BigInteger.ZERO,
                AssetConsents.OPEN.withRestricted(definition.restricted()));
    }

    static Asset read(AssetId id, LayoutReader in) {
        AssetConsents consents = AssetConsents.read(in);
        return new Asset(id, Goods.read(in), in.i64(), new BigInteger(in.raw(ISSUED_BYTES)), consents);
    }

    /** Whether the issuer's signature is what decides if this member may open an account. */
    public boolean needsIssuerToOpen(int member) {
        return consents.restricted() && member != id.member() && consents.to(member) == Consent.UNSET;
    }

    /** An account in this asset has the issuer's consent until that is withdrawn from it, or from its member. */
    public boolean consentsTo(Account account) {
        return !account.issuerFlags().consentWithdrawn() && consents.to(account.member()) != Consent.WITHDRAWN;
    }

    public Asset withIssued(BigInteger other) {
        return new Asset(id, goods, issuer, other, consents);
    }

    public Asset withConsents(AssetConsents other) {
        return new Asset(id, goods, issuer, issued, other);
    }

    @Override
    public RecordKey key() {
        return new RecordKey.OfAsset(id);
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(key())
                .put(consents)
                .put(goods)
                .i64(issuer)
                .i64(issued.shiftRight(Long.SIZE).longValueExact())
                .i64(issued.longValue());
    }
}
