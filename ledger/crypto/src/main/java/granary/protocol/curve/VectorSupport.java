package granary.protocol.curve;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;

/**
 * Tells whether the Vector API is present and the processor's vectors are wide enough for this package to be fast. It
 * is safe to call in a JVM that lacks the Vector API.
 */
public final class VectorSupport {
    /**
     * A JVM that boots with an incubating module can use neither the linked classes nor the compiler's decisions in its
     * ahead-of-time cache. With this property set to true, the module is loaded at its first use instead. The JVM must
     * then have {@link #EXPORT_FLAG}. See journal/compile-once.md.
     */
    public static final String LOAD_PROPERTY = "granary.loadVectorApi";

    public static final String EXPORT_FLAG = "--add-exports=java.base/jdk.internal.module=ALL-UNNAMED";

    private static final String MODULE = "jdk.incubator.vector";

    /** AVX2 has this many lanes. With two, batch verification is no faster than the library. */
    private static final int MIN_LANES = 4;

    private static final boolean IS_PRESENT =
            ModuleLayer.boot().findModule(MODULE).isPresent() || loadIfAsked();

    private VectorSupport() {}

    public static boolean areWide() {
        return IS_PRESENT && Field.LANES >= MIN_LANES && hasFusedMultiplyAdd();
    }

    /** Without the instruction, the JDK computes each product with {@code BigDecimal}. */
    private static boolean hasFusedMultiplyAdd() {
        var options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        return options == null
                || Boolean.parseBoolean(options.getVMOption("UseFMA").getValue());
    }

    private static boolean loadIfAsked() {
        if (!Boolean.getBoolean(LOAD_PROPERTY)) {
            return false;
        }
        try {
            Class.forName("jdk.internal.module.Modules")
                    .getMethod("loadModule", String.class)
                    .invoke(null, MODULE);
            return true;
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("cannot load " + MODULE, e);
        }
    }
}
