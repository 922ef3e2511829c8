package granary.testbed.sim.chaos;

import granary.testbed.sim.NetworkSize;
import java.util.Locale;
import java.util.random.RandomGenerator;

/** The network sizes from which a chaos run draws its own. */
public enum SizeDistribution {
    SMALL,
    BETWEEN,
    FULL,
    /** Mostly small, where faults bite hardest and runs are cheap; one in eight between, and one in 200 full. */
    MIXED;

    static SizeDistribution of(NetworkSize size) {
        return size.equals(NetworkSize.SMALL) ? SMALL : size.equals(NetworkSize.FULL) ? FULL : BETWEEN;
    }

    NetworkSize draw(RandomGenerator random) {
        return switch (this) {
            case SMALL -> NetworkSize.SMALL;
            case BETWEEN -> new NetworkSize(random.nextInt(4, 11), random.nextInt(4, 14), random.nextInt(4, 9));
            case FULL -> NetworkSize.FULL;
            case MIXED -> {
                int lot = random.nextInt(200);
                yield (lot == 0 ? FULL : lot <= 25 ? BETWEEN : SMALL).draw(random);
            }
        };
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
