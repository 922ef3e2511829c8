package granary.execution.ledger;

import granary.protocol.chain.BlockHeader;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.OpeningAccounts;
import granary.protocol.state.BlockRecord;
import granary.protocol.state.StateSummary;
import granary.protocol.transaction.Transaction;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The whole state of the ledger: the table of accounts, the register, the id window and the frontier of history. The same blocks always give the
 * same results and roots. It is for one thread at a time.
 *
 * <p>It checks no signature and no certificate. Its caller hands it the transactions of a block's batches in order,
 * having left out each batch that is void, or whose certificate is not valid at the block's time.
 */
public final class Ledger {
    private final Books books;
    private final IdWindow window;
    private Register register;
    private Head head;

    /** Resumes after a block, and reads the whole register. The window holds all that it should at that block's time. */
    public Ledger(Genesis genesis, Head head, Accounts accounts, Register register, IdWindow window) {
        MalformedException.require(
                summary(accounts, head.history(), register).equals(head.state()),
                "the accounts, register and history are not those of the head");
        this.books = new Books(genesis, accounts, register);
        this.head = head;
        this.register = register;
        this.window = window;
    }

    /**
     * The ledger at height 0.
     *
     * @param layoutSeed decides where ids lie in memory, and nothing else. Keep it from whoever chooses the ids
     */
    public static Ledger open(Genesis genesis, OpeningAccounts opening, long layoutSeed) {
        var accounts = new Accounts(opening, Collections.emptyIterator());
        MalformedException.require(
                IntStream.range(0, accounts.count())
                        .allMatch(number ->
                                accounts.member(number) < genesis.members().size()),
                "an opening account is of a member that does not exist");
        var head = new Head(
                BlockHeader.first(genesis),
                summary(accounts, Frontier.EMPTY, Register.EMPTY),
                Hash.ZERO,
                Frontier.EMPTY);
        var window = new IdWindow(genesis.timing(), new Scatter(layoutSeed), head.timeMillis());
        return new Ledger(genesis, head, accounts, Register.EMPTY, window);
    }

    /** Runs the next block whole, and forgets the ids that have closed. */
    public RanBlock apply(BlockHeader header, List<Transaction> transactions) {
        return applyPacked(header, List.of(Instructions.of(transactions)));
    }

    /** The same, for batches that are packed already. */
    public RanBlock applyPacked(BlockHeader header, List<Instructions> batches) {
        BlockRun run = begin(header, batches);
        run.advance(Integer.MAX_VALUE);
        window.forgetClosedAt(header.timeMillis());
        return finish(run);
    }

    /** For a caller that runs a block in slices, and tells the {@link #window} itself when to forget. */
    public BlockRun begin(BlockHeader header, List<Instructions> batches) {
        requireNext(header);
        return new BlockRun(header, batches, books, window);
    }

    public RanBlock finish(BlockRun run) {
        BlockHeader header = run.header();
        requireNext(header);
        if (!run.isDone()) {
            throw new IllegalStateException("block " + header.height() + " has not run to its end");
        }
        Books.Closed closed = books.close();
        EntryTree entries = closed.entries();
        var tree = new ResultTree(run.results());
        var record = new BlockRecord(
                header.height(),
                header.digest(),
                header.timeMillis(),
                tree.packed().count(),
                tree.root(),
                entries.count(),
                entries.root());
        Frontier.Grown history = head.history().append(record);
        register = closed.register();
        head = new Head(header, summary(accounts(), history.frontier(), register), tree.root(), history.frontier());
        return new RanBlock(head, record, tree, history.completed(), closed.replaced(), register, entries);
    }

    /** As of the last block that was finished. */
    public Head head() {
        return head;
    }

    public Accounts accounts() {
        return books.rows();
    }

    /** As of the last block that was finished. */
    public Register register() {
        return register;
    }

    public IdWindow window() {
        return window;
    }

    private static StateSummary summary(Accounts accounts, Frontier history, Register register) {
        return new StateSummary(accounts.count(), accounts.root(), history.root(), register.root());
    }

    private void requireNext(BlockHeader header) {
        if (!header.follows(head.header())) {
            throw new IllegalStateException("block " + header.height() + " does not follow block " + head.height());
        }
    }
}
