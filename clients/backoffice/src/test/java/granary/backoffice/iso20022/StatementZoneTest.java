package granary.backoffice.iso20022;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** B3220. */
class StatementZoneTest {
    @ParameterizedTest
    @CsvSource({
        "2027-03-01T00:00-06:00, 2027-04-01T00:00-05:00, 2027-03-20T00:30-05:00",
        "2027-03-01T00:00-06:00, 2027-04-01T00:00-05:00, 2027-03-10T23:30-06:00",
        "2027-03-08T00:00-05:00, 2027-03-15T00:00-04:00, 2027-03-13T23:30-05:00",
        "2027-10-01T00:00+02:00, 2027-11-01T00:00+01:00, 2027-10-31T00:30+02:00",
        "2027-11-01T00:00-05:00, 2027-12-01T00:00-06:00, 2027-11-20T23:30-06:00",
        "2027-03-01T00:00Z, 2027-04-01T00:00+01:00, 2027-03-10T23:30Z",
        "2027-01-01T00:00-06:00[America/Chicago], 2028-01-01T00:00-06:00, 2027-07-01T00:30-05:00",
        "2027-01-09T24:00:00-06:00, 2027-01-12T24:00:00-06:00, 2027-01-10T22:00-06:00",
        "2027-01-01T00:00-06:00, 2027-01-20T03:00:00Z, 2027-01-10T22:00-06:00",
        "2027-01-01T00:00+02:10, 2027-01-02T00:00+01:10, 2027-01-01T00:30+02:10",
        "2027-01-01T00:00+02:10, 2027-01-02T00:00+01:10, 2027-01-01T23:30+01:10"
    })
    void aMomentHasTheDayOfThePlaceThatAsks(String from, String to, OffsetDateTime local) {
        assertThat(timeAt(from, to, local).toLocalDate()).isEqualTo(local.toLocalDate());
    }

    /** Athens and Jerusalem change their clocks on different days, and no place has the other offsets. */
    @ParameterizedTest
    @CsvSource({
        "2027-03-01T00:00+02:00, 2027-04-01T00:00+03:00, 2027-03-26T23:30+02:00",
        "2027-01-01T00:00+01:10, 2027-01-08T00:00+02:10, 2027-01-04T00:30+02:10"
    })
    void aDayThatTheOffsetsLeaveOpenIsNotGuessed(String from, String to, OffsetDateTime local) {
        assertThatThrownBy(() -> timeAt(from, to, local)).hasMessageContaining("Name the zone");
    }

    /** B3383. */
    @Test
    void aBoundIsAMomentThatExists() {
        assertThatThrownBy(() -> StatementZone.parseBound("2026-11-31T00:00:00Z"))
                .isInstanceOf(DateTimeException.class);
        assertThatThrownBy(() -> StatementZone.parseBound("2027-02-29T24:00Z")).isInstanceOf(DateTimeException.class);
        assertThat(OffsetDateTime.from(StatementZone.parseBound("2026-11-30T24:00:00.000-06:00")))
                .isEqualTo("2026-12-01T00:00-06:00");
        assertThat(OffsetDateTime.from(StatementZone.parseBound("2016-12-31T23:59:60Z")))
                .isEqualTo("2016-12-31T23:59:59Z");
    }

    private static OffsetDateTime timeAt(String from, String to, OffsetDateTime moment) {
        return StatementZone.of(Optional.of(from), Optional.of(to))
                .timeAt(moment.toInstant().toEpochMilli());
    }
}
