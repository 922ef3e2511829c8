package granary.client.read;

import granary.client.peer.Backoff;
import granary.client.peer.LedgerClock;
import granary.protocol.port.Clock;

/**
 * Keeps hedges off a link that is full. While replies keep coming in the order of their requests, a late read is only
 * waiting for its turn on the link, and a copy would wait behind it. So it gets one more copy each time that the reply to a later request
 * overtakes it. It is hedged freely once such a reply has come quickly, or the link has fallen silent.
 *
 * <p>A liar could drip replies in order. So one read at a time, the probe, is hedged regardless. An honest executor's
 * reply to it overtakes all that the liar holds.
 */
final class HedgeGate {
    /** A link is not taken to be full if it has carried no reply for this long, or a reply has taken less. */
    private static final long SILENT_MILLIS = 150;

    private final Clock clock;
    private long repliedMillis = LedgerClock.NEVER;
    /** When the latest request that has had a reply was sent. */
    private long answeredThroughMillis = LedgerClock.NEVER;

    /** The same, of the replies that came too quickly to have queued. */
    private long quickThroughMillis = LedgerClock.NEVER;

    private long probedMillis = LedgerClock.NEVER;

    HedgeGate(Clock clock) {
        this.clock = clock;
    }

    void onReply(long askedMillis) {
        repliedMillis = clock.steadyMillis();
        answeredThroughMillis = Math.max(answeredThroughMillis, askedMillis);
        if (repliedMillis - askedMillis < SILENT_MILLIS) {
            quickThroughMillis = Math.max(quickThroughMillis, askedMillis);
        }
    }

    /** Whether the link cannot be why a read that was first and last sent at these times has no answer. */
    boolean isOpenFor(long firstMillis, long lastMillis) {
        return quickThroughMillis > firstMillis
                || answeredThroughMillis > lastMillis
                || clock.steadyMillis() - repliedMillis >= SILENT_MILLIS;
    }

    /** Returns whether the caller's read is to be the next probe, which it is once the link has carried the last one. */
    boolean takeProbe() {
        boolean due =
                answeredThroughMillis >= probedMillis || clock.steadyMillis() - probedMillis >= Backoff.MAX_MILLIS;
        if (due) {
            probedMillis = clock.steadyMillis();
        }
        return due;
    }
}
