package granary.testbed.sim.chaos;

import granary.testbed.sim.Size;
import java.util.Locale;
import java.util.random.RandomGenerator;

/** From which sizes a run's is drawn. */
public enum Sizes {
    SMALL,
    BETWEEN,
    FULL,
    /** Mostly small, where faults bite hardest and runs are cheap; one in eight between, and one in 200 full. */
    MIXED;

    static Sizes of(Size size) {
        return size.equals(Size.SMALL) ? SMALL : size.equals(Size.FULL) ? FULL : BETWEEN;
    }

    Size draw(RandomGenerator random) {
        return switch (this) {
            case SMALL -> Size.SMALL;
            case BETWEEN -> new Size(random.nextInt(4, 11), random.nextInt(4, 14), random.nextInt(4, 9));
            case FULL -> Size.FULL;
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
