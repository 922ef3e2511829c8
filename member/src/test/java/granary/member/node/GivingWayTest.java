package granary.member.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class GivingWayTest {
    private static final Path OWN_STATE = Path.of("/proc/thread-self/stat");
    private static final int SCHED_IDLE = 5;

    /** Without the right to come back, the thread ends at once and has changed nothing. */
    @Test
    @Timeout(120)
    void threadsGiveWayOnlyIfTheyCanComeBackAndThenDo() throws Exception {
        assumeTrue(Files.exists(OWN_STATE), "only Linux has this");
        Thread cold = Thread.ofPlatform().start(() -> GivingWay.giveWayFor(Duration.ofDays(1)));

        while (cold.isAlive() && policy() != SCHED_IDLE) {
            cold.join(10);
        }
        cold.interrupt();
        cold.join();

        assertThat(policy()).isNotEqualTo(SCHED_IDLE);
    }

    private static int policy() throws IOException {
        String state = Files.readString(OWN_STATE);
        return Integer.parseInt(state.substring(state.lastIndexOf(')') + 2).split(" ", -1)[38]);
    }
}
