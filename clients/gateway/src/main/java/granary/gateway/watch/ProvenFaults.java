package granary.gateway.watch;

import granary.client.file.EvidenceFile;
import granary.protocol.evidence.Evidence;
import granary.protocol.genesis.Principal;
import granary.protocol.verify.Verifier;
import java.util.Map;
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

    /** Verifies the evidence if need be, and returns whether this or earlier evidence proves the accused faulty. */
    boolean provesFaulty(Evidence evidence) {
        Principal accused = evidence.accused();
        if (accused == null) {
            return verifier.evidence(evidence).holds();
        }
        if (!charges.containsKey(accused) && verifier.evidence(evidence).holds()) {
            charges.putIfAbsent(accused, new EvidenceFile(evidence).charge());
        }
        return charges.containsKey(accused);
    }

    Map<Principal, String> all() {
        return Map.copyOf(charges);
    }
}
