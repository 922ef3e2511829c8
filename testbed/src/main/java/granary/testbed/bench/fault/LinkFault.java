package granary.testbed.bench.fault;

/** Slows the link of a node or a member. Where several overlap, the longest delay and the lowest rate hold. */
public sealed interface LinkFault extends Action {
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
