package granary.execution.ledger;

import granary.execution.ledger.dedup.IdStatus;
import granary.execution.ledger.dedup.IdWindow;
import granary.execution.ledger.history.EntryTree;
import granary.execution.ledger.history.FlatMerkleTree;
import granary.execution.ledger.history.ResultLocation;
import granary.execution.ledger.history.ResultTree;
import granary.execution.ledger.keys.ClaimRules;
import granary.execution.ledger.keys.KeyLogGrowth;
import granary.execution.ledger.rules.HoldRules;
import granary.execution.ledger.rules.TicketRules;
import granary.execution.ledger.rules.TransactionContext;
import granary.execution.ledger.rules.VerifiedTransaction;
import granary.execution.ledger.rules.WorkingAccount;
import granary.execution.ledger.rules.WorkingState;
import granary.protocol.chain.BlockHeader;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.keys.Claim;
import granary.protocol.port.Parallel;
import granary.protocol.register.Hold;
import granary.protocol.state.Outcome;
import granary.protocol.state.PackedEntries;
import granary.protocol.state.Result;
import granary.protocol.transaction.Operation.Transfer;
import granary.protocol.transaction.Origins;
import granary.protocol.transaction.Ticket;
import granary.protocol.transaction.TransactionKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * Executes one block: it first expires the holds that are due, and then runs the transactions. It only reads the
 * register, so a task may run it while the register is being served.
 */
public final class BlockExecution {
    /** However many holds are made to lapse together, no block has to end more than this. */
    static final int MOST_SWEPT = 4096;

    /** How many operations have their accounts fetched from memory together. */
    private static final int GROUP_SIZE = 64;

    /** The rules hand over what they have made once it has so many entries, or half as many results. That takes about 2 ms. */
    private static final int STRETCH_ENTRIES = 4096;

    /** The trees over what the block has made. They do not depend on the register, so they need not wait for the block to be confirmed. */
    record Trees(ResultTree results, EntryTree entries, List<KeyLogGrowth> keyLogs) {}

    private final BlockHeader header;
    private final WorkingState state;
    private final IdWindow window;
    private final ClaimRules claims;
    private final int transactions;
    private final Deque<LayoutReader> unread = new ArrayDeque<>();
    private final List<PackedTransactions> batches;
    private @Nullable Trees trees;
    private int sweepsLeft = MOST_SWEPT;
    private int position;

    BlockExecution(
            BlockHeader header,
            List<PackedTransactions> batches,
            WorkingState state,
            IdWindow window,
            ClaimRules claims) {
        batches.stream()
                .filter(batch -> batch.count() > 0)
                .forEach(batch -> unread.add(new LayoutReader(batch.packed().array())));
        transactions = batches.stream().mapToInt(PackedTransactions::count).sum();
        this.header = header;
        this.batches = batches;
        this.state = state;
        this.window = window;
        this.claims = claims;
        state.begin(header);
    }

    /** Runs the whole block, and builds its trees. The rules run on the calling thread, and other cores hash behind them if the block is large. */
    public void run(Parallel parallel) {
        long[] accounts = PackedTransactions.accountsOf(batches);
        state.expect(accounts, parallel);
        var hasher = new BlockHasher(transactions, accounts.length);
        sweep();
        var latest = new BlockHasher.Stretch[] {runStretch()};
        Parallel helpers = parallel.forLeaves(accounts.length);
        while (!unread.isEmpty()) {
            hasher.addBeside(() -> latest[0] = runStretch(), latest[0], helpers);
            helpers = parallel.forLeaves(
                    Math.max(accounts.length, latest[0].entries().end()));
        }
        trees = end(hasher, latest[0], helpers);
    }

    private Trees end(BlockHasher hasher, BlockHasher.Stretch last, Parallel helpers) {
        var keyLogs = new ArrayList<KeyLogGrowth>();
        hasher.addBeside(() -> keyLogs.addAll(claims.close(helpers)), last, helpers);
        var packed = new PackedEntries[1];
        var entryTree = new FlatMerkleTree[1];
        helpers.all(
                () -> state.endAccounts(hasher.chains()),
                () -> packed[0] = state.endEntries(),
                () -> entryTree[0] = hasher.endEntries());
        return new Trees(
                hasher.endResults(header.height()), new EntryTree(packed[0], entryTree[0]), List.copyOf(keyLogs));
    }

    /** Whether there is neither a transaction to run nor a hold to expire. */
    public boolean isEmpty() {
        return unread.isEmpty() && nextDue() == null;
    }

