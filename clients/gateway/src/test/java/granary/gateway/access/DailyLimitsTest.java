package granary.gateway.access;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.Timing;
import granary.protocol.keys.ChargeDay;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.TransactionId;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneId;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DailyLimitsTest {
    private static final Timing TIMING = Timing.STANDARD;
    private static final Map<AssetId, BigDecimal> ONE_DOLLAR = Map.of(AssetId.parse("USD@40"), BigDecimal.ONE);

    @ParameterizedTest
    @CsvSource(textBlock = """
            # A harvest evening, when the date in UTC is already the next.
            America/Chicago,  2025-07-02T01:00:00Z, 2025-07-01T05:00:00Z, 2025-07-02T05:00:00Z
            # The clocks go forward, and back.
            America/Chicago,  2025-03-09T12:00:00Z, 2025-03-09T06:00:00Z, 2025-03-10T05:00:00Z
            America/Chicago,  2025-11-03T05:30:00Z, 2025-11-02T05:00:00Z, 2025-11-03T06:00:00Z
            # B3224. These zones changed their rules in 2026.
            America/Winnipeg,  2027-01-10T05:30:00Z, 2027-01-10T05:00:00Z, 2027-01-11T05:00:00Z
            Africa/Casablanca, 2027-01-10T23:30:00Z, 2027-01-10T00:00:00Z, 2027-01-11T00:00:00Z
            # A day without a midnight.
            America/Havana,   2025-03-09T05:00:00Z, 2025-03-09T05:00:00Z, 2025-03-10T04:00:00Z
            # The clocks went back from 00:01 to 23:01, so the old date returned.
            America/St_Johns, 2010-11-07T03:00:00Z, 2010-11-07T02:30:00Z, 2010-11-08T03:30:00Z
            """)
    void aChargeCountsAgainstTheZonesDayInWhichItsWindowOpens(
            ZoneId zone, Instant opens, Instant begins, Instant ends) {
        var id = TransactionId.at(opens.toEpochMilli() + TIMING.idSkewMillis(), new SplittableRandom(1));

        assertThat(new DailyLimits("00", ONE_DOLLAR, zone, TIMING)
                        .chargesFor(ONE_DOLLAR, id)
                        .getFirst()
                        .day())
                .isEqualTo(new ChargeDay(begins.toEpochMilli(), ends.toEpochMilli()));
    }
}
