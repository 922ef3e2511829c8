package granary.execution.ledger;

import granary.protocol.chain.BlockHeader;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.Writer;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Timing;
import granary.protocol.state.Outcome;
import granary.protocol.state.Result;
import granary.protocol.transaction.Body;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionKey;

/** One block on its way through the ledger. It takes transactions one at a time, so that its caller may pause. */
public final class BlockRun {
    private final BlockHeader header;
    private final Timing timing;
    private final Accounts accounts;
    private final IdWindow window;
    private final Writer results = new Writer();
    private int position;

    BlockRun(BlockHeader header, Timing timing, Accounts accounts, IdWindow window) {
        this.header = header;
        this.timing = timing;
        this.accounts = accounts;
        this.window = window;
    }

    /** Runs a transaction whose signatures have been checked. A late, early or repeated copy leaves no trace. */
    public void apply(Transaction transaction) {
        TransactionKey key = transaction.key();
        if (!key.id().mayRunAt(header.timeMillis(), timing)) {
            return;
        }
        Trace trace = window.trace(key);
        if (trace instanceof Trace.Ran) {
            return;
        }
        var result = new Result(key, judge(transaction.body(), trace));
        if (result.outcome() == Outcome.SETTLED) {
            settle(transaction);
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
    private Outcome judge(Body body, Trace trace) {
        if (!accounts.exists(body.origin())) {
            return Outcome.UNKNOWN_ORIGIN;
        }
        if (!accounts.isSignedFor((int) body.origin(), body.signers())) {
            return Outcome.WRONG_KEY;
        }
        if (trace instanceof Trace.IdUsed) {
            return Outcome.CONFLICT;
        }
        return TransferRules.judge(body, accounts);
    }

    private void settle(Transaction transaction) {
        Hash bodyHash = transaction.key().bodyHash();
        for (Operation operation : transaction.body().operations()) {
            switch (operation) {
                case Operation.Transfer(long from, long to, long amount) -> {
                    accounts.post((int) from, -amount, header, position, bodyHash);
                    accounts.post((int) to, amount, header, position, bodyHash);
                }
            }
        }
    }
}
