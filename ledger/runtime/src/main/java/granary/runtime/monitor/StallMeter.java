package granary.runtime.monitor;

import granary.protocol.port.Monitor;

/**
 * Measures the share of time in which a node's main loop was stalled, by how late a periodic timer fires. That shows a
 * paused, swapping or starved process in any layer.
 */
public final class StallMeter {
    public static final String METRIC = "stalled_percent";
    public static final long PERIOD_MILLIS = 100;

    /** A shorter delay is within what the standard delay bound allows for. */
    private static final long LEAST_STALL_MILLIS = 50;

    private static final long WINDOW_MILLIS = 10_000;

    private final Monitor monitor;
    private long lastMillis;
    private long windowStartMillis;
    private long stalledMillis;

    public StallMeter(Monitor monitor, long nowMillis) {
        this.monitor = monitor;
        lastMillis = nowMillis;
        windowStartMillis = nowMillis;
    }

    public void onTimer(long nowMillis) {
        long lateMillis = nowMillis - lastMillis - PERIOD_MILLIS;
        stalledMillis += lateMillis >= LEAST_STALL_MILLIS ? lateMillis : 0;
        lastMillis = nowMillis;
        if (nowMillis - windowStartMillis >= WINDOW_MILLIS) {
            monitor.gauge(METRIC, 100 * stalledMillis / (nowMillis - windowStartMillis));
            windowStartMillis = nowMillis;
            stalledMillis = 0;
        }
    }
}
