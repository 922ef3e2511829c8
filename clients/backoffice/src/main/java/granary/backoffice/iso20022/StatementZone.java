package granary.backoffice.iso20022;

import granary.backoffice.time.TimeZones;
import granary.protocol.codec.MalformedException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.time.temporal.TemporalAccessor;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The zone in which a statement has its days, as its period's bounds give it. A bound has an offset, and may also name its
 * zone, as in {@code 2027-03-01T00:00-06:00[America/Chicago]} (RFC 9557).
 */
public sealed interface StatementZone {
    /** Parses a bound. It takes 24:00 for the end of a day, as ISO 8601 does, and a leap second for the one before. */
    static TemporalAccessor parseBound(String text) {
        // The style that takes 24:00 would also take 31 November for the 30th.
        var _ = LocalDate.parse(text.replaceFirst("[Tt].*", ""));
        return DateTimeFormatter.ISO_ZONED_DATE_TIME
                .withResolverStyle(ResolverStyle.SMART)
                .parse(text.replace("23:59:60", "23:59:59"));
    }

    /** Returns the local time. Throws a {@link MalformedException} if the bounds leave its day open. */
    OffsetDateTime timeAt(long millis);

    /** A zone that was named, or one offset for the whole period. */
    record Known(ZoneId zone) implements StatementZone {
        @Override
        public OffsetDateTime timeAt(long millis) {
            return TimeZones.timeAt(millis, zone);
        }

        /** Writes a bound that gives this zone again. */
        public String bound(long millis) {
            return DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(timeAt(millis))
                    + (zone instanceof ZoneOffset ? "" : "[" + zone + "]");
        }
    }

    /**
     * Two offsets, which do not say when the clocks changed between them.
     *
     * @param places those whose clocks have both offsets. If there is none, only the first and the last day have a known one
     */
    record Changing(OffsetDateTime from, OffsetDateTime to, List<ZoneId> places) implements StatementZone {
        @Override
        public OffsetDateTime timeAt(long millis) {
            List<OffsetDateTime> readings = places.isEmpty()
                    ? byOffsets(Instant.ofEpochMilli(millis))
                    : places.stream()
                            .map(place -> TimeZones.timeAt(millis, place))
                            .toList();
            LocalDate day = readings.getFirst().toLocalDate();
            if (!readings.stream().allMatch(reading -> reading.toLocalDate().equals(day))) {
                throw new MalformedException(
                        ("the day of %s depends on when the clocks changed from %s to %s. Name the zone after the period's"
                                        + " start, as in %s[America/Chicago], or split the period at the change")
                                .formatted(Instant.ofEpochMilli(millis), from.getOffset(), to.getOffset(), from));
            }
            return readings.getFirst();
        }

        private List<OffsetDateTime> byOffsets(Instant instant) {
            OffsetDateTime early = instant.atOffset(from.getOffset());
            OffsetDateTime late = instant.atOffset(to.getOffset());
            boolean isFirstDay = early.toLocalDate().equals(from.toLocalDate());
            boolean isLastDay = late.toLocalDate().equals(to.minusNanos(1).toLocalDate());
            return isFirstDay == isLastDay ? List.of(early, late) : List.of(isFirstDay ? early : late);
        }
    }

    /** Takes the bounds as they were written. One that names no offset has the other's, or else UTC. */
    static StatementZone of(Optional<String> from, Optional<String> to) {
        List<String> texts = Stream.of(from, to).flatMap(Optional::stream).toList();
        List<TemporalAccessor> bounds =
                texts.stream().flatMap(StatementZone::parsed).toList();
        List<ZoneId> named = bounds.stream()
                .map(ZoneId::from)
                .filter(zone -> !(zone instanceof ZoneOffset))
                .distinct()
                .toList();
        MalformedException.require(named.size() < 2, "the period's bounds name different zones");
        if (!named.isEmpty()) {
            return new Known(named.getFirst());
        } else if (bounds.isEmpty()) {
            return new Known(ZoneOffset.UTC);
        }
        OffsetDateTime start = OffsetDateTime.from(bounds.getFirst());
        OffsetDateTime end = OffsetDateTime.from(bounds.getLast());
        if (start.getOffset().equals(end.getOffset())) {
            return new Known(start.getOffset());
        }
        List<ZoneId> places = TimeZones.places().stream()
                .filter(place -> has(place, start) && has(place, end))
                .toList();
        // By RFC 9557, a Z gives an instant and says nothing of the local offset.
        if (places.isEmpty() && texts.stream().anyMatch(text -> text.endsWith("Z"))) {
            return new Known(texts.getLast().endsWith("Z") ? start.getOffset() : end.getOffset());
        }
        return new Changing(start, end, places);
    }

    /** Where the clocks change at midnight, a bound may be written in either offset. */
    private static boolean has(ZoneId place, OffsetDateTime bound) {
        long millis = bound.toInstant().toEpochMilli();
        return Stream.of(millis - 1, millis)
                .anyMatch(near -> TimeZones.timeAt(near, place).getOffset().equals(bound.getOffset()));
    }

    /** A command also takes a bare date, or a span before now. */
    private static Stream<TemporalAccessor> parsed(String time) {
        try {
            return Stream.of(parseBound(time));
        } catch (DateTimeParseException _) {
            return Stream.empty();
        }
    }
}
