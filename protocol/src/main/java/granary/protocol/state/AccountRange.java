package granary.protocol.state;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.MalformedException;
import granary.protocol.codec.Reader;
import granary.protocol.codec.Writer;

/** The accounts under one node of the accounts tree: {@code 2^level} of them, starting at {@code index * 2^level}. */
public record AccountRange(int level, long index) implements Encodable {
    public static final int MAX_LEVEL = 12;

    public AccountRange {
        MalformedException.require(level >= 0 && level <= MAX_LEVEL, "a range has at most 4096 accounts");
        MalformedException.require(index >= 0 && index <= Long.MAX_VALUE >> level, "no such range of accounts");
    }

    public static AccountRange of(long account) {
        return new AccountRange(0, account);
    }

    public static AccountRange read(Reader in) {
        return new AccountRange(in.u8(), in.i64());
    }

    public long first() {
        return index << level;
    }

    /** How many of the range's accounts exist. */
    public int size(long accounts) {
        return Math.clamp(accounts - first(), 0, 1 << level);
    }

    /** How many ranges of this level it takes to cover all accounts. */
    public long rangesAtLevel(long accounts) {
        return Math.ceilDiv(accounts, 1L << level);
    }

    @Override
    public void write(Writer out) {
        out.u8(level).i64(index);
    }
}
