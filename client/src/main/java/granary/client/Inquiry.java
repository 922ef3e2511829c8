package granary.client;

import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Signed;
import granary.protocol.state.Absence;
import granary.protocol.state.Receipt;
import granary.protocol.transaction.TransactionKey;
import granary.protocol.verify.Verified;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A transaction whose fate is wanted, and what executors have said so far towards proving that it never ran. */
abstract class Inquiry {
    /** The receipt of another body that used this id, under a seal past the end of the window. */
    @Nullable
    Receipt rival;

    /** The first entries come only when the id's window has closed, so these start as shared empty values. */
    private Map<Integer, Verified<Signed<Absence>>> absences = Map.of();

    private Set<Integer> displacedBy = Set.of();

    abstract TransactionKey key();

    /** Whether anybody still waits for the answer. */
    abstract boolean isOpen();

    boolean hasAbsenceFrom(NodeId executor) {
        return absences.containsKey(executor.index());
    }

    /** Returns all absences so far. */
    Collection<Verified<Signed<Absence>>> absent(Verified<Signed<Absence>> absence) {
        absences = new TreeMap<>(absences);
        absences.put(absence.value().signer(), absence);
        return absences.values();
    }

    /** The executors that have signed that it never ran. */
    List<NodeId> deniers() {
        return absences.isEmpty()
                ? List.of()
                : absences.keySet().stream().map(NodeId::execution).toList();
    }

    int displacedWitnesses() {
        return displacedBy.size();
    }

    void displacedSays(NodeId executor) {
        displacedBy = new TreeSet<>(displacedBy);
        displacedBy.add(executor.index());
    }
}
