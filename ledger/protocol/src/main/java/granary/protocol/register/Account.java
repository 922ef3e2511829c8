package granary.protocol.register;

import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;
import granary.protocol.transaction.AccountStatus;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Keyring;
import java.util.Optional;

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
        Hash entries,
        IssuerFlags issuerFlags)
        implements RegisterRecord {
    /** Creates an account on which its asset's issuer has set nothing. */
    public Account(
            long number,
            int member,
            AssetId asset,
            AccountStatus status,
            boolean issuer,
            Keyring keys,
            long balance,
            long held,
            Hash entries) {
        this(number, member, asset, status, issuer, keys, balance, held, entries, IssuerFlags.NONE);
    }

    static Account read(long number, LayoutReader in) {
        int member = in.u16();
        AssetId asset = AssetId.read(in);
        int status = in.u8();
        return new Account(
                number,
                member,
                asset,
                AccountStatus.ofCode(status & ~IssuerFlags.BITS),
                in.flag(),
                Keyring.read(in),
                in.i64(),
                in.i64(),
                Hash.read(in),
                IssuerFlags.in(status));
    }

    /** Says what keeps the account from paying, in words that follow its name. */
    public Optional<String> whyCannotPay() {
        if (status != AccountStatus.OPEN) {
            return Optional.of("is " + status);
        }
        return issuerFlags.frozen() ? Optional.of("is frozen by the issuer of " + asset) : Optional.empty();
    }

    /** Says what keeps the account from being paid, in words that follow its name. The record is that of its asset. */
    public Optional<String> whyCannotBePaid(Asset record) {
        return whyCannotPay()
                .or(() -> record.consentsTo(this)
                        ? Optional.empty()
                        : Optional.of("lacks the consent of the issuer of " + asset));
    }

    @Override
    public RecordKey key() {
        return new RecordKey.OfAccount(number);
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(key())
                .u16(member)
                .put(asset)
                .u8(status.code() | issuerFlags.bits())
                .flag(issuer)
                .put(keys);
        out.i64(balance).i64(held).put(entries);
    }
}
