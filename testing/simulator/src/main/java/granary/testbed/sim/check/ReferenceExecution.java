package granary.testbed.sim.check;

import granary.protocol.chain.BlockHeader;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerkleTree;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Terms;
import granary.protocol.register.LeafRange;
import granary.protocol.register.OpeningAccounts;
import granary.protocol.register.RegisterLeaf;
import granary.protocol.register.RegisterRecord;
import granary.protocol.state.Attestation;
import granary.protocol.state.Outcome;
import granary.protocol.state.Result;
import granary.protocol.state.StateSummary;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionKey;
import granary.testbed.model.ModelBlockTime;
import granary.testbed.model.ModelParameters;
import granary.testbed.model.ModelRules;
import granary.testbed.model.ModelState;
import granary.testbed.model.ModelTotals;
import granary.testbed.sim.Violation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What the final blocks come to by the {@link ModelRules}, which were written apart from the execution layer. It forgets
 * nothing, so that an executor which forgets too soon disagrees with it.
 */
public final class ReferenceExecution {
    private final ModelState records;
    private final ModelRules rules;
    private final StateRoots roots;
    private final List<Hash> resultsRoots = new ArrayList<>(List.of(Hash.ZERO));
    private final Map<TransactionKey, Place> places = new HashMap<>();

    /** How a transaction ended, and where in history. */
    public record Place(Outcome outcome, long height, int position) {}

    public ReferenceExecution(Genesis genesis, OpeningAccounts opening) {
        records = new ModelState();
        rules = new ModelRules(ModelParameters.of(genesis), records);
        opening.forEachRecord(genesis, record -> records.put(record, 0));
        checkTotals(0);
        roots = new StateRoots(records);
    }

    public Optional<Place> placeOf(TransactionKey key) {
        return Optional.ofNullable(places.get(key));
    }

    /** The transaction that used up this one's id, which may be itself. */
    public Optional<TransactionKey> userOfId(TransactionKey key) {
        return rules.userOfId(key);
    }

    public ModelState records() {
        return records;
    }

    /** What an honest executor signs for a block that the model has run. */
    public Attestation attestationOf(BlockHeader block) {
        long height = block.height();
        return new Attestation(
                height, block.digest(), block.timeMillis(), state(height).root(), resultsRoot(height));
    }

    Hash resultsRoot(long height) {
        return resultsRoots.get(Math.toIntExact(height));
    }

    StateSummary state(long height) {
        return roots.at(height);
    }

    List<RegisterLeaf> leaves(LeafRange range, long height) {
        return roots.leaves(range, height);
    }

    void amend(Terms terms) {
        rules.amend(terms);
    }

    public void run(BlockHeader block, List<Transaction> transactions) {
        var moment = new ModelBlockTime(block.height(), block.timeMillis());
        rules.sweep(moment);
        var results = new ArrayList<Hash>();
        for (Transaction transaction : transactions) {
            TransactionKey key = transaction.key();
            if (rules.isTimely(transaction.body(), moment) && !places.containsKey(key)) {
                Result result = rules.run(transaction.body(), moment, results.size());
                places.put(key, new Place(result.outcome(), block.height(), results.size()));
                results.add(result.leaf());
            }
        }
        rules.forgetEndedHolds(moment);
        resultsRoots.add(new MerkleTree(results).root());
        roots.add(block, results.size(), resultsRoots.getLast());
        if (records.changedHeight() == block.height()) {
            checkTotals(block.height());
        }
    }

    /** Executors are held to the model's state root, so what holds here holds of them. */
    private void checkTotals(long height) {
        List<RegisterRecord> all = records.all(height);
        List<String> discrepancies = ModelTotals.discrepancies(all);
        Violation.unless(discrepancies.isEmpty(), () -> "at height " + height + ", " + discrepancies);
    }
}
