package granary.protocol.genesis;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.MalformedException;
import granary.protocol.codec.Reader;
import granary.protocol.codec.Writer;
import granary.protocol.crypto.Domain;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.PublicKey;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** The accounts that exist at height 0, packed flat because there are millions. Genesis pins them by hash. */
public record OpeningAccounts(Bytes packed) {
    public static final int ACCOUNT_BYTES = 2 + PublicKey.BYTES + 8;

    /** What genesis says of the opening accounts. */
    public record Pin(int count, Hash hash) implements Encodable {
        @Override
        public void write(Writer out) {
            out.i32(count).put(hash);
        }
    }

    public record Opening(int member, PublicKey key, long balance) implements Encodable {
        public Opening {
            MalformedException.require(balance >= 0, "an opening balance cannot be negative");
        }

        @Override
        public void write(Writer out) {
            out.u16(member).put(key).i64(balance);
        }
    }

    public OpeningAccounts {
        MalformedException.require(packed.length() % ACCOUNT_BYTES == 0, "the opening accounts are cut short");
    }

    public static OpeningAccounts of(List<Opening> accounts) {
        var out = new Writer(Math.multiplyExact(accounts.size(), ACCOUNT_BYTES));
        return new OpeningAccounts(Bytes.wrap(out.each(accounts).toArray()));
    }

    public int count() {
        return packed.length() / ACCOUNT_BYTES;
    }

    public Opening get(int account) {
        int offset = Objects.checkIndex(account, count()) * ACCOUNT_BYTES;
        var in = new Reader(Arrays.copyOfRange(packed.array(), offset, offset + ACCOUNT_BYTES));
        return new Opening(in.u16(), PublicKey.read(in), in.i64());
    }

    public Pin pin() {
        return new Pin(count(), Domain.OPENING_ACCOUNTS.hash(packed.array()));
    }
}
