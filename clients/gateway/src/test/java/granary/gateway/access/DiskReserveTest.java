package granary.gateway.access;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskReserveTest {
    private static final long STEP_BYTES = 1 << 20;

    @ParameterizedTest
    @ValueSource(longs = {100L << 20, 3L << 30, 100L << 30})
    void aCallerCannotTakeTheEndOfTheDiskFromAnother(long diskBytes) {
        var free = new AtomicLong(diskBytes);
        var reserve = new DiskReserve(free::get);

        while (reserve.tryStore("greedy", STEP_BYTES)) {
            free.addAndGet(-STEP_BYTES);
        }

        assertThat(free.get()).isGreaterThanOrEqualTo(Math.min(diskBytes / 2, DiskReserve.RESERVE_BYTES) - STEP_BYTES);
        assertThat(reserve.tryStore("modest", STEP_BYTES)).isTrue();
    }

    /** Like ramfs and some FUSE file systems, this one reports no blocks at all. */
    @Test
    void aFileSystemThatTellsNoSizeIsNotTakenForFull() {
        assertThat(DiskReserve.of(Path.of("/proc")).tryStore("payroll", STEP_BYTES))
                .isTrue();
    }

    @Test
    void aCallerGoesOnOnceRoomIsMade() {
        var free = new AtomicLong(STEP_BYTES);
        var reserve = new DiskReserve(free::get);
        assertThat(reserve.tryStore("payroll", 2 * STEP_BYTES)).isFalse();

        free.set(DiskReserve.RESERVE_BYTES);

        assertThat(reserve.tryStore("payroll", 2 * STEP_BYTES)).isTrue();
    }
}
