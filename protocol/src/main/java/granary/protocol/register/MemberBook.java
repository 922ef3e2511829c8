package granary.protocol.register;

import granary.protocol.codec.Reader;
import granary.protocol.codec.Writer;
import granary.protocol.genesis.Genesis;

/**
 * What the ledger counts for one member. A member with no record has an {@link #empty} one.
 *
 * @param entries how many its accounts have had, and so the sequence number of the next
 * @param records how many accounts, assets and holds it has on file, which is bounded
 * @param highestAccount the highest number that it has opened, or -1
 */
public record MemberBook(int member, long entries, int records, long highestAccount) implements Filed {
    public static final int MAX_RECORDS = 100_000;

    public static MemberBook empty(int member) {
        return new MemberBook(member, 0, 0, -1);
    }

    static MemberBook read(int member, Reader in) {
        return new MemberBook(member, in.i64(), in.i32(), in.i64());
    }

    /** The lowest number above all accounts so far that this member may open. */
    public long nextAccount(Genesis genesis) {
        long lowest = Math.max(genesis.accounts().count(), highestAccount + 1);
        return lowest + Math.floorMod(member - lowest, genesis.members().size());
    }

    @Override
    public RecordKey key() {
        return new RecordKey.OfBook(member);
    }

    @Override
    public void write(Writer out) {
        out.put(key()).i64(entries).i32(records).i64(highestAccount);
    }
}
