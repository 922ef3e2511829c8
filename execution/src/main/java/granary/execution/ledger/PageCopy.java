package granary.execution.ledger;

import granary.protocol.codec.Reader;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerkleTree;
import granary.protocol.state.AccountRange;
import granary.protocol.state.AccountRow;
import granary.protocol.state.ProvenAccounts;
import java.util.List;

/** One page of accounts with the roots of all pages, copied between two blocks so that a task may wind it back. */
public final class PageCopy {
    private final int index;
    private final byte[] page;
    private byte[] pageRoots;

    PageCopy(int index, byte[] page, byte[] pageRoots) {
        this.index = index;
        this.page = page;
        this.pageRoots = pageRoots;
    }

    /** Takes back the latest block that is still in the copy, and returns how many bytes that changed. */
    public int undo(Undo undo) {
        AccountStates states = undo.states();
        int bytes = states.layOver(index * Accounts.PAGE_SIZE, page);
        if (states.count() > 0) {
            pageRoots = undo.pageRoots().array();
        }
        return bytes;
    }

    public ProvenAccounts prove() {
        var roots = new MerkleTree(new Reader(pageRoots).each(pageRoots.length / Hash.BYTES, Hash::read));
        List<AccountRow> accounts = new Reader(page).each(page.length / AccountRow.BYTES, AccountRow::read);
        return new ProvenAccounts(new AccountRange(AccountRange.MAX_LEVEL, index), accounts, roots.path(index));
    }
}
