package granary.localnet;

import granary.member.charter.AmendmentDraft;
import granary.member.charter.RecoveryDraft;
import granary.member.charter.RecoverySteps;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Terms;
import granary.protocol.recovery.RecoveryPlan;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeoutException;

/** Takes every member's steps of a recovery on a local network. */
public record LocalRecovery(boolean mayForce) {
    /** Returns those that are down, and keep their seats under the next terms. */
    static List<NodeHome> stoppedOrderers(LocalNetwork network, Terms next) {
        List<NodeId> leavers = next.leaversSince(network.epoch().terms());
        return network.epoch().ordering().seated().stream()
                .filter(seat -> !leavers.contains(seat) && network.process(seat).isEmpty())
                .map(network.roster()::holderOf)
                .toList();
    }

    void decide(LocalNetwork network, AmendmentDraft charter, RecoverySteps steps) throws TimeoutException {
        RecoveryDraft stop = signed(network, RecoveryDraft.of(charter, System.currentTimeMillis()));
        RecoveryPlan plan = steps.stop(stop, mayForce, Set.of()).orElse(null);
        if (plan != null) {
            steps.progress()
                    .accept("The ledger goes on from block %,d%s."
                            .formatted(plan.adoption().block().height() - 1, plan.isForced() ? ", by force" : ""));
            Optional<String> refusal = steps.enact(signed(network, stop.with(plan)), Set.of());
            if (refusal.isPresent()) {
                throw new TimeoutException(refusal.get());
            }
        }
    }

    private static RecoveryDraft signed(LocalNetwork network, RecoveryDraft draft) {
        return network.keys().signedByAll(draft.epoch(), draft, RecoveryDraft::signedWith);
    }
}
