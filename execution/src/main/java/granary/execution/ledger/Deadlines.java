package granary.execution.ledger;

import granary.protocol.register.Hold;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.Operation.PlaceHold;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * When each hold on file next needs the ledger's attention: an active one at its expiry, and an ended one when it has
 * been kept long enough. It follows from the register, and so is never stored.
 */
final class Deadlines {
    private record Deadline(long millis, HoldId hold) {}

    private final NavigableSet<Deadline> queue =
            new TreeSet<>(Comparator.comparingLong(Deadline::millis).thenComparing(Deadline::hold));

    void add(Hold hold) {
        queue.add(of(hold));
    }

    void remove(Hold hold) {
        queue.remove(of(hold));
    }

    /** The hold with the earliest deadline, if that lies before this time. */
    @Nullable
    HoldId firstBefore(long ledgerMillis) {
        return queue.isEmpty() || queue.first().millis >= ledgerMillis ? null : queue.first().hold;
    }

    private static Deadline of(Hold hold) {
        if (hold.state() != Hold.State.ACTIVE) {
            return new Deadline(hold.endedMillis() + Hold.KEPT_MILLIS, hold.id());
        }
        long expiresMillis = hold.terms().expiresMillis();
        return new Deadline(expiresMillis == PlaceHold.NEVER ? Long.MAX_VALUE : expiresMillis, hold.id());
    }
}
