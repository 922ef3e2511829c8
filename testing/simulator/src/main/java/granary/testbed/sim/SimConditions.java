package granary.testbed.sim;

import java.util.random.RandomGenerator;

/**
 * How slow and unreliable links, workers and disks are. Each delay is drawn afresh, so messages overtake each other and
 * tasks finish in any order.
 *
 * @param linkMicros a message takes between a quarter of this and all of it
 * @param lostPerThousand messages lost although the link stays up
 * @param stalledPerThousand messages, tasks and syncs that take up to fifty times as long as usual
 * @param connectMillis the longest that a link takes to come up
 */
public record SimConditions(
        int linkMicros,
        int taskMicros,
        int syncMicros,
        int lostPerThousand,
        int repeatedPerThousand,
        int stalledPerThousand,
        int connectMillis) {
    /** Nothing is lost, and links are up from the moment that both ends are. */
    public static final SimConditions CALM = new SimConditions(2_000, 1_000, 4_000, 0, 0, 0, 0);

    public static final SimConditions ROUGH = new SimConditions(10_000, 3_000, 10_000, 20, 20, 10, 200);

    private static final int STALL_FACTOR = 50;

    long delayMicros(int usualMicros, RandomGenerator random) {
        int longest = happens(stalledPerThousand, random) ? usualMicros * STALL_FACTOR : usualMicros;
        return random.nextInt(usualMicros / 4, longest + 1);
    }

    static boolean happens(int perThousand, RandomGenerator random) {
        return perThousand > 0 && random.nextInt(1000) < perThousand;
    }
}
