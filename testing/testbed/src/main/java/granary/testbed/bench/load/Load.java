package granary.testbed.bench.load;

import granary.localnet.NetworkPlan;
import granary.protocol.transaction.Operation;
import java.util.ArrayList;
import java.util.List;

/** The rows of a run in order of time, one for each send. Built by one thread, then only read. */
public final class Load {
    private final LongList atMicros = new LongList();
    private final LongList from = new LongList();
    private final LongList to = new LongList();
    private final LongList amount = new LongList();
    private final List<String> names = new ArrayList<>();
    private final LongList ids = new LongList();
    private IdLinks links = IdLinks.NONE;

    /** Adds a transfer whose id is its row's number, counted from 1. */
    public void add(long at, Operation.Transfer transfer) {
        add(at, rows() + 1L, transfer);
    }

    public void add(long at, long id, Operation.Transfer transfer) {
        atMicros.add(at);
        ids.add(id);
        from.add(transfer.from());
        to.add(transfer.to());
        amount.add(transfer.amount());
    }

    /** Gives an id that does not fit in a long a negative number to stand for it. */
    long standInFor(String id) {
        names.add(id);
        return -names.size();
    }

    /** Finds the rows that share an id, and ties each row to the id that it waits for, which is 0 for none. */
    void link(LongList after) {
        links = IdLinks.of(ids, after);
    }

    public int rows() {
        return atMicros.size();
    }

    public long atMicros(int row) {
        return atMicros.get(row);
    }

    public long lastMicros() {
        return rows() == 0 ? 0 : atMicros(rows() - 1);
    }

    public String id(int row) {
        long id = ids.get(row);
        return id > 0 ? Long.toString(id) : names.get((int) -id - 1);
    }

    public Operation.Transfer transfer(int row) {
        return new Operation.Transfer(from.get(row), to.get(row), amount.get(row));
    }

    /** The member that sends the row: the payer's, or the one that would be if the payer existed. */
    public int member(int row) {
        return Math.floorMod(from.get(row), NetworkPlan.MEMBERS);
    }

    public IdLinks links() {
        return links;
    }
}
