package granary.execution.ledger;

import granary.protocol.chain.BlockHeader;
import granary.protocol.crypto.Domain;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerkleTree;
import granary.protocol.genesis.OpeningAccounts;
import granary.protocol.state.AccountRow;
import granary.protocol.state.Attestation;
import granary.protocol.state.BlockRecord;
import granary.protocol.state.Outcome;
import granary.protocol.state.Result;
import granary.protocol.state.StateSummary;
import granary.protocol.transaction.Body;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** The rules as plainly as they can be put: it forgets nothing, copies everything, and builds each tree from scratch. */
final class NaiveLedger {
    private final Set<Hash> bodiesWithResults = new HashSet<>();
    private final Set<List<Object>> usedIds = new HashSet<>();
    private final List<Hash> history = new ArrayList<>();
    private List<AccountRow> accounts;
    private List<Result> results = List.of();

    NaiveLedger(OpeningAccounts opening) {
        accounts = IntStream.range(0, opening.count())
                .mapToObj(n -> new AccountRow(
                        n,
                        opening.get(n).member(),
                        opening.get(n).key(),
                        opening.get(n).balance(),
                        Hash.ZERO))
                .toList();
    }

    List<Result> results() {
        return results;
    }

    Attestation apply(BlockHeader header, List<Transaction> transactions) {
        results = new ArrayList<>();
        for (Transaction transaction : transactions) {
            long sinceIdMillis = header.timeMillis() - transaction.key().id().timeMillis();
            boolean inWindow =
                    sinceIdMillis >= -Fixture.TIMING.idSkewMillis() && sinceIdMillis <= Fixture.TIMING.idWindowMillis();
            if (inWindow && bodiesWithResults.add(transaction.body().hash())) {
                results.add(new Result(transaction.key(), run(transaction.body(), header)));
            }
        }
        Hash resultsRoot = new MerkleTree(results.stream().map(Result::leaf).toList()).root();
        history.add(new BlockRecord(
                        header.height(),
                        header.digest(),
                        header.timeMillis(),
                        results.size(),
                        resultsRoot,
                        0,
                        Hash.ZERO)
                .leaf());
        Hash accountsRoot =
                new MerkleTree(accounts.stream().map(AccountRow::leaf).toList()).root();
        var state = new StateSummary(accounts.size(), accountsRoot, new MerkleTree(history).root(), Hash.ZERO);
        return new Attestation(header.height(), header.digest(), header.timeMillis(), state.root(), resultsRoot);
    }

    private Outcome run(Body body, BlockHeader header) {
        if (!exists(body.origin())) {
            return Outcome.UNKNOWN_ORIGIN;
        }
        if (!body.signers().contains(accounts.get((int) body.origin()).key())) {
            return Outcome.WRONG_KEY;
        }
        if (!usedIds.add(List.of(body.origin(), body.id()))) {
            return Outcome.CONFLICT;
        }
        var draft = new ArrayList<>(accounts);
        for (Operation operation : body.operations()) {
            var transfer = (Operation.Transfer) operation;
            Outcome outcome = judge(transfer, body, draft);
            if (outcome != Outcome.SETTLED) {
                return outcome;
            }
            post(draft, (int) transfer.from(), -transfer.amount(), body, header);
            post(draft, (int) transfer.to(), transfer.amount(), body, header);
        }
        accounts = draft;
        return Outcome.SETTLED;
    }

    private Outcome judge(Operation.Transfer transfer, Body body, List<AccountRow> draft) {
        if (transfer.amount() <= 0) {
            return Outcome.BAD_AMOUNT;
        } else if (!exists(transfer.from()) || !exists(transfer.to())) {
            return Outcome.UNKNOWN_ACCOUNT;
        } else if (transfer.from() == transfer.to()) {
            return Outcome.SAME_ACCOUNT;
        }
        AccountRow payer = draft.get((int) transfer.from());
        if (!body.signers().contains(payer.key())) {
            return Outcome.MISSING_SIGNER;
        } else if (payer.balance() < transfer.amount()) {
            return Outcome.INSUFFICIENT_FUNDS;
        }
        boolean wraps = draft.get((int) transfer.to()).balance() + transfer.amount() < 0;
        return wraps ? Outcome.OVERFLOW : Outcome.SETTLED;
    }

    private void post(List<AccountRow> draft, int number, long amount, Body body, BlockHeader header) {
        AccountRow before = draft.get(number);
        long balance = before.balance() + amount;
        Hash entry = Domain.ENTRY.hash(out -> out.put(before.entries())
                .i64(header.height())
                .i64(header.timeMillis())
                .i32(results.size())
                .put(body.hash())
                .i64(amount)
                .i64(balance));
        draft.set(number, new AccountRow(number, before.member(), before.key(), balance, entry));
    }

    private boolean exists(long account) {
        return account >= 0 && account < accounts.size();
    }
}
