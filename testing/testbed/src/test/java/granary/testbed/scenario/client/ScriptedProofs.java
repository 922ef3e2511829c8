package granary.testbed.scenario.client;

import granary.execution.ledger.Ledger;
import granary.execution.ledger.register.Register;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.crypto.MerkleTree;
import granary.protocol.genesis.Layer;
import granary.protocol.message.ClientMessage.BlockResults;
import granary.protocol.register.LeafRange;
import granary.protocol.register.ProvenRecords;
import granary.protocol.state.Attestation;
import granary.protocol.state.BlockRecord;
import granary.protocol.state.Outcome;
import granary.protocol.state.ProvenBlock;
import granary.protocol.state.ProvenResult;
import granary.protocol.state.Result;
import granary.protocol.state.Seal;
import granary.protocol.state.StateSummary;
import granary.protocol.transaction.TransactionKey;
import granary.testbed.sim.TestGenesis;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Just enough of ordering and execution to make true proofs. Balances never move; only ids are used up. */
final class ScriptedProofs {
    private record Place(int height, int position) {}

    private record Ran(BlockRecord record, List<Result> results, MerkleTree tree) {}

    private final TestGenesis keys;
    private final List<Ran> blocks = new ArrayList<>();
    private final Map<TransactionKey, Place> places = new HashMap<>();
    private final Map<TransactionKey, TransactionKey> idUsers = new HashMap<>();
    private final Register register;
    private MerkleTree history = new MerkleTree(List.of());
    private Seal seal;

    ScriptedProofs(TestGenesis keys, long timeMillis) {
        this.keys = keys;
        register = Ledger.open(keys.genesis(), keys.accounts(), 0).register();
        append(timeMillis, List.of());
    }

    Seal seal() {
        return seal;
    }

    void append(long timeMillis, List<TransactionKey> ordered) {
        int height = blocks.size() + 1;
        var results = new ArrayList<Result>();
        for (TransactionKey key : ordered) {
            if (key.id().mayRunAt(timeMillis, keys.genesis().timing()) && !places.containsKey(key)) {
                places.put(key, new Place(height, results.size()));
                boolean first = idUsers.putIfAbsent(idOf(key), key) == null;
                results.add(new Result(key, first ? Outcome.SETTLED : Outcome.CONFLICT));
            }
        }
        var tree = new MerkleTree(results.stream().map(Result::leaf).toList());
        Hash digest = HashDomain.BLOCK_HEADER.hash(out -> out.i64(height));
        blocks.add(new Ran(
                new BlockRecord(height, digest, timeMillis, results.size(), tree.root(), 0, Hash.ZERO), results, tree));
        history = new MerkleTree(
                blocks.stream().map(block -> block.record().leaf()).toList());
        var state = new StateSummary(register.size(), register.root(), history.root());
        var attestation = new Attestation(height, digest, timeMillis, state.root(), tree.root());
        Vote vote = Vote.toFinalize(height, digest);
        var finalization = new VoteCertificate(vote, keys.quorum(Layer.ORDERING, vote));
        seal = new Seal(attestation, keys.quorum(Layer.EXECUTION, attestation), finalization, state);
    }

    boolean hasClosed(TransactionKey key) {
        return seal.timeMillis() > key.id().closesMillis(keys.genesis().timing());
    }

    /** What an honest executor answers to a watch, under the latest seal. */
    Optional<BlockResults> answerTo(TransactionKey key) {
        Place place = places.get(key);
        if (place == null && hasClosed(key)) {
            place = places.get(idUsers.get(idOf(key)));
        }
        return Optional.ofNullable(place).map(this::prove);
    }

    ProvenRecords account(int number) {
        return register.prove(LeafRange.of(number));
    }

    private BlockResults prove(Place place) {
        Ran block = blocks.get(place.height() - 1);
        int position = place.position();
        return new BlockResults(
                new ProvenBlock(block.record(), history.path(place.height() - 1)),
                List.of(new ProvenResult(
                        block.results().get(position), position, block.tree().path(position))));
    }

    private static TransactionKey idOf(TransactionKey key) {
        return new TransactionKey(key.origin(), key.id(), Hash.ZERO);
    }
}
