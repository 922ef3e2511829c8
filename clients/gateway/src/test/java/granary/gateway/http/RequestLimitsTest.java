package granary.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import granary.backoffice.iso20022.Pain001;
import granary.gateway.access.MemoryBudget;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each class of requests has its own limit, so callers can fill them all at once. */
class RequestLimitsTest {
    private static final long HEAP_MIB = 1024;

    @Test
    void someConnectionIsAlwaysIdle() {
        assertThat(Stream.of(RequestClass.values())
                        .mapToInt(requests -> requests.atOnce)
                        .sum())
                .isLessThan(ConnectionTable.USUAL_LIMIT - 512);
    }

    @Test
    void callersThatFillEveryClassWithTheLargestBodiesHoldLessThanHalfTheHeap() {
        var budget = new MemoryBudget(MemoryCosts.BUDGET_BYTES);
        long heldBytes = 0;

        for (RequestClass requests : RequestClass.values()) {
            long bytes = requests.baseBytes + MemoryCosts.ofJson(requests.maxBodyBytes, Json.MAX_TOKENS);
            for (int place = 0; place < requests.atOnce; place++) {
                heldBytes += budget.leaseFor("caller " + place).tryResize(bytes) ? bytes : 0;
            }
        }

        assertThat(heldBytes >> 20).isBetween(HEAP_MIB / 4, HEAP_MIB / 2);
    }

    @Test
    void aCallerThatTakesAllItCanLeavesRoomForTheLargestRequestOfAnother() {
        var budget = new MemoryBudget(MemoryCosts.BUDGET_BYTES);
        for (long bytes = MemoryCosts.BUDGET_BYTES / 3; bytes > 0; ) {
            bytes = budget.leaseFor("greedy").tryResize(bytes) ? bytes : bytes / 2;
        }

        for (long bytes : List.of(
                RequestClass.FILES.baseBytes + MemoryCosts.ofXml(16 << 20),
                RequestClass.FILES.baseBytes
                        + MemoryCosts.ofPayingFile(
                                new Pain001.Size(100_000, 100_000 * (448 + 2 * 140) + 1_000 * 640, 0)),
                RequestClass.BULK.baseBytes
                        + MemoryCosts.ofJson(RequestClass.BULK.maxBodyBytes, 20 * 10_000)
                        + MemoryCosts.ofPayments(10_000, 0),
                RequestClass.STATEMENTS.baseBytes + 25_000 * MemoryCosts.ENTRY_BYTES)) {
            try (MemoryBudget.Lease lease = budget.leaseFor("modest")) {
                assertThat(lease.tryResize(bytes)).as("%d MiB", bytes >> 20).isTrue();
            }
        }
    }

    @Test
    void noNumberOfCallersWithLargeRequestsLeavesAHundredPaymentsWithoutRoom() {
        var budget = new MemoryBudget(MemoryCosts.BUDGET_BYTES);
        for (long mib = 140; mib > 8; mib--) {
            var _ = budget.leaseFor("caller " + mib).tryResize(mib << 20);
        }

        for (int payment = 0; payment < 100; payment++) {
            assertThat(budget.leaseFor("modest").tryResize(RequestClass.SIGNING.baseBytes))
                    .isTrue();
        }
    }
}
