package granary.testbed.history.check;

import granary.testbed.history.input.AnsweredRead;
import granary.testbed.history.input.History;
import granary.testbed.history.input.Transfers;
import granary.testbed.history.verdict.Promise;
import granary.testbed.history.verdict.ViolationLog;

/** A lying executor can hide other members' transfers from a reader for 30 s, and no longer. */
public final class FreshRead {
    static final long MAX_AGE_MICROS = 30_000_000;

    private FreshRead() {}

    public static void check(History history, ViolationLog findings) {
        for (AnsweredRead read : history.reads) {
            long longAgo = read.sentMicros() - MAX_AGE_MICROS - Transfers.CLOCK_SLACK_MICROS;
            long seen = history.sightings.highestBefore(longAgo, read.member());
            if (read.height() < seen) {
                findings.add(
                        Promise.FRESH_READ, () -> read + ", but height " + seen + " was seen by " + longAgo + " us");
            }
        }
    }
}
