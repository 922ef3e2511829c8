package granary.execution.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.evidence.Evidence;
import granary.testkit.KnownBug;
import org.junit.jupiter.api.Test;

/** Two runs of one network stand for the chain that a recovery gave up and the one that took its place. */
class GivenUpAttestationTest {
    @Test
    @KnownBug(value = "B680", failsWith = "whether an honest executor is convicted")
    void anAttestationOfAGivenUpBlockConvictsNobody() {
        var before = ExecutionLayer.small();
        before.order(before.transfer(1, 2, 500));
        before.world.runFor(10_000);
        var after = ExecutionLayer.small();
        after.world.runFor(10_000);
        var kept = before.inquirer(0).rootsOf(before.executor(0)).get(5);
        var current = after.inquirer(0).rootsOf(after.executor(0)).get(5);

        var verdict = after.world.keys().verifier().evidence(new Evidence.ConflictingRoots(kept, current));

        assertThat(verdict.holds())
                .as("whether an honest executor is convicted")
                .isFalse();
    }
}
