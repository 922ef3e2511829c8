package granary.testbed.sim.load;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.NodeId;
import granary.testbed.bench.fault.FaultFile;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.cost.Hardware;
import granary.testkit.KnownBug;
import granary.testkit.Slow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Replays the worst attack that the search has found, in which members hoard while ten slow orderers lead in a row. */
class HoardingMembersTest {
    private static final Path ATTACK = Path.of("..", "scripts", "faults", "searched-member-hoards.csv");
    private static final int FIRST_SLOW_VIEW = 76;

    /** The bound with ten faulty leaders in a row, and the time that is allowed for execution. */
    private static final double BOUND_MILLIS = 3700 + 520;

    private final LoadRun run =
            new LoadRun(LoadPlan.of(new Hardware(40, 500, 3, 1000, new Hardware.Sharing.Nothing()), 15_000, 6)
                    .withSeed(37)
                    .withWeight(8)
                    .withDrainSeconds(8)
                    .withFaults(FaultFile.read(ATTACK, NetworkSize.FULL::of)));

    /** The order of leaders follows from genesis, so a change to that calls for other orderers in the file. */
    @Test
    void theAttacksOrderersLeadTenViewsInARow() throws IOException {
        Genesis genesis = run.world().genesis();
        int size = genesis.ordering().size();
        String attack = Files.readString(ATTACK);

        assertThat(IntStream.range(FIRST_SLOW_VIEW, FIRST_SLOW_VIEW + 10)
                        .<NodeId>mapToObj(
                                view -> genesis.leadersOfLap(view / size).get(view % size)))
                .allMatch(leader -> attack.contains("lie:slow-leader," + leader + ","));
    }

    @Test
    @Slow
    @KnownBug(value = "B58", failsWith = "the worst p99 of an honest member")
    void honestMembersWaitNoLongerThanTheBound() {
        assertThat(run.run().worst().p99Millis())
                .as("the worst p99 of an honest member, in ms")
                .isLessThanOrEqualTo(BOUND_MILLIS);
    }
}
