package granary.runtime.monitor;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.slf4j.Logger;

/**
 * A rate-limited log for warnings that a peer can cause at will. Few of each kind are written, and the rest cost only a
 * count.
 */
public final class ThrottledLog {
    /** The appender recognises by this format that a line has been throttled already. */
    static final String FORMAT = "{}{}";

    private final Logger log;
    private final Map<String, LogThrottle> kinds = new HashMap<>();

    public ThrottledLog(Logger log) {
        this.log = log;
    }

    /** Kinds come from a fixed, small set. */
    public synchronized void warn(String kindName, Supplier<String> text) {
        long nowNanos = System.nanoTime();
        LogThrottle kind = kinds.computeIfAbsent(kindName, _ -> new LogThrottle(1, nowNanos));
        if (kind.admits(nowNanos)) {
            log.warn(FORMAT, text.get(), kind.takeNoteOfUnwritten());
        }
    }
}
