package granary.testbed.campaign;

import granary.testbed.bench.fault.LieFault;
import granary.testbed.bench.fault.PlannedFault;
import granary.testbed.byzantine.plan.Lie;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Faults that strike a healthy network together, and end together.
 *
 * @param leavesQuorums whether the ledger must go on saving meanwhile
 * @param learner an executor to wipe, which must catch up while the faults last
 */
record Scenario(String name, List<PlannedFault> faults, boolean leavesQuorums, Optional<PlannedFault> learner) {
    static Scenario survivable(String name, PlannedFault... faults) {
        return new Scenario(name, List.of(faults), true, Optional.empty());
    }

    static Scenario outage(String name, PlannedFault... faults) {
        return new Scenario(name, List.of(faults), false, Optional.empty());
    }

    Scenario withStateSync(PlannedFault wipe) {
        return new Scenario(name, faults, leavesQuorums, Optional.of(wipe));
    }

    Stream<PlannedFault> allFaults() {
        return Stream.concat(faults.stream(), learner.stream());
    }

    List<Lie> lies() {
        return faults.stream()
                .flatMap(fault -> fault.action() instanceof LieFault lying ? Stream.of(lying.lie()) : Stream.empty())
                .toList();
    }
}
