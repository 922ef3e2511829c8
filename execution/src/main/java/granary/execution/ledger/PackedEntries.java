package granary.execution.ledger;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.MalformedException;
import granary.protocol.codec.Reader;
import granary.protocol.crypto.Hash;
import granary.protocol.state.Entry;
import java.util.Objects;

/** One block's entries, back to back in the order in which they were made. */
public record PackedEntries(Bytes bytes) {
    private static final int ACCOUNT_OFFSET = Hash.BYTES;
    private static final int MEMBER_OFFSET = ACCOUNT_OFFSET + Long.BYTES;
    private static final int SEQUENCE_OFFSET = MEMBER_OFFSET + Short.BYTES;

    public PackedEntries {
        MalformedException.require(bytes.length() % Entry.BYTES == 0, "the entries are cut short");
    }

    public int count() {
        return bytes.length() / Entry.BYTES;
    }

    public Entry get(int index) {
        return Entry.read(from(index, 0));
    }

    public long account(int index) {
        return from(index, ACCOUNT_OFFSET).i64();
    }

    public int member(int index) {
        return from(index, MEMBER_OFFSET).u16();
    }

    public long sequence(int index) {
        return from(index, SEQUENCE_OFFSET).i64();
    }

    private Reader from(int index, int offset) {
        return new Reader(
                bytes.array(), Objects.checkIndex(index, count()) * Entry.BYTES + offset, Entry.BYTES - offset);
    }
}
