package granary.gateway.watch;

import granary.client.file.EvidenceFile;
import granary.protocol.evidence.Evidence;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Principal;
import granary.protocol.verify.Conviction;
import granary.protocol.verify.Verifier;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Records the nodes and members that verified evidence proves Byzantine, each with a description of the first offence
 * proven.
 */
final class ProvenFaults {
    private final Verifier verifier;
    private final Map<Principal, String> charges = new ConcurrentHashMap<>();

    ProvenFaults(Verifier verifier) {
        this.verifier = verifier;
    }

    Epoch epoch() {
        return verifier.epoch();
    }

    /**
     * Verifies the evidence if need be, and returns whether this or earlier evidence holds against the accused. Only evidence
     * against a seat's present key is a charge.
     */
    boolean provesFaulty(Evidence evidence) {
        Principal accused = evidence.accused();
        if (accused != null && charges.containsKey(accused)) {
            return true;
        }
        Optional<Conviction> conviction = verifier.conviction(evidence);
        conviction
                .flatMap(proven -> proven.offenderIn(epoch()))
                .ifPresent(offender -> charges.putIfAbsent(offender, new EvidenceFile(evidence).charge()));
        return conviction.isPresent();
    }

    Map<Principal, String> all() {
        return Map.copyOf(charges);
    }
}
