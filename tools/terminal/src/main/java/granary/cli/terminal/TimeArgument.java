package granary.cli.terminal;

import granary.client.trade.SafeText;
import granary.runtime.SetupException;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses a time on the command line. A time of day needs its zone, since a trade's parties may be in several. */
public final class TimeArgument {
    public static final String FORMS = "like 2027-09-30T17:00-05:00, or from now: +90s, +30m, +2h, +7d";
    public static final String PAST_FORMS =
            "like 2027-09-01 (UTC), 2027-09-30T17:00-05:00, or before now: -30m, -2h, -7d";

    private static final Pattern AHEAD = Pattern.compile("\\+([0-9]{1,6})([smhd])");
    private static final Pattern AGO = Pattern.compile("-([0-9]{1,6})([smhd])");
    private static final int LAST_YEAR = 9999;

    private TimeArgument() {}

    /** Parses a bound of a period, which may be in the past. A bare date begins at midnight UTC, and a zone's name may follow an offset. */
    public static Instant any(String text) {
        Matcher ago = AGO.matcher(text);
        try {
            Instant time = ago.matches()
                    ? Instant.now().minus(span(ago))
                    : OffsetDateTime.parse(
                                    text.contains("T") ? text : text + "T00:00Z", DateTimeFormatter.ISO_ZONED_DATE_TIME)
                            .toInstant();
            if (time.isBefore(Instant.EPOCH) || time.atOffset(ZoneOffset.UTC).getYear() > LAST_YEAR) {
                throw new SetupException(text + " is not between the years 1970 and " + LAST_YEAR);
            }
            return time;
        } catch (DateTimeException e) {
            throw new SetupException(SafeText.quoted(text) + " is not a time. Write it " + PAST_FORMS, e);
        }
    }

    public static Instant ahead(String text, long nowMillis) {
        Instant now = Instant.ofEpochMilli(nowMillis).truncatedTo(ChronoUnit.SECONDS);
        Matcher ahead = AHEAD.matcher(text);
        if (ahead.matches()) {
            return now.plus(span(ahead));
        }
        try {
            OffsetDateTime time = OffsetDateTime.parse(text);
            if (time.toInstant().isBefore(now) || time.getYear() > LAST_YEAR) {
                throw new SetupException(text + " has passed, or is too far ahead");
            }
            return time.toInstant();
        } catch (DateTimeException e) {
            throw new SetupException(SafeText.quoted(text) + " is not a time. Write it " + FORMS, e);
        }
    }

    private static Duration span(Matcher countAndUnit) {
        ChronoUnit unit = switch (countAndUnit.group(2)) {
            case "s" -> ChronoUnit.SECONDS;
            case "m" -> ChronoUnit.MINUTES;
            case "h" -> ChronoUnit.HOURS;
            default -> ChronoUnit.DAYS;
        };
        return Duration.of(Long.parseLong(countAndUnit.group(1)), unit);
    }
}
