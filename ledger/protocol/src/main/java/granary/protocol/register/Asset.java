package granary.protocol.register;

import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Goods;
import java.math.BigInteger;

/**
 * The register's record of an asset that a member has defined.
 *
 * @param issuer the account whose keys alone can issue and redeem it
 * @param issued the amount issued less what was redeemed: the sum of all its balances and holds, which may be more than
 *     one account can hold
 */
public record Asset(AssetId id, Goods goods, long issuer, BigInteger issued) implements RegisterRecord {
    private static final int ISSUED_BYTES = 16;

    static Asset read(AssetId id, LayoutReader in) {
        return new Asset(id, Goods.read(in), in.i64(), new BigInteger(in.raw(ISSUED_BYTES)));
    }

    @Override
    public RecordKey key() {
        return new RecordKey.OfAsset(id);
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(key())
                .put(goods)
                .i64(issuer)
                .i64(issued.shiftRight(Long.SIZE).longValueExact())
                .i64(issued.longValue());
    }
}
