package granary.storage.repair;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.certificate.BatchHeader;
import granary.protocol.genesis.NodeId;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RepairPacerTest {
    private static final long DAY_BYTES = 60_000_000_000L;
    private static final long HALF_HOUR_SECONDS = 1800;
    private static final long HARVEST_BYTES_PER_SECOND = 7_500_000;
    private static final int SECONDS = 10;

    private final Fixture clock = new Fixture();
    private final RepairPacer pace = new RepairPacer(Fixture.GENESIS.storage(), clock);

    /** 17,400 bytes is a day cut into 40 batches a second. */
    @ParameterizedTest
    @ValueSource(ints = {17_400, 500_000, BatchHeader.MAX_LENGTH})
    void aNodeAloneMayRepairADayInHalfAnHour(int batchBytes) {
        assertThat(bytesPerSecond(batchBytes, 0))
                .isBetween(DAY_BYTES / HALF_HOUR_SECONDS + HARVEST_BYTES_PER_SECOND, 67_000_000L);
    }

    @Test
    void twentyTogetherReadAboutAsMuchAsTwoUntilTheOthersFallSilent() {
        assertThat(20 * bytesPerSecond(100_000, 19)).isBetween(120_000_000L, 134_000_000L);

        clock.advance(3000);
        assertThat(bytesPerSecond(100_000, 0)).isGreaterThan(60_000_000);
    }

    @Test
    void whatTheChainAddsIsRepairedOnTopOfTheShareHoweverManyClaimToRepair() {
        long addedPerSecond = 36_000_000;
        long bytes = 0;
        for (int step = 0; step < SECONDS * 100; step++) {
            IntStream.range(0, 59).mapToObj(NodeId::storage).forEach(pace::onRepairing);
            pace.onNewlyMissing(360_000);
            while (pace.waitMillis() == 0) {
                pace.charge(360_000);
                bytes += 360_000;
            }
            clock.advance(10);
        }

        assertThat(bytes / SECONDS - addedPerSecond).isBetween(2_000_000L, 3_000_000L);
    }

    private long bytesPerSecond(int batchBytes, int otherRepairers) {
        long bytes = 0;
        for (int step = 0; step < SECONDS * 100; step++) {
            IntStream.range(0, otherRepairers).mapToObj(NodeId::storage).forEach(pace::onRepairing);
            while (pace.waitMillis() == 0) {
                pace.charge(batchBytes);
                bytes += batchBytes;
            }
            clock.advance(10);
        }
        return bytes / SECONDS;
    }
}
