package granary.cli;

import granary.client.trade.SafeText;
import granary.runtime.SetupException;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.temporal.ChronoUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A time on the command line. It must have its zone, since the parties to a trade may be in several. */
final class Moment {
    static final String FORMS = "like 2027-09-30T17:00-05:00, or from now: +90s, +30m, +2h, +7d";

    private static final Pattern AHEAD = Pattern.compile("\\+([0-9]{1,6})([smhd])");
    private static final int LAST_YEAR = 9999;

    private Moment() {}

    static Instant ahead(String text) {
        Instant now = Instant.now().truncatedTo(ChronoUnit.SECONDS);
        Matcher ahead = AHEAD.matcher(text);
        if (ahead.matches()) {
            ChronoUnit unit = switch (ahead.group(2)) {
                case "s" -> ChronoUnit.SECONDS;
                case "m" -> ChronoUnit.MINUTES;
                case "h" -> ChronoUnit.HOURS;
                default -> ChronoUnit.DAYS;
            };
            return now.plus(Duration.of(Long.parseLong(ahead.group(1)), unit));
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
}
