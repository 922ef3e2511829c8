package granary.testbed.campaign;

import granary.testbed.bench.fault.Action;
import granary.testbed.bench.fault.Lying;
import granary.testbed.bench.fault.Target;
import granary.testbed.liar.Lie;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Faults that strike a healthy network together, and end together.
 *
 * @param leavesQuorums whether the ledger must go on saving meanwhile
 * @param learner an executor to wipe, which must catch up while the faults last
 */
record Scenario(String name, List<Blow> blows, boolean leavesQuorums, Optional<Blow> learner) {
    record Blow(Action action, Target target) {}

    static Scenario survivable(String name, Blow... blows) {
        return new Scenario(name, List.of(blows), true, Optional.empty());
    }

    static Scenario outage(String name, Blow... blows) {
        return new Scenario(name, List.of(blows), false, Optional.empty());
    }

    Scenario withLearner(Blow wipe) {
        return new Scenario(name, blows, leavesQuorums, Optional.of(wipe));
    }

    Stream<Blow> allBlows() {
        return Stream.concat(blows.stream(), learner.stream());
    }

    List<Lie> lies() {
        return blows.stream()
                .flatMap(blow -> blow.action() instanceof Lying lying ? Stream.of(lying.lie()) : Stream.empty())
                .toList();
    }
}
