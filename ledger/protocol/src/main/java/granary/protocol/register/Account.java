package granary.protocol.register;

import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;
import granary.protocol.transaction.AccountStatus;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Keyring;

/**
 * The register's record of an account, whether it was founded in genesis or opened later.
 *
 * @param issuer whether its keys govern an asset, in which case it can never be closed
 * @param balance what it can spend
 * @param held what its holds have set aside, apart from the balance
 * @param entries the hash of its latest entry; zero before the first
 */
public record Account(
        long number,
        int member,
        AssetId asset,
        AccountStatus status,
        boolean issuer,
        Keyring keys,
        long balance,
        long held,
        Hash entries)
        implements RegisterRecord {
    static Account read(long number, LayoutReader in) {
        return new Account(
                number,
                in.u16(),
                AssetId.read(in),
                AccountStatus.read(in),
                in.flag(),
                Keyring.read(in),
                in.i64(),
                in.i64(),
                Hash.read(in));
    }

    @Override
    public RecordKey key() {
        return new RecordKey.OfAccount(number);
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(key()).u16(member).put(asset).u8(status.code()).flag(issuer).put(keys);
        out.i64(balance).i64(held).put(entries);
    }
}
