package granary.protocol.register;

import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Consent;
import granary.protocol.transaction.Goods;
import granary.protocol.transaction.IssuerPowers;
import granary.protocol.transaction.Operation;
import java.math.BigInteger;

/**
 * The register's record of an asset that a member has defined.
 *
 * @param issuer the account whose keys alone can issue and redeem it
 * @param issued the amount issued less what was redeemed: the sum of all its balances and holds, which may be more than
 *     one account can hold
 */
public record Asset(
        AssetId id, Goods goods, long issuer, BigInteger issued, IssuerPowers powers, AssetConsents consents)
        implements RegisterRecord {
    private static final int ISSUED_BYTES = 16;

    public Asset {
        MalformedException.require(
                powers.consent() || consents.equals(AssetConsents.OPEN),
                "only the power of consent gives an asset consents");
    }

    /** Creates an asset over whose holders the issuer has no power. */
    public Asset(AssetId id, Goods goods, long issuer, BigInteger issued) {
        this(id, goods, issuer, issued, IssuerPowers.NONE, AssetConsents.OPEN);
    }

    public static Asset definedBy(Operation.DefineAsset definition) {
        return new Asset(
                definition.asset(),
                definition.goods(),
                definition.issuer(),
                BigInteger.ZERO,
                definition.powers(),
                AssetConsents.OPEN.withRestricted(definition.powers().consent()));
    }

    static Asset read(AssetId id, LayoutReader in) {
        IssuerPowers powers = IssuerPowers.read(in);
        AssetConsents consents = powers.consent() ? AssetConsents.read(in) : AssetConsents.OPEN;
        return new Asset(id, Goods.read(in), in.i64(), new BigInteger(in.raw(ISSUED_BYTES)), powers, consents);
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
        return new Asset(id, goods, issuer, other, powers, consents);
    }

    public Asset withConsents(AssetConsents other) {
        return new Asset(id, goods, issuer, issued, powers, other);
    }

    @Override
    public RecordKey key() {
        return new RecordKey.OfAsset(id);
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(key()).put(powers);
        if (powers.consent()) {
            out.put(consents);
        }
        out.put(goods)
                .i64(issuer)
                .i64(issued.shiftRight(Long.SIZE).longValueExact())
                .i64(issued.longValue());
    }
}
