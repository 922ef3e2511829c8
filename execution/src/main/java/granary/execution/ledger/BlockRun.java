package granary.execution.ledger;

import granary.protocol.chain.BlockHeader;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.Reader;
import granary.protocol.codec.Writer;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Timing;
import granary.protocol.state.Outcome;
import granary.protocol.state.Result;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.TransactionKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** One block on its way through the ledger. It runs a slice at a time, so that its caller may pause. */
public final class BlockRun {
    /** How many transactions have their accounts fetched from memory together. */
    private static final int GROUP_SIZE = 64;

    private final BlockHeader header;
    private final Timing timing;
    private final Accounts accounts;
    private final IdWindow window;
    private final Writer results;
    private final Deque<Reader> unread = new ArrayDeque<>();
    private int position;

    BlockRun(BlockHeader header, List<Instructions> batches, Timing timing, Accounts accounts, IdWindow window) {
        batches.stream()
                .filter(batch -> batch.count() > 0)
                .forEach(batch -> unread.add(new Reader(batch.packed().array())));
        results = new Writer(batches.stream().mapToInt(Instructions::count).sum() * Result.BYTES);
        this.header = header;
        this.timing = timing;
        this.accounts = accounts;
        this.window = window;
    }

    /** Runs up to that many transactions. */
    public void advance(int most) {
        var group = new ArrayList<Instruction>(GROUP_SIZE);
        for (int left = most; left > 0 && !isDone(); left -= group.size()) {
            group.clear();
            Reader in = unread.element();
            while (group.size() < Math.min(left, GROUP_SIZE) && in.remaining() > 0) {
                group.add(Instruction.read(in));
            }
            if (in.remaining() == 0) {
                unread.remove();
            }
            accounts.prefetch(group);
            group.forEach(this::apply);
        }
    }

    public boolean isDone() {
        return unread.isEmpty();
    }

    /** A late, early or repeated copy leaves no trace. */
    private void apply(Instruction instruction) {
        TransactionKey key = instruction.key();
        if (!key.id().mayRunAt(header.timeMillis(), timing)) {
            return;
        }
        Trace trace = window.trace(key);
        if (trace instanceof Trace.Ran) {
            return;
        }
        var result = new Result(key, judge(instruction, trace));
        if (result.outcome() == Outcome.SETTLED) {
            settle(instruction);
        }
        window.add(result, new Place(header.height(), position++));
        results.put(result);
    }

    BlockHeader header() {
        return header;
    }

    PackedResults results() {
        return new PackedResults(header.height(), Bytes.wrap(results.toArray()));
    }

    /** The key is checked before the id, so that a stranger learns and changes nothing by naming somebody's id. */
    private Outcome judge(Instruction instruction, Trace trace) {
        if (!accounts.exists(instruction.key().origin())) {
            return Outcome.UNKNOWN_ORIGIN;
        }
        if (!accounts.isSignedFor((int) instruction.key().origin(), instruction.signers())) {
            return Outcome.WRONG_KEY;
        }
        if (trace instanceof Trace.IdUsed) {
            return Outcome.CONFLICT;
        }
        return TransferRules.judge(instruction, accounts);
    }

    private void settle(Instruction instruction) {
        Hash bodyHash = instruction.key().bodyHash();
        for (Operation operation : instruction.operations()) {
            switch (operation) {
                case Operation.Transfer(long from, long to, long amount) -> {
                    accounts.post((int) from, -amount, position, bodyHash);
                    accounts.post((int) to, amount, position, bodyHash);
                }
                default -> throw new IllegalStateException("only transfers settle");
            }
        }
    }
}
