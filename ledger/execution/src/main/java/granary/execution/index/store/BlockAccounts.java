package granary.execution.index.store;

import granary.protocol.state.BlockRecord;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The account numbers of one block's entries, in order. It is filled in as the block's slices are stored. Once it is
 * complete it never changes, so tasks may share it.
 */
public final class BlockAccounts {
    private final long height;
    private final long timeMillis;
    private final long[] accounts;
    private final BitSet awaitedSlices = new BitSet();

    public BlockAccounts(BlockRecord block) {
        this(block.height(), block.timeMillis(), new long[block.entries()]);
        awaitedSlices.set(0, EntrySlice.countIn(block));
    }

    BlockAccounts(long height, long timeMillis, long[] accounts) {
        this.height = height;
        this.timeMillis = timeMillis;
        this.accounts = accounts;
    }

    public void add(StoredSlice slice) {
        slice.copyAccountsTo(accounts);
        awaitedSlices.clear(slice.number());
    }

    public boolean isComplete() {
        return awaitedSlices.isEmpty();
    }

    public long height() {
        return height;
    }

    public long timeMillis() {
        return timeMillis;
    }

    public int entries() {
        return accounts.length;
    }

    long account(int index) {
        return accounts[index];
    }

    /** The pages that have an entry of the account, oldest first. */
    public List<PageAddress> pagesOf(long account) {
        var pages = new ArrayList<PageAddress>();
        for (int index = 0; index < accounts.length; index++) {
            if (accounts[index] == account) {
                int page = index / EntrySlice.PAGE_ENTRIES;
                if (pages.isEmpty() || pages.getLast().number() != page) {
                    pages.add(new PageAddress(height, page));
                }
            }
        }
        return pages;
    }
}
