package granary.testbed.sim.check;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.chain.Block;
import granary.protocol.crypto.Hash;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.Violation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** A final block has a valid availability certificate, and names each batch within its epoch and lifetime, and none for a second time. */
final class OrderedCertificates {
    private final SimWorld world;
    private final int quorum;
    private final Map<Hash, Long> orderedAtHeight = new LinkedHashMap<>();

    OrderedCertificates(SimWorld world) {
        this.world = world;
        // Counted here too, so that a mistake in the verifier's own threshold cannot hide itself.
        int nodes = world.genesis().storage().size();
        this.quorum = nodes - nodes / 3;
    }

    boolean has(Hash batch) {
        return orderedAtHeight.containsKey(batch);
    }

    long heightOf(Hash batch) {
        return Objects.requireNonNull(orderedAtHeight.get(batch));
    }

    /** The batches in the blocks up to this height, in their order. */
    List<Hash> batchesThrough(long height) {
        return orderedAtHeight.entrySet().stream()
                .takeWhile(ordered -> ordered.getValue() <= height)
                .map(Map.Entry::getKey)
                .toList();
    }

    void onFinal(Block block) {
        AvailabilityCertificate certificate = block.certificate();
        Map<Hash, Set<Integer>> holders = holdersIn(certificate);
        Violation.unless(
                block.header().isOpening()
                        ? block.isEmpty()
                        : world.verifier()
                                .at(block.header().epoch())
                                .storage()
                                .certificate(certificate)
                                .holds(),
                () -> "block " + block.height() + " is without a valid certificate");
        for (BatchHeader batch : block.batches()) {
            String named = "block " + block.height() + " names " + batch;
            Violation.unless(
                    holders.getOrDefault(batch.id(), Set.of()).size() >= quorum,
                    () -> named + " without a valid certificate");
            Violation.unless(
                    batch.epochNumber() == block.header().epoch(), () -> named + ", which is of another epoch");
            Violation.unless(batch.mayBeOrderedAt(block.header().timeMillis()), () -> named + " outside its lifetime");
            Violation.unless(orderedAtHeight.put(batch.id(), block.height()) == null, () -> named + " again");
        }
    }

    /** A holder counts once for a batch, however many of its acknowledgements name it. */
    private static Map<Hash, Set<Integer>> holdersIn(AvailabilityCertificate certificate) {
        List<Hash> table = certificate.table();
        var holders = new HashMap<Hash, Set<Integer>>();
        for (AvailabilityCertificate.Group group : certificate.groups()) {
            for (int name : group.names()) {
                Set<Integer> ofBatch = holders.computeIfAbsent(table.get(name), _ -> new HashSet<>());
                group.holders().entries().forEach(entry -> ofBatch.add(entry.signer()));
            }
        }
        return holders;
    }
}
