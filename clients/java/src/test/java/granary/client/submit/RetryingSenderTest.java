package granary.client.submit;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.SampleGenesis;
import granary.client.ScriptedExecutors;
import granary.client.peer.LedgerClock;
import granary.client.peer.PeerHealth;
import granary.protocol.genesis.Timing;
import org.junit.jupiter.api.Test;

class RetryingSenderTest {
    private static final int MANY_UNDER_WAY = 4;

    private final ScriptedExecutors ports = new ScriptedExecutors(SampleGenesis.VERIFIER);
    private final RetryingSender sender = new RetryingSender(
            ports.verifier,
            0,
            SampleGenesis.signer("client"),
            ports.host,
            new PeerHealth(ports.host),
            new LedgerClock(ports),
            (_, _) -> {});

    /** B2411. */
    @Test
    void aLaneSlowsDownOnlyOnceTheLastParcelsByTheShortcutHaveBeenCopied() {
        Timing timing = SampleGenesis.GENESIS.timing();
        sender.send(launched(1, true));
        sender.send(launched(2, false));

        ports.runFor(timing.receiptDeadlineMillis());
        assertThat(sender.periodsToNextBatch(MANY_UNDER_WAY))
                .as("the periods while copies are due")
                .isEqualTo(1);

        ports.runFor(2 * timing.tickMillis());
        assertThat(sender.periodsToNextBatch(MANY_UNDER_WAY)).isEqualTo(2);
    }

    private static Parcel launched(long number, boolean byShortcut) {
        var parcel = new Parcel(number);
        parcel.byShortcut = byShortcut;
        parcel.overdueMillis = 0;
        return parcel;
    }
}
