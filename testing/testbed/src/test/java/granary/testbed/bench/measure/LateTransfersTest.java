package granary.testbed.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.Capacity;
import java.util.List;
import org.junit.jupiter.api.Test;

class LateTransfersTest {
    private final LateTransfers late = new LateTransfers(new Capacity(1000, List.of(100, 100), List.of(0, 0)));

    @Test
    void aMemberIsLeftOutOnlyInASecondInWhichItExceedsItsReservation() {
        late.add(0, 0, 9_000_000, 101);
        late.add(1, 999_999, 2_000_000, 100);
        late.add(0, 1_000_000, 2_000_001, 99);
        late.add(0, 1_999_999, 5_000_001, 1);

        assertThat(late.json())
                .containsEntry("transfers", 200L)
                .containsEntry("late_per_million", 500_000L)
                .containsEntry("over_5_s", 1L)
                .containsEntry("late_each_second", List.of(0L, 100L))
                .containsEntry("max_ms_each_second", List.of(2000L, 5001L));
    }

    @Test
    void aTransferThatIsNeverSavedIsLate() {
        late.add(0, 0, TransferLog.NEVER, 1);

        assertThat(late.json()).containsEntry("over_5_s", 1L).containsEntry("max_ms", null);
    }
}
