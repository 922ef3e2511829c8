package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.testkit.Slow;
import org.junit.jupiter.api.Test;

/** B942. Only the storage nodes are left to tell the gateway of the new epoch. */
@Slow(seconds = 70)
class PausedGatewayIT extends GatewayFixture {
    @Test
    void aGatewayThatMissedTheReplacementOfAllExecutorsPaysAgain() throws Exception {
        gateway.signed(TRANSFERS + "?wait=120", transfer(1, 2, "3")).ok();

        signal("STOP");
        try {
            granary(network.dir(), "amend", "--replace", "execution:0-3,ordering:0-3");
        } finally {
            signal("CONT");
        }

        // The gateway may be about to close the old connection as idle.
        try (GatewayCaller caller = callerWith("later --may sign --unlimited")) {
            caller.signed(TRANSFERS + "?wait=120", transfer(1, 2, "4")).ok();
            assertThat(caller.balance(2)).isEqualTo(Long.toString(OPENING + 7));
        }
    }

    private void signal(String name) throws Exception {
        String pid = Long.toString(process.process().orElseThrow().pid());
        assertThat(new ProcessBuilder("kill", "-" + name, pid).start().waitFor())
                .isZero();
    }
}
