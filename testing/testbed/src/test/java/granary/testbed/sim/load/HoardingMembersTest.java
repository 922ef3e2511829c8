package granary.testbed.sim.load;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.chain.LeaderOrder;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Layer;
import granary.testbed.bench.fault.FaultFile;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.cost.Hardware;
import granary.testkit.Slow;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replays an attack that the search found, in which members hoard while ten slow orderers lead in a row. */
@Slow(seconds = 120)
class HoardingMembersTest {
    private static final Path ATTACK = Path.of("../..", "scripts", "faults", "searched-member-hoards.csv");
    private static final int FIRST_SLOW_VIEW = 76;

    /** The bound with ten faulty leaders in a row, and the time that is allowed for execution. */
    private static final double BOUND_MILLIS = 3700 + 520;

    private final LoadRun run =
            new LoadRun(LoadPlan.of(new Hardware(40, 500, 3, 1000, new Hardware.Sharing.Nothing()), 15_000, 6)
                    .withSeed(37)
                    .withWeight(8)
                    .withDrainSeconds(8)
                    .withFaults(FaultFile.read(ATTACK, NetworkSize.FULL::of)));

    @ParameterizedTest
    @ValueSource(
            strings = {
                "searched-member-hoards",
                "searched-hoard-and-stall",
                "searched-bare-quorum-and-flood",
                "searched-void-and-hoard",
                "searched-narrow-links",
                "searched-one-machine",
                "one-machine-ten-in-a-row",
                "ten-leaders-in-a-row",
                "flood-and-stall",
                "forged-void-and-stall",
                "bare-quorum-and-burst"
            })
    void theAttacksOrderersLeadTenViewsInARow(String attack) {
        Genesis genesis = run.world().genesis();

        assertThat(FaultFile.read(ATTACK.resolveSibling(attack + ".csv"), NetworkSize.FULL::of).stream()
                        .flatMap(fault -> fault.target().candidates(genesis).stream())
                        .filter(node -> node.layer() == Layer.ORDERING)
                        .distinct())
                .hasSize(10)
                .containsExactlyInAnyOrderElementsOf(IntStream.range(FIRST_SLOW_VIEW, FIRST_SLOW_VIEW + 10)
                        .mapToObj(new LeaderOrder(genesis)::leaderOf)
                        .toList());
    }

    @Test
    void honestMembersWaitNoLongerThanTheBound() {
        assertThat(run.run().worst().p99Millis())
                .as("the worst p99 of an honest member, in ms")
                .isLessThanOrEqualTo(BOUND_MILLIS);
    }
}
