package granary.client.submit;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.SampleGenesis;
import granary.client.ScriptedExecutors;
import granary.client.peer.LedgerClock;
import granary.client.peer.PeerHealth;
import granary.protocol.genesis.Timing;
import granary.protocol.verify.Fault;
import org.junit.jupiter.api.Test;

class RetryingSenderTest {
    private static final int MANY_UNDER_WAY = 4;

    private final ScriptedExecutors ports = new ScriptedExecutors(SampleGenesis.VERIFIER);
    private final PeerHealth health = new PeerHealth(ports.host);
    private final RetryingSender sender = new RetryingSender(
            ports.verifier,
            0,
            SampleGenesis.signer("client"),
            ports.host,
            health,
            new LedgerClock(ports, SampleGenesis.GENESIS.timing()),
            (_, _) -> {});

    /** B2411. */
    @Test
    void aLaneSlowsDownOnlyOnceTheLastParcelsByTheShortcutHaveBeenCopied() {
        Timing timing = SampleGenesis.GENESIS.timing();
        sender.send(launched(1));
        SampleGenesis.GENESIS.dispersers().forEach(disperser -> health.ban(disperser, Fault.UNEXPECTED_MESSAGE));
        sender.send(launched(2));

        ports.runFor(timing.receiptDeadlineMillis());
        assertThat(sender.periodsToNextBatch(MANY_UNDER_WAY))
                .as("the periods while copies are due")
                .isEqualTo(1);

        ports.runFor(2 * timing.tickMillis());
        assertThat(sender.periodsToNextBatch(MANY_UNDER_WAY)).isEqualTo(2);
    }

    private static Parcel launched(long number) {
        var parcel = new Parcel(number);
        parcel.overdueMillis = 0;
        return parcel;
    }
}
