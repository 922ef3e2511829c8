package granary.client.outcome;

import granary.protocol.genesis.NodeId;
import granary.protocol.state.Absence;
import granary.protocol.state.Displacement;
import granary.protocol.state.Receipt;
import granary.protocol.transaction.TransactionKey;
import granary.protocol.verify.Verified;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An open query for one transaction's outcome, with the executors' signatures so far that it never ran. */
public abstract class OutcomeQuery {
    /** The receipt of another body that used this id, under a seal past the end of the window. */
    @Nullable
    Verified<Receipt> rival;

    /** Few queries outlast their id's window, so these two collections are made only when they are needed. */
    private @Nullable ExecutorSignatures<Absence> absences;

    private @Nullable ExecutorSignatures<Displacement> displacements;

    public abstract TransactionKey key();

    /** Whether anybody still waits for the answer. */
    public abstract boolean isOpen();

    /** Takes over what another query for the same body has collected. */
    void inherit(OutcomeQuery earlier) {
        rival = earlier.rival;
        absences = earlier.absences;
        displacements = earlier.displacements;
    }

    ExecutorSignatures<Absence> absences() {
        if (absences == null) {
            absences = new ExecutorSignatures<>();
        }
        return absences;
    }

    ExecutorSignatures<Displacement> displacements() {
        if (displacements == null) {
            displacements = new ExecutorSignatures<>();
        }
        return displacements;
    }

    /** Returns the executors that have signed that this body has no result. */
    List<NodeId> executorsReportingNoResult() {
        return absences == null && displacements == null
                ? List.of()
                : Stream.concat(absences().signers().stream(), displacements().signers().stream())
                        .toList();
    }
}
