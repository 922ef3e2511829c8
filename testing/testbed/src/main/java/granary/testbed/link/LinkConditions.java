package granary.testbed.link;

import granary.runtime.SetupException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The state of one node's or member's link.
 *
 * @param delayMicros how long all that it sends is held
 * @param megabits a second, each way
 */
public record LinkConditions(int delayMicros, int megabits) {
    public static final LinkConditions PERFECT = new LinkConditions(0, Integer.MAX_VALUE);

    private static final Pattern OPTION = Pattern.compile("(\\d{1,5}):([1-9]\\d{0,5})");

    /** Of a packet of 1,500 bytes, with TCP's timestamps, in an Ethernet frame. */
    private static final int PAYLOAD_BYTES = 1448;

    private static final int HEADER_BYTES = 66;

    /** Reads {@code RTT_MS:MBIT}. Each end holds what it sends for half of the round trip. */
    public static LinkConditions parse(String option) {
        Matcher parts = OPTION.matcher(option);
        if (!parts.matches()) {
            throw new SetupException("--links must be RTT_MS:MBIT, such as 40:200");
        }
        return new LinkConditions(500 * Integer.parseInt(parts.group(1)), Integer.parseInt(parts.group(2)));
    }

    public LinkConditions delayedBy(long millis) {
        return new LinkConditions(Math.toIntExact(delayMicros + 1000 * millis), megabits);
    }

    public LinkConditions limitedTo(long mostMegabits) {
        return new LinkConditions(delayMicros, (int) Math.min(megabits, mostMegabits));
    }

    /** How long the link is busy with these bytes and the headers of their packets. */
    long nanosToCarry(int bytes) {
        return 8000L * (bytes + HEADER_BYTES * Math.ceilDiv(bytes, PAYLOAD_BYTES)) / megabits;
    }
}
