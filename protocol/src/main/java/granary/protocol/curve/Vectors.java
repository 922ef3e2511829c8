package granary.protocol.curve;

/** Whether this package can pay its way. Safe to ask in a JVM that lacks the Vector API. */
public final class Vectors {
    /** With four lanes and no 64-bit multiplication, as in AVX2, a product costs about five times as much. */
    private static final int MIN_LANES = 8;

    private Vectors() {}

    public static boolean areWide() {
        return ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent() && Field.LANES >= MIN_LANES;
    }
}