    BlockHeader header() {
        return header;
    }

    Trees trees() {
        if (trees == null) {
            throw new IllegalStateException("block " + header.height() + " has not run to its end");
        }
        return trees;
    }

    private void sweep() {
        for (Hold due = nextDue(); due != null; due = nextDue()) {
            HoldRules.expire(due, header.timeMillis(), state);
            sweepsLeft--;
        }
    }

    /**
     * Returns the next hold to expire. No transaction can make a hold due in its own block, so once none is due, none
     * will be until the next block.
     */
    private @Nullable Hold nextDue() {
        return sweepsLeft == 0 ? null : state.firstHoldExpiringBefore(header.timeMillis());
    }

    private BlockHasher.Stretch runStretch() {
        int expected = Math.min(STRETCH_ENTRIES / 2, transactions - position) + GROUP_SIZE;
        var results = new LayoutWriter(expected * Result.BYTES);
        while (!unread.isEmpty()
                && state.entriesInRun() < STRETCH_ENTRIES
                && results.length() < STRETCH_ENTRIES / 2 * Result.BYTES) {
            runGroup(results);
        }
        return new BlockHasher.Stretch(Bytes.wrap(results.toArray()), state.endRun());
    }

    private void runGroup(LayoutWriter results) {
        var group = new ArrayList<VerifiedTransaction>(GROUP_SIZE);
        LayoutReader in = unread.element();
        int operations = 0;
        while (operations < GROUP_SIZE && in.remaining() > 0) {
            group.add(VerifiedTransaction.read(in));
            operations += Math.max(1, group.getLast().operations().size());
        }
        if (in.remaining() == 0) {
            unread.remove();
        }
        prefetch(group);
        claims.prefetch(group);
        group.forEach(transaction -> apply(transaction, results));
    }

    private void prefetch(List<VerifiedTransaction> group) {
        var keys = new ArrayList<TransactionKey>(group.size());
        int count = 0;
        for (VerifiedTransaction transaction : group) {
            keys.add(transaction.key());
            for (int i = 0; i < transaction.operations().size(); i++) {
                count += transaction.operations().get(i) instanceof Transfer ? 2 : 0;
            }
        }
        window.prefetch(keys);
        state.approach(count);
    }

    /** A late, early or repeated copy of a transaction has no effect and no result. */
    private void apply(VerifiedTransaction transaction, LayoutWriter results) {
        TransactionKey key = transaction.key();
        Claim claim = transaction.claim();
        if (!key.id().mayRunAt(header.timeMillis(), state.epoch().timing())
                || (claim != null && !claims.mayRun(claim))) {
            return;
        }
        IdStatus idStatus = window.statusOf(key);
        if (idStatus instanceof IdStatus.Ran) {
            return;
        }
        var context = new TransactionContext(state, transaction, position, header.timeMillis());
        Outcome outcome = claim == null
                ? run(transaction, idStatus, context)
                : claims.run(transaction, claim, position, () -> run(transaction, idStatus, context));
        var result = new Result(key, outcome, context.refusedStep());
        window.add(result, new ResultLocation(header.height(), position++));
        result.write(results);
    }

    /** The key is checked before the id, so that a stranger learns and changes nothing by naming somebody's id. */
    private Outcome run(VerifiedTransaction transaction, IdStatus idStatus, TransactionContext context) {
        Outcome origin = validateOrigin(transaction);
        if (origin != Outcome.SETTLED) {
            return origin;
        }
        if (idStatus instanceof IdStatus.IdUsed) {
            return Outcome.CONFLICT;
        }
        Ticket ticket = transaction.ticket();
        return ticket == null
                ? context.run()
                : TicketRules.run(transaction, ticket, header.timeMillis(), state, context::run);
    }

    private Outcome validateOrigin(VerifiedTransaction transaction) {
        long origin = transaction.key().origin();
        OptionalInt member = Origins.member(origin, state.epoch());
        if (member.isPresent()) {
            return wrongKeyUnless(transaction.isSignedByMember(member.getAsInt(), state.epoch()));
        }
        WorkingAccount account = state.account(origin);
        return account == null
                ? Outcome.UNKNOWN_ORIGIN
                : wrongKeyUnless(account.terms().isSatisfiedBy(transaction.signers()));
    }

    private static Outcome wrongKeyUnless(boolean signed) {
        return signed ? Outcome.SETTLED : Outcome.WRONG_KEY;
    }
}
