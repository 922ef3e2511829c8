package granary.testbed.sim.check;

import granary.protocol.chain.BlockHeader;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerkleTree;
import granary.protocol.genesis.OpeningAccounts;
import granary.protocol.genesis.Timing;
import granary.protocol.state.Outcome;
import granary.protocol.state.Result;
import granary.protocol.transaction.Body;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionId;
import granary.protocol.transaction.TransactionKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The rules of the ledger, written as plainly as possible and apart from the execution layer. It replays the final
 * blocks, and forgets nothing, so that an executor which forgets too soon disagrees with it.
 */
public final class Model {
    private final Timing timing;
    private final OpeningAccounts opening;
    private final List<long[]> balancesByHeight = new ArrayList<>();
    private final List<Hash> resultsRoots = new ArrayList<>(List.of(Hash.ZERO));
    private final Map<TransactionKey, Place> places = new HashMap<>();
    private final Map<UsedId, TransactionKey> usedIds = new HashMap<>();

    /** How a transaction ended, and where in history. */
    public record Place(Outcome outcome, long height, int position) {}

    private record UsedId(long origin, TransactionId id) {}

    Model(Timing timing, OpeningAccounts opening) {
        this.timing = timing;
        this.opening = opening;
        balancesByHeight.add(IntStream.range(0, opening.count())
                .mapToLong(account -> opening.get(account).balance())
                .toArray());
    }

    public Optional<Place> placeOf(TransactionKey key) {
        return Optional.ofNullable(places.get(key));
    }

    /** The transaction that used up this one's id, which may be itself. */
    public Optional<TransactionKey> userOfId(TransactionKey key) {
        return Optional.ofNullable(usedIds.get(new UsedId(key.origin(), key.id())));
    }

    public long balance(long account, long height) {
        return balancesByHeight.get(Math.toIntExact(height))[Math.toIntExact(account)];
    }

    public int results() {
        return places.size();
    }

    Hash resultsRoot(long height) {
        return resultsRoots.get(Math.toIntExact(height));
    }

    boolean exists(long account) {
        return account >= 0 && account < opening.count();
    }

    void run(BlockHeader block, List<Transaction> transactions) {
        balancesByHeight.add(balancesByHeight.getLast());
        var results = new ArrayList<Hash>();
        for (Transaction transaction : transactions) {
            TransactionKey key = transaction.key();
            long idMillis = key.id().timeMillis();
            boolean inWindow = block.timeMillis() >= idMillis - timing.idSkewMillis()
                    && block.timeMillis() <= idMillis + timing.idWindowMillis();
            if (inWindow && !places.containsKey(key)) {
                Outcome outcome = decide(transaction);
                places.put(key, new Place(outcome, block.height(), results.size()));
                results.add(new Result(key, outcome).leaf());
            }
        }
        resultsRoots.add(new MerkleTree(results).root());
    }

    private Outcome decide(Transaction transaction) {
        Body body = transaction.body();
        if (!exists(body.origin())) {
            return Outcome.UNKNOWN_ORIGIN;
        }
        if (!hasSigned(body, body.origin())) {
            return Outcome.WRONG_KEY;
        }
        if (usedIds.putIfAbsent(new UsedId(body.origin(), body.id()), transaction.key()) != null) {
            return Outcome.CONFLICT;
        }
        long[] balances = balancesByHeight.getLast().clone();
        for (Operation operation : body.operations()) {
            Outcome outcome = switch (operation) {
                case Operation.Transfer transfer -> move(body, transfer, balances);
                default -> Outcome.NOT_PERMITTED;
            };
            if (outcome != Outcome.SETTLED) {
                return outcome;
            }
        }
        balancesByHeight.set(balancesByHeight.size() - 1, balances);
        return Outcome.SETTLED;
    }

    private Outcome move(Body body, Operation.Transfer transfer, long[] balances) {
        if (transfer.amount() <= 0) {
            return Outcome.BAD_AMOUNT;
        }
        if (!exists(transfer.from()) || !exists(transfer.to())) {
            return Outcome.UNKNOWN_ACCOUNT;
        }
        if (transfer.from() == transfer.to()) {
            return Outcome.SAME_ACCOUNT;
        }
        if (!hasSigned(body, transfer.from())) {
            return Outcome.MISSING_SIGNER;
        }
        int from = (int) transfer.from();
        int to = (int) transfer.to();
        if (balances[from] < transfer.amount()) {
            return Outcome.INSUFFICIENT_FUNDS;
        }
        if (balances[to] > Long.MAX_VALUE - transfer.amount()) {
            return Outcome.OVERFLOW;
        }
        balances[from] -= transfer.amount();
        balances[to] += transfer.amount();
        return Outcome.SETTLED;
    }

    private boolean hasSigned(Body body, long account) {
        return body.signers().contains(opening.get((int) account).key());
    }
}
