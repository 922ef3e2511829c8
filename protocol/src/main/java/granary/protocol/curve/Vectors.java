package granary.protocol.curve;

/** Whether this package can pay its way. Safe to ask in a JVM that lacks the Vector API. */
public final class Vectors {
    /** As many as AVX2 has. With two, a product costs about what it does without vectors. */
    private static final int MIN_LANES = 4;

    private Vectors() {}

    public static boolean areWide() {
        return ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent() && Field.LANES >= MIN_LANES;
    }
}
