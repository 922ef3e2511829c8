package granary.backoffice.iso20022;

import granary.backoffice.time.TimeZones;
import granary.protocol.codec.MalformedException;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.ResolverStyle;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The date or time from which a payment is due. A date stands for its start. */
public record RequestedDate(String written, LocalDateTime local, Optional<ZoneOffset> offset) {
    /** The schema allows any number of decimal places, and 24:00:00 for the end of a day. */
    private static final Pattern BELOW_NANOS = Pattern.compile("(?<=\\.[0-9]{9})[0-9]+");

    private static final DateTimeFormatter DATE_TIME =
            DateTimeFormatter.ISO_DATE_TIME.withResolverStyle(ResolverStyle.SMART);

    private static final ZoneOffset EARLIEST_ZONE = ZoneOffset.ofHours(14);

    /** Earlier releases went by their own clocks, and paid an hour early when summer time ended. */
    private static final Duration OLD_ERROR = Duration.ofHours(2);

    static RequestedDate in(ParsedElement given) {
        boolean hasTime = given.name().equals("DtTm");
        try {
            TemporalAccessor parsed = (hasTime ? DATE_TIME : DateTimeFormatter.ISO_DATE)
                    .parse(BELOW_NANOS.matcher(given.text()).replaceFirst(""));
            return new RequestedDate(
                    given.text(),
                    hasTime
                            ? LocalDateTime.from(parsed)
                            : LocalDate.from(parsed).atStartOfDay(),
                    Optional.ofNullable(parsed.query(TemporalQueries.offset())));
        } catch (DateTimeException _) {
            throw new MalformedException("ReqdExctnDt must be a date such as 2027-09-30");
        }
    }

    /** One without an offset is in this machine's zone. */
    public boolean hasComeBy(long timeMillis) {
        return instantIn(ZoneId.systemDefault()).toEpochMilli() <= timeMillis;
    }

    /** Whether a payer in any zone, and of any release, may have taken it to have come. */
    public boolean mayHaveComeBy(long timeMillis) {
        return instantIn(EARLIEST_ZONE).minus(OLD_ERROR).toEpochMilli() <= timeMillis;
    }

    /** Returns one text for all its spellings, which is the same on every machine. */
    String meaning() {
        return offset.map(known -> local.toInstant(known).toString()).orElseGet(local::toString);
    }

    /** Returns the usual texts that have its meaning, beginning with its own. */
    public Stream<String> spellings() {
        Stream<ZoneOffset> zones =
                Stream.concat(offset.stream(), IntStream.rangeClosed(-12, 14).mapToObj(ZoneOffset::ofHours));
        return Stream.concat(
                Stream.of(written),
                offset.map(own -> zones.flatMap(zone -> spellingsOf(LocalDateTime.ofInstant(local.toInstant(own), zone))
                                .flatMap(text -> Stream.of(
                                                text + zone, text + zone.getId().replace("Z", "+00:00"))
                                        .distinct())))
                        .orElseGet(() -> spellingsOf(local)));
    }

    private static Stream<String> spellingsOf(LocalDateTime time) {
        String shortest = DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time);
        return Stream.concat(
                Stream.of(time.toLocalDate().toString())
                        .filter(_ -> time.toLocalTime().equals(LocalTime.MIDNIGHT)),
                !shortest.contains(".")
                        ? Stream.of("", ".000", ".000000", ".0000000").map(shortest::concat)
                        : Stream.of(shortest));
    }

    private Instant instantIn(ZoneId zone) {
        return offset.map(local::toInstant).orElseGet(() -> TimeZones.instantOf(local, zone));
    }
}
