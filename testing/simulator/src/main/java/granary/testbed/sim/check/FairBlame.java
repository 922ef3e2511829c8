package granary.testbed.sim.check;

import granary.protocol.crypto.PublicKey;
import granary.protocol.evidence.Evidence;
import granary.protocol.evidence.store.EvidenceStore;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.Principal;
import granary.protocol.limit.SharedRate;
import granary.protocol.message.OperatorMessage;
import granary.protocol.port.Writes;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Verdict;
import granary.testbed.sim.Observer;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.Violation;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;

/** No honest node or member is blamed by an honest process, and the evidence that honest nodes keep is true and convicts only the faulty. */
final class FairBlame implements Observer {
    /** Slowness and bad luck can look like these, so they are counted and prove nothing. */
    private static final Set<Fault> CIRCUMSTANTIAL = EnumSet.of(Fault.OVER_QUOTA, Fault.STALE_READ);

    private final SimWorld world;
    private final Set<Fault> excused;
    private final PastLies pastLies;

    FairBlame(SimWorld world, PastLies pastLies, boolean excusesCircumstantial) {
        excused = excusesCircumstantial ? CIRCUMSTANTIAL : Set.of();
        this.world = world;
        this.pastLies = pastLies;
    }

    @Override
    public void blamed(SimProcess accuser, Peer accused, Fault fault) {
        if (accuser.isHonest() && !excused.contains(fault)) {
            Violation.unless(
                    pastLies.explain(accuser, accused, fault) || isFaulty(accuser, accused),
                    () -> accuser + " blames honest " + accused + " for " + fault);
        }
    }

    static List<Evidence> evidenceKeptBy(SimNode indexer) {
        var evidenceStore = new EvidenceStore(indexer.disk().inspect());
        return IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> evidenceStore
                        .answer(new OperatorMessage.EvidenceRequest(0, index))
                        .evidence())
                .takeWhile(Objects::nonNull)
                .map(Objects::requireNonNull)
                .toList();
    }

    private void checkEvidenceOf(SimNode indexer) {
        for (Evidence evidence : evidenceKeptBy(indexer)) {
            Verdict<Evidence> verdict = world.verifier().evidence(evidence);
            Violation.unless(verdict.holds(), () -> indexer + " keeps false " + evidence);
            Epoch epoch = world.verifier().epochOf(verdict.orThrow());
            Principal accused = evidence.accused();
            Violation.unless(
                    accused == null || isFaulty(epoch.keyOf(accused)) || pastLies.explain(evidence),
                    () -> indexer + " keeps evidence against honest " + accused + ": " + evidence);
        }
    }

    @Override
    public void madeDurable(SimNode node, Writes writes) {
        // Keys that begin with zero belong to the code that all layers share, which is rarely written.
        if (node.isHonest()
                && !writes.changes().isEmpty()
                && writes.changes().getFirst() instanceof Writes.Put put
                && put.key().array()[0] == 0) {
            checkEvidenceOf(node);
        }
    }

    private boolean isFaulty(SimProcess accuser, Peer accused) {
        Peer name = SharedRate.payerOf(accused);
        return world.processes().stream()
                .anyMatch(process -> !process.isHonest()
                        && accuser.roster().nameOf(process.key()).equals(name));
    }

    /** All of a member's clients have the same key, so the member answers for each of them. */
    private boolean isFaulty(PublicKey key) {
        return world.processes().stream()
                .anyMatch(process -> !process.isHonest() && process.key().equals(key));
    }
}
