package granary.testbed.sim.check;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.chain.Block;
import granary.protocol.crypto.Hash;
import granary.protocol.verify.StorageVerifier;
import granary.protocol.verify.Verifier;
import granary.testbed.sim.Violation;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A final block names only valid availability certificates, each within its lifetime, and none for a second time. */
final class OrderedCertificates {
    private final StorageVerifier verifier;
    private final int quorum;
    private final Map<Hash, Long> orderedAtHeight = new LinkedHashMap<>();

    OrderedCertificates(Verifier verifier) {
        this.verifier = verifier.storage();
        // Counted here too, so that a mistake in the verifier's own threshold cannot hide itself.
        int nodes = verifier.genesis().storage().size();
        this.quorum = nodes - nodes / 3;
    }

    boolean has(Hash batch) {
        return orderedAtHeight.containsKey(batch);
    }

    /** The batches in the blocks up to this height, in their order. */
    List<Hash> batchesThrough(long height) {
        return orderedAtHeight.entrySet().stream()
                .takeWhile(ordered -> ordered.getValue() <= height)
                .map(Map.Entry::getKey)
                .toList();
    }

    void onFinal(Block block) {
        for (AvailabilityCertificate certificate : block.certificates()) {
            String named = "block " + block.height() + " names " + certificate.header();
            Violation.unless(
                    certificate.holders().count() >= quorum
                            && verifier.certificate(certificate).holds(),
                    () -> named + " without a valid certificate");
            Violation.unless(
                    certificate.header().mayBeOrderedAt(block.header().timeMillis()),
                    () -> named + " outside its lifetime");
            Violation.unless(orderedAtHeight.put(certificate.batch(), block.height()) == null, () -> named + " again");
        }
    }
}
