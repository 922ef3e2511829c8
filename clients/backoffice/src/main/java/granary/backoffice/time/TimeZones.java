package granary.backoffice.time;

import java.time.Instant;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import org.joda.time.DateTimeZone;

/**
 * Converts between instants and local times by Joda-Time's copy of the tz database. A JDK's own copy is months old when it is
 * released, and differs among machines. Use this class in place of {@link ZoneId#getRules} and {@code atZone}.
 */
public final class TimeZones {
    private static final long MAX_SECONDS =
            Instant.parse("9999-12-31T00:00:00Z").getEpochSecond();

    private TimeZones() {}

    public static OffsetDateTime timeAt(long millis, ZoneId zone) {
        Instant instant = Instant.ofEpochMilli(millis);
        return instant.atOffset(rulesOf(zone)
                .map(rules -> offsetOf(rules.getOffset(millis)))
                .orElseGet(() -> zone.getRules().getOffset(instant)));
    }

    /** A time that comes twice is taken the first time, and one that is skipped has the offset from before. */
    public static Instant instantOf(LocalDateTime time, ZoneId zone) {
        // A date in a file may lie beyond what milliseconds can count.
        long seconds = Math.clamp(time.toEpochSecond(ZoneOffset.UTC), -MAX_SECONDS, MAX_SECONDS);
        return time.toInstant(rulesOf(zone)
                .map(rules -> offsetOf(rules.getOffsetFromLocal(1000 * seconds)))
                .orElseGet(() -> zone.getRules().getOffset(time)));
    }

    /** Returns the zones of places, such as America/Chicago, in the order of their names. */
    public static List<ZoneId> places() {
        var known = ZoneId.getAvailableZoneIds();
        return DateTimeZone.getAvailableIDs().stream()
                .filter(known::contains)
                .sorted()
                .map(ZoneId::of)
                .toList();
    }

    /** A name such as UTC+2 is no place, and has no rules in the database. */
    private static Optional<DateTimeZone> rulesOf(ZoneId zone) {
        return Optional.of(zone)
                .filter(named -> !(named instanceof ZoneOffset))
                .map(ZoneId::getId)
                .filter(name -> DateTimeZone.getAvailableIDs().contains(name))
                .map(DateTimeZone::forID);
    }

    private static ZoneOffset offsetOf(int millis) {
        return ZoneOffset.ofTotalSeconds(millis / 1000);
    }
}
