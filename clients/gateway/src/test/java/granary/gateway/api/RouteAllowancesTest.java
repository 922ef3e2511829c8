package granary.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.crypto.HashDomain;
import granary.protocol.transaction.TransactionId;
import granary.protocol.transaction.TransactionKey;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RouteAllowancesTest {
    private static final int LINE_BYTES = 8 << 10;
    private static final int BASIC_LINES = (int) (RouteAllowances.BASIC_BYTES / LINE_BYTES);

    private final SecureRandom random = new SecureRandom();
    private long nowMillis = 1_800_000_000_000L;
    private long made;
    private final RouteAllowances allowances = new RouteAllowances(() -> Instant.ofEpochMilli(nowMillis));

    @Test
    void paymentsThatNeverRunUseUpOnlyTheirCallersAllowanceForOnePeriod() {
        assertThat(signAll("stranger", false)).isEqualTo(BASIC_LINES);
        assertThat(signAll("other", false)).isEqualTo(BASIC_LINES);

        nowMillis += RouteAllowances.PERIOD.toMillis() - 1;
        assertThat(signAll("stranger", false)).isZero();
        nowMillis += 100 * RouteAllowances.PERIOD.toMillis();
        assertThat(signAll("stranger", false)).isEqualTo(BASIC_LINES);
    }

    @Test
    void aBankThatPaysHasNoRateAndSavesUpToALimit() {
        assertThat(signAll("partner", true)).isEqualTo(10 * BASIC_LINES);

        assertThat((long) signAll("partner", false)).isEqualTo(RouteAllowances.MAX_SAVED_BYTES / LINE_BYTES);
    }

    @Test
    void onePaymentThatIsShownManyTimesPaysForOneLine() {
        List<TransactionKey> same = List.of(newKey(nowMillis));
        var runs = new CompletableFuture<Boolean>();
        for (int line = 0; line < BASIC_LINES; line++) {
            assertThat(allowances.tryCharge("stranger", same, LINE_BYTES, _ -> runs))
                    .isTrue();
        }

        runs.complete(true);

        assertThat(signAll("stranger", false)).isEqualTo(2);
    }

    private int signAll(String caller, boolean run) {
        int lines = 0;
        while (lines < 10 * BASIC_LINES
                && allowances.tryCharge(
                        caller, List.of(newKey(nowMillis)), LINE_BYTES, _ -> CompletableFuture.completedFuture(run))) {
            lines++;
        }
        return lines;
    }

    private TransactionKey newKey(long timeMillis) {
        long serial = made++;
        return new TransactionKey(
                1, TransactionId.at(timeMillis, random), HashDomain.LEAF.hash(out -> out.i64(serial)));
    }
}
