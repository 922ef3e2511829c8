package granary.testbed.scenario.client;

import granary.protocol.batch.Piece;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ClientMessage.Submit;
import granary.protocol.message.ClientMessage.SubmitReply;
import granary.protocol.message.ClientMessage.SubmitReply.Intent;
import granary.protocol.message.StorageMessage.PiecesOffered;
import granary.protocol.message.StorageMessage.PiecesWanted;
import granary.protocol.message.StorageMessage.Store;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionKey;
import granary.protocol.verify.BatchVerifier;
import granary.protocol.verify.Verdict;
import granary.protocol.verify.Verified;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimWorld;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Plays the storage layer for one member's clients. A batch in the member's own lane needs its pieces at a quorum. */
final class ScriptedStorage {
    /** Transactions that ordering may take until that time. */
    record CertifiedKeys(List<TransactionKey> keys, long cutMillis, long expiryMillis) {}

    /** How many transactions each storage node has been handed to disperse. */
    final Map<NodeId, Integer> offered = new TreeMap<>();

    /** The batches of the member's own lane that have reached a quorum. */
    final List<CertifiedKeys> ownLane = new ArrayList<>();

    long dispersalMillis = 40;

    private final SimWorld world;
    private final BatchVerifier verifier;
    private final Consumer<CertifiedKeys> certified;
    private final Map<NodeId, ScriptedMachine> puppets = new TreeMap<>();
    private final Map<Hash, SortedMap<NodeId, Verified<Piece>>> held = new HashMap<>();
    private final Map<NodeId, Long> delaysMillis = new TreeMap<>();
    private final Map<NodeId, Predicate<TransactionKey>> censored = new TreeMap<>();

    ScriptedStorage(SimWorld world, Consumer<CertifiedKeys> certified) {
        this.world = world;
        this.certified = certified;
        verifier = world.keys().verifier().batches();
        for (NodeId node : world.genesis().storage().nodes()) {
            puppets.put(
                    node,
                    world.scripted(node)
                            .on(Submit.class, (client, submit) -> disperse(node, client, submit))
                            .on(Store.class, (_, store) -> hold(node, store))
                            .on(PiecesOffered.class, (client, offer) -> askForLacking(node, client, offer)));
        }
    }

    Map<NodeId, ScriptedMachine> puppets() {
        return puppets;
    }

    void dawdle(NodeId disperser, long millis) {
        delaysMillis.put(disperser, millis);
    }

    void censor(NodeId disperser, Predicate<TransactionKey> which) {
        censored.put(disperser, which);
    }

    /** Like the real disperser, it leaves out what is invalid, and then promises nothing. It does promise what it censors. */
    private void disperse(NodeId disperser, Peer client, Submit submit) {
        offered.merge(disperser, submit.transactions().size(), Integer::sum);
        List<Verdict<Transaction>> verdicts = verifier.transactions(submit.transactions());
        var intent = verdicts.stream().allMatch(Verdict::holds) ? Intent.PROMISED : Intent.BEST_EFFORT;
        puppets.get(disperser).send(client, new SubmitReply(intent, List.of(submit.parcel())));
        List<TransactionKey> keys = verdicts.stream()
                .filter(Verdict::holds)
                .map(verdict -> verdict.orThrow().value().key())
                .filter(censored.getOrDefault(disperser, _ -> false).negate())
                .toList();
        long nowMillis = world.wallMillis();
        var batch = new CertifiedKeys(
                keys, nowMillis, nowMillis + world.genesis().timing().batchLifetimeMillis());
        world.after(dispersalMillis + delaysMillis.getOrDefault(disperser, 0L), () -> certified.accept(batch));
    }

    private void hold(NodeId holder, Store store) {
        BatchHeader header = store.signedHeader().header();
        SortedMap<NodeId, Verified<Piece>> pieces = held.computeIfAbsent(header.id(), _ -> new TreeMap<>());
        boolean isNew = pieces.put(holder, verifier.piece(header, store.piece()).orThrow()) == null;
        if (isNew && pieces.size() == world.genesis().storage().quorum()) {
            world.keys().verifier().storage().header(store.signedHeader()).orThrow();
            List<Verified<Piece>> enough =
                    List.copyOf(pieces.values()).subList(0, world.genesis().piecesNeeded());
            List<TransactionKey> keys = verifier.batch(header, enough).orThrow().value().stream()
                    .map(Transaction::key)
                    .toList();
            var batch = new CertifiedKeys(keys, header.cutMillis(), header.expiryMillis());
            ownLane.add(batch);
            world.after(dispersalMillis, () -> certified.accept(batch));
        }
    }

    private void askForLacking(NodeId holder, Peer client, PiecesOffered offer) {
        List<Hash> lacking = offer.batches().stream()
                .map(BatchHeader::id)
                .filter(batch -> !held.containsKey(batch) || !held.get(batch).containsKey(holder))
                .toList();
        if (!lacking.isEmpty()) {
            puppets.get(holder).send(client, new PiecesWanted(lacking));
        }
    }
}
