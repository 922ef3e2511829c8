package granary.client.trade;

import granary.protocol.genesis.Timing;
import granary.protocol.transaction.Authorisation;
import granary.protocol.transaction.Ticket;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/**
 * Derives all the bodies of a draft from its first. A body can run only for minutes, so a draft with a deadline has up to 128. They differ
 * only in the time of their ids, one signature covers them all, and their {@link Ticket} lets only one of them run.
 */
public final class BodySeries {
    private BodySeries() {}

    /** The longest time from the first id to the deadline. */
    static long longestMillis(Timing timing) {
        return Math.min(
                Duration.ofDays(1).toMillis() - timing.idSkewMillis(),
                (Authorisation.MAX_BODIES - 1) * strideMillis(timing) + timing.idWindowMillis());
    }

    /** Throws if no series that begins with this id lasts until the deadline. */
    public static void requireWithinReach(TransactionId first, long deadlineMillis, Timing timing) {
        if (deadlineMillis > first.timeMillis() + longestMillis(timing)) {
            Duration longest = Duration.ofMillis(longestMillis(timing));
            throw TradeException.Reason.MALFORMED.because("a draft's deadline is at most %d h %d min after it opens"
                    .formatted(longest.toHours(), longest.toMinutesPart()));
        }
    }

    /** The last body's window closes exactly at the deadline. Without a ticket, the first body is the only one. */
    static List<TransactionBody> from(TransactionBody first, Timing timing) {
        var bodies = new ArrayList<>(List.of(first));
        Ticket ticket = first.ticket();
        if (ticket != null) {
            long timeMillis = first.id().timeMillis();
            requireWithinReach(first.id(), ticket.deadlineMillis(), timing);
            if (ticket.deadlineMillis() < first.id().closesMillis(timing)
                    || ticket.deadlineMillis() > Ticket.LATEST_DEADLINE_MILLIS) {
                throw TradeException.Reason.MALFORMED.because(
                        "a draft's deadline cannot come before its first id's window closes, at "
                                + Instant.ofEpochMilli(first.id().closesMillis(timing)));
            }
            long lastMillis = ticket.deadlineMillis() - timing.idWindowMillis();
            while (timeMillis < lastMillis) {
                timeMillis = Math.min(timeMillis + strideMillis(timing), lastMillis);
                bodies.add(first.withId(first.id().withTime(timeMillis)));
            }
        }
        return List.copyOf(bodies);
    }

    /** The windows overlap, so that whichever body is sent has a twentieth of its window left at least. */
    private static long strideMillis(Timing timing) {
        return timing.idWindowMillis() - timing.idWindowMillis() / 20;
    }
}
