package granary.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import granary.backoffice.iso20022.Pain001;
import granary.gateway.access.MemoryBudget;
import granary.testkit.KnownBug;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
        MemoryBudget budget = leftByAGreedyCaller();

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

    /** A bulk keeps a proof for each lien. In the control, it has a tenth of the liens and of the tokens. */
    @ParameterizedTest
    @ValueSource(ints = {10, 1})
    @KnownBug(value = "B3396", failsWith = "room for the bulk", controls = 1)
    void aCallerThatTakesAllItCanLeavesRoomForAnothersHeaviestBulkOfOperations(int divisor) {
        long bytes = RequestClass.BULK.baseBytes
                + MemoryCosts.ofJson(RequestClass.BULK.maxBodyBytes, Json.MAX_TOKENS / divisor)
                + MemoryCosts.ofPayments(10_000 / divisor, 10_000 / divisor);

        assertThat(leftByAGreedyCaller().leaseFor("modest").tryResize(bytes))
                .as("room for the bulk")
                .isTrue();
    }

    private static MemoryBudget leftByAGreedyCaller() {
        var budget = new MemoryBudget(MemoryCosts.BUDGET_BYTES);
        for (long bytes = MemoryCosts.BUDGET_BYTES / 3; bytes > 0; ) {
            bytes = budget.leaseFor("greedy").tryResize(bytes) ? bytes : bytes / 2;
        }
        return budget;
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
