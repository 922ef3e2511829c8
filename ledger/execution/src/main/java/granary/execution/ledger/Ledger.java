package granary.execution.ledger;

import granary.execution.ledger.dedup.IdWindow;
import granary.execution.ledger.dedup.KeyedHash;
import granary.execution.ledger.history.EntryTree;
import granary.execution.ledger.history.HistoryFrontier;
import granary.execution.ledger.history.LedgerHead;
import granary.execution.ledger.history.ResultTree;
import granary.execution.ledger.keys.ClaimRules;
import granary.execution.ledger.keys.KeyWindow;
import granary.execution.ledger.register.Register;
import granary.execution.ledger.register.RegisterChange;
import granary.execution.ledger.rules.WorkingState;
import granary.protocol.chain.BlockHeader;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.Epoch;
import granary.protocol.port.Parallel;
import granary.protocol.register.OpeningAccounts;
import granary.protocol.state.BlockRecord;
import granary.protocol.state.StateSummary;
import granary.protocol.transaction.Transaction;
import java.util.List;
import java.util.function.Supplier;

/**
 * The ledger's deterministic state machine, whose state is the register, the windows of ids and payment keys, and the frontier of the history
 * tree. The same blocks always give the same results and roots. It is for one thread at a time,
 * which may go on reading the head and the register while a task runs a block.
 *
 * <p>It checks no signature and no certificate. Its caller hands it the transactions of a block's batches in order,
 * having left out each batch that is void, or whose certificate is not valid at the block's time.
 */
public final class Ledger {
    private final WorkingState state;
    private final IdWindow window;
    private final KeyWindow keys;
    private LedgerHead head;
    private BlockHeader written;
    private LedgerSize size;
    private boolean windowsAreLent;
    private long forgettableMillis;

    /** Resumes after a block. Each window must hold all that belongs in it at that block's time. */
    public Ledger(Epoch epoch, LedgerHead head, Register register, IdWindow window, KeyWindow keys) {
        MalformedException.require(
                summary(register, head.history()).equals(head.state()),
                "the register and history are not those of the head");
        this.state = new WorkingState(epoch, register);
        this.head = head;
        written = head.header();
        forgettableMillis = head.timeMillis();
        this.window = window;
        this.keys = keys;
        size = measure();
    }

    /**
     * Creates the ledger at height 0.
     *
     * @param layoutSeed decides where ids and accounts lie in memory, and nothing else. Keep it from whoever chooses the ids
     */
    public static Ledger open(Epoch epoch, OpeningAccounts opening, long layoutSeed) {
        return open(epoch, opening, layoutSeed, Parallel.SERIAL);
    }

    public static Ledger open(Epoch epoch, OpeningAccounts opening, long layoutSeed, Parallel parallel) {
        Register register = Register.open(epoch, opening, new KeyedHash(layoutSeed), parallel);
        var head = new LedgerHead(
                BlockHeader.first(epoch), summary(register, HistoryFrontier.EMPTY), Hash.ZERO, HistoryFrontier.EMPTY);
        var window = new IdWindow(epoch.timing(), new KeyedHash(layoutSeed), head.timeMillis());
        return new Ledger(epoch, head, register, window, new KeyWindow(epoch, new KeyedHash(layoutSeed)));
    }

    /** Makes a later epoch known. Each block runs under the keys and limits of its own epoch, which must be known by then. */
    public void enter(Epoch next) {
        state.enter(next);
    }

    /** Runs the next block whole, and forgets the ids that have closed. */
    public ExecutedBlock apply(BlockHeader header, List<Transaction> transactions) {
        return applyPacked(header, List.of(PackedTransactions.of(transactions)));
    }

    /** Works as {@link #apply} does, for batches that are packed already. */
    public ExecutedBlock applyPacked(BlockHeader header, List<PackedTransactions> batches) {
        BlockExecution run = begin(header, batches);
        run.run(Parallel.SERIAL);
        forgetIdsClosedAt(header.timeMillis());
        return finish(run, Parallel.SERIAL);
    }

    /** Begins a block for a caller that runs and finishes it, and that says itself when ids may be forgotten. */
    public BlockExecution begin(BlockHeader header, List<PackedTransactions> batches) {
        requireNext(header);
        return new BlockExecution(header, batches, state, window, new ClaimRules(header, state, keys));
    }

    /** Says whether a task is running a block. The windows are then that task's alone. */
    public void setWindowsLent(boolean lent) {
        windowsAreLent = lent;
        forgetIdsClosedAt(forgettableMillis);
    }

    public boolean windowsAreLent() {
        return windowsAreLent;
    }

    /** Forgets the ids that closed before this time, which the ledger has reached, as soon as no task has the window. */
    public void forgetIdsClosedAt(long ledgerMillis) {
        forgettableMillis = ledgerMillis;
        if (!windowsAreLent) {
            window.forgetClosedAt(ledgerMillis);
            size = measure();
        }
    }

    public ExecutedBlock finish(BlockExecution run, Parallel parallel) {
        return write(run, parallel).get();
    }

    /**
     * Does the first half of {@link #finish}, which writes the register's leaves, and returns the second, which hashes them. In between,
     * the next block may be begun and handed to a task, and nothing else may be done.
     */
    public Supplier<ExecutedBlock> write(BlockExecution run, Parallel parallel) {
        BlockHeader header = run.header();
        requireNext(header);

        BlockExecution.Trees trees = run.trees();
        Supplier<RegisterChange> hashing = state.close(parallel);
        written = header;
        size = measure();
        return () -> complete(header, trees, hashing.get());
    }

    /** Whether that block follows the last one whose leaves were written. */
    public boolean isNext(BlockHeader header) {
        return header.follows(written);
    }

    private ExecutedBlock complete(BlockHeader header, BlockExecution.Trees trees, RegisterChange change) {
        EntryTree entries = trees.entries();
        ResultTree tree = trees.results();

        var record = new BlockRecord(
                header.height(),
                header.digest(),
                header.timeMillis(),
                tree.packed().count(),
                tree.root(),
                entries.count(),
                entries.root());
        HistoryFrontier.Grown history = head.history().append(record);
        head = new LedgerHead(header, summary(register(), history.frontier()), tree.root(), history.frontier());
        return new ExecutedBlock(head, record, tree, history.completed(), change, entries, trees.keyLogs());
    }

    /** Returns the head as of the last block that was finished. */
    public LedgerHead head() {
        return head;
    }

    /** Returns the register as of the last block that was finished. */
    public Register register() {
        return state.register();
    }

    /** Returns the size, without a block that a task is still running. */
    public LedgerSize size() {
        return size;
    }

    /** Returns the capacity under which the latest block began. */
    public Capacity capacity() {
        return state.epoch().capacity();
    }

    public IdWindow window() {
        requireWindows();
        return window;
    }

    public KeyWindow keys() {
        requireWindows();
        return keys;
    }

    private void requireWindows() {
        if (windowsAreLent) {
            throw new IllegalStateException("a task has the windows");
        }
    }

    private LedgerSize measure() {
        return new LedgerSize(
                window.size(), keys.size(), register().size(), register().leafBytes());
    }

    private static StateSummary summary(Register register, HistoryFrontier history) {
        return new StateSummary(register.size(), register.root(), history.root());
    }

    private void requireNext(BlockHeader header) {
        if (!isNext(header)) {
            throw new IllegalStateException("block " + header.height() + " does not follow block " + written.height());
        }
    }
}
