package granary.runtime.monitor;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.IThrowableProxy;
import ch.qos.logback.classic.spi.StackTraceElementProxy;
import ch.qos.logback.core.AppenderBase;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * A Logback appender that sanitises and rate-limits log lines, libraries' included, to prevent log injection and
 * flooding.
 */
final class SanitizingAppender extends AppenderBase<ILoggingEvent> {
    static final int BURST = 20;
    static final int MAX_CHARS = 1_000;
    private static final int MAX_CAUSES = 8;
    private static final int MAX_FRAMES = 40;

    private final Map<String, LogThrottle> kinds = new HashMap<>();
    private final Consumer<String> out;

    SanitizingAppender(Consumer<String> out) {
        this.out = out;
    }

    @Override
    protected void append(ILoggingEvent event) {
        if (!event.getLevel().isGreaterOrEqual(Level.INFO)
                || (isOurs(event) && ThrottledLog.FORMAT.equals(event.getMessage()))) {
            write(event, "");
            return;
        }
        long nowNanos = System.nanoTime();
        // Our formats are constants. A library may build its own from what it was sent.
        String name = isOurs(event) ? event.getMessage() : event.getLoggerName();
        LogThrottle kind = kinds.computeIfAbsent(name, _ -> new LogThrottle(BURST, nowNanos));
        if (kind.admits(nowNanos)) {
            write(event, kind.takeNoteOfUnwritten());
        }
    }

    private static boolean isOurs(ILoggingEvent event) {
        return event.getLoggerName().startsWith(DefaultLogging.OURS);
    }

    private void write(ILoggingEvent event, String note) {
        var text = new StringBuilder();
        text.append(Instant.ofEpochMilli(event.getTimeStamp()))
                .append(' ')
                .append(event.getLevel())
                .append(' ');
        text.append(PrintableText.of(String.valueOf(event.getFormattedMessage()).strip(), MAX_CHARS))
                .append(note)
                .append('\n');
        IThrowableProxy thrown = event.getThrowableProxy();
        for (int depth = 0; thrown != null && depth < MAX_CAUSES; depth++, thrown = thrown.getCause()) {
            text.append("\tCaused by: ")
                    .append(PrintableText.of(thrown.getClassName() + ": " + thrown.getMessage(), MAX_CHARS))
                    .append('\n');
            StackTraceElementProxy[] frames = thrown.getStackTraceElementProxyArray();
            for (int i = 0; i < Math.min(frames.length, MAX_FRAMES); i++) {
                text.append('\t').append(frames[i]).append('\n');
            }
        }
        out.accept(text.toString());
    }
}
