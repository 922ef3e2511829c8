package granary.runtime;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;

/**
 * Tells whether this machine's processors are nearly all in use, by whatever processes. Readings follow the wall clock, so
 * that nodes on one machine change their minds together. See journal/half-pace.md.
 */
final class CrowdGauge {
    /** How often a node reads its machine's load. */
    private static final long READING_MILLIS = 400;

    /** A machine is crowded from when its processors are this busy, in percent. */
    private static final int CROWDED_PERCENT = 85;

    /** It is crowded until they have been less busy than this for a while. The full pace then adds up to a fifth of the machine. */
    private static final int CALM_PERCENT = 62;

    /** How long the calm must last. */
    private static final long CALM_MILLIS = 1200;

    /** The JDK reports the load since it was last asked, so a process has only one gauge. */
    static final CrowdGauge OF_THIS_MACHINE = new CrowdGauge(
            () -> ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getCpuLoad(),
            System::currentTimeMillis);

    private final DoubleSupplier load;
    private final LongSupplier wallMillis;
    private long lastReading;
    private long calmReadingsLeft;

    CrowdGauge(DoubleSupplier load, LongSupplier wallMillis) {
        this.load = load;
        this.wallMillis = wallMillis;
    }

    synchronized boolean isCrowded() {
        long reading = wallMillis.getAsLong() / READING_MILLIS;
        if (reading != lastReading) {
            double percent = 100 * load.getAsDouble();
            calmReadingsLeft = percent >= (calmReadingsLeft > 0 ? CALM_PERCENT : CROWDED_PERCENT)
                    ? CALM_MILLIS / READING_MILLIS
                    : Math.max(0, calmReadingsLeft - Math.abs(reading - lastReading));
            lastReading = reading;
        }
        return calmReadingsLeft > 0;
    }
}
