package granary.backoffice.iso20022;

import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.util.Optional;

/** The offsets in which a period was asked for, and so in which its statement has its days. They differ if the clocks change. */
public record StatementZone(ZoneOffset atStart, ZoneOffset atEnd) {
    /** Takes the bounds as they were written. One that names no offset has the other's, or else UTC. */
    public static StatementZone of(Optional<String> from, Optional<String> to) {
        Optional<ZoneOffset> start = from.flatMap(StatementZone::offsetIn);
        Optional<ZoneOffset> end = to.flatMap(StatementZone::offsetIn);
        ZoneOffset atStart = start.or(() -> end).orElse(ZoneOffset.UTC);
        return new StatementZone(atStart, end.orElse(atStart));
    }

    private static Optional<ZoneOffset> offsetIn(String time) {
        try {
            return Optional.of(OffsetDateTime.parse(time).getOffset());
        } catch (DateTimeParseException _) {
            return Optional.empty();
        }
    }
}
