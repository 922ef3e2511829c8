package granary.protocol.curve;

/**
 * Tells whether the Vector API is present and the processor's vectors are wide enough for this package to be fast. It
 * is safe to call in a JVM that lacks the Vector API.
 */
public final class VectorSupport {
    /** AVX2 has this many lanes. With two, batch verification is no faster than the library. */
    private static final int MIN_LANES = 4;

    private VectorSupport() {}

    public static boolean areWide() {
        return ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent() && Field.LANES >= MIN_LANES;
    }
}
