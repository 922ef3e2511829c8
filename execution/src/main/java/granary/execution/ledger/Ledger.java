package granary.execution.ledger;

import granary.protocol.chain.BlockHeader;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.OpeningAccounts;
import granary.protocol.genesis.Timing;
import granary.protocol.state.BlockRecord;
import granary.protocol.state.StateSummary;
import granary.protocol.transaction.Transaction;
import java.util.Collections;
import java.util.List;

/**
 * The whole state of the ledger: accounts, the id window and the frontier of history. The same blocks always give the
 * same results and roots. It is for one thread at a time.
 *
 * <p>It checks no signature and no certificate. Its caller hands it the transactions of a block's batches in order,
 * having left out each batch that is void, or whose certificate is not valid at the block's time.
 */
public final class Ledger {
    private final Timing timing;
    private final Accounts accounts;
    private final Register register;
    private final IdWindow window;
    private Head head;

    /** Resumes after a block. The window holds all that it should at that block's time. */
    public Ledger(Genesis genesis, Head head, Accounts accounts, Register register, IdWindow window) {
        MalformedException.require(
                summary(accounts, head.history()).equals(head.state()),
                "the accounts and history are not those of the head");
        timing = genesis.timing();
        this.register = register;
        this.head = head;
        this.accounts = accounts;
        this.window = window;
    }

    /**
     * The ledger at height 0.
     *
     * @param layoutSeed decides where ids lie in memory, and nothing else. Keep it from whoever chooses the ids
     */
    public static Ledger open(Genesis genesis, OpeningAccounts opening, long layoutSeed) {
        var accounts = new Accounts(opening, Collections.emptyIterator());
        var head = new Head(BlockHeader.first(genesis), summary(accounts, Frontier.EMPTY), Hash.ZERO, Frontier.EMPTY);
        var window = new IdWindow(genesis.timing(), new Scatter(layoutSeed), head.timeMillis());
        return new Ledger(genesis, head, accounts, Register.EMPTY, window);
    }

    /** Runs the next block whole, and forgets the ids that have closed. */
    public RanBlock apply(BlockHeader header, List<Transaction> transactions) {
        return applyPacked(header, List.of(Instructions.of(transactions)));
    }

    /** The same, for a caller that has had each batch packed on another thread. */
    public RanBlock applyPacked(BlockHeader header, List<Instructions> batches) {
        BlockRun run = begin(header, batches);
        run.advance(Integer.MAX_VALUE);
        window.forgetClosedAt(header.timeMillis());
        return finish(run);
    }

    /** For a caller that runs a block in slices, and tells the {@link #window} itself when to forget. */
    public BlockRun begin(BlockHeader header, List<Instructions> batches) {
        requireNext(header);
        return new BlockRun(header, batches, timing, accounts, window);
    }

    public RanBlock finish(BlockRun run) {
        BlockHeader header = run.header();
        requireNext(header);
        Accounts.Replaced replaced = accounts.commit(header);
        var tree = new ResultTree(run.results());
        var record = new BlockRecord(
                header.height(),
                header.digest(),
                header.timeMillis(),
                tree.packed().count(),
                tree.root(),
                0,
                Hash.ZERO);
        Frontier.Grown history = head.history().append(record);
        head = new Head(header, summary(accounts, history.frontier()), tree.root(), history.frontier());
        return new RanBlock(head, record, tree, history.completed(), replaced.undo(), replaced.nodes());
    }

    /** As of the last block that was finished. */
    public Head head() {
        return head;
    }

    public Accounts accounts() {
        return accounts;
    }

    /** As of the last block that was finished. */
    public Register register() {
        return register;
    }

    public IdWindow window() {
        return window;
    }

    private static StateSummary summary(Accounts accounts, Frontier history) {
        return new StateSummary(accounts.count(), accounts.root(), history.root(), Hash.ZERO);
    }

    private void requireNext(BlockHeader header) {
        if (!header.follows(head.header())) {
            throw new IllegalStateException("block " + header.height() + " does not follow block " + head.height());
        }
    }
}
