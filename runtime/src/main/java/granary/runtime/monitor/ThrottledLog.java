package granary.runtime.monitor;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;

/** Warnings that somebody else can cause at will. Each kind is written at most once in a period, and the rest counted. */
public final class ThrottledLog {
    private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final Logger log;
    private final Map<String, Kind> kinds = new HashMap<>();

    private static final class Kind {
        long quietUntilNanos = System.nanoTime();
        long unwritten;
    }

    public ThrottledLog(Logger log) {
        this.log = log;
    }

    /** Kinds come from a fixed, small set. */
    public synchronized void warn(String kindName, Supplier<String> text) {
        Kind kind = kinds.computeIfAbsent(kindName, _ -> new Kind());
        long nowNanos = System.nanoTime();
        if (nowNanos - kind.quietUntilNanos < 0) {
            kind.unwritten++;
            return;
        }
        log.warn("{}{}", text.get(), kind.unwritten == 0 ? "" : " (and " + kind.unwritten + " more like it)");
        kind.quietUntilNanos = nowNanos + PERIOD_NANOS;
        kind.unwritten = 0;
    }
}
