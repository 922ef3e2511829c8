package granary.testbed.bench.fault;

import granary.testbed.link.LinkConditions;
import java.util.Collection;

/** Slows the link of a node or a member. Where several overlap, the longest delay and the lowest rate hold. */
public sealed interface LinkFault extends FaultAction {
    /** What becomes of a link while these faults are open. Those of other kinds change nothing. */
    static LinkConditions applied(Collection<FaultAction> open, LinkConditions usual) {
        long delayMillis = 0;
        LinkConditions link = usual;
        for (FaultAction action : open) {
            if (action instanceof Delay(long millis)) {
                delayMillis = Math.max(delayMillis, millis);
            } else if (action instanceof RateLimit(long megabits)) {
                link = link.limitedTo(megabits);
            }
        }
        return link.delayedBy(delayMillis);
    }

    /** What the target sends is held this long, on top of its link's own delay. */
    record Delay(long millis) implements LinkFault {
        @Override
        public String word() {
            return "delay:" + millis;
        }
    }

    /** The target's link carries at most this many million bits a second, each way. */
    record RateLimit(long megabits) implements LinkFault {
        @Override
        public String word() {
            return "throttle:" + megabits;
        }
    }
}
