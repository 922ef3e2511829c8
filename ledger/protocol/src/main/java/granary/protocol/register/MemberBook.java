package granary.protocol.register;

import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.genesis.Epoch;

/**
 * The register's counters for one member: its entries, accounts and holds. Every member has one from genesis or its admission on.
 *
 * @param entries how many its accounts have had, and so the sequence number of the next
 * @param accounts how many it has, closed ones included
 * @param holds how many are active on its accounts
 * @param highestAccount the highest number that it has used, or -1
 */
public record MemberBook(int member, long entries, int accounts, int holds, long highestAccount)
        implements RegisterRecord {
    /** This leaves room for the numbers that gateways skip. */
    private static final long SERIALS_APART = 1 << 13;

    public static MemberBook empty(int member) {
        return new MemberBook(member, 0, 0, 0, -1);
    }

    static MemberBook read(int member, LayoutReader in) {
        return new MemberBook(member, in.i64(), in.i32(), in.i32(), in.i64());
    }

    /**
     * The lowest number above all its accounts so far that this member may open. If there is none, the count of its accounts
     * picks a lower one.
     */
    public long nextAccount(Epoch epoch) {
        long next = epoch.numbering().nextAfter(member, highestAccount);
        return next > highestAccount
                ? next
                : next + accounts * SERIALS_APART * epoch.numbering().stepOf(member);
    }

    public MemberBook withAccount(long number) {
        return new MemberBook(member, entries, accounts + 1, holds, Math.max(highestAccount, number));
    }

    public MemberBook withHolds(int active) {
        return new MemberBook(member, entries, accounts, active, highestAccount);
    }

    public MemberBook withEntries(long count) {
        return new MemberBook(member, count, accounts, holds, highestAccount);
    }

    @Override
    public RecordKey key() {
        return new RecordKey.OfBook(member);
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(key()).i64(entries).i32(accounts).i32(holds).i64(highestAccount);
    }
}
