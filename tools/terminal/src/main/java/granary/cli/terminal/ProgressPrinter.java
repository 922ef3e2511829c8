package granary.cli.terminal;

import java.time.Duration;

/** Prints a progress bar for long work on standard error, at most once a second. */
public final class ProgressPrinter {
    private static final long BETWEEN_LINES_NANOS = Duration.ofSeconds(1).toNanos();
    private static final int BAR = 30;

    private final CommonOptions common;
    private final long atStart;
    private final long total;
    private final long startedNanos = System.nanoTime();
    private long done;
    private long shown = -1;
    private long shownNanos = startedNanos - BETWEEN_LINES_NANOS;

    public ProgressPrinter(CommonOptions common, long done, long total) {
        this.common = common;
        this.done = done;
        this.total = total;
        atStart = done;
    }

    public void advance(long more) {
        done += more;
        if (System.nanoTime() - shownNanos >= BETWEEN_LINES_NANOS) {
            show();
        }
    }

    public void end() {
        if (done != shown) {
            show();
        }
    }

    private void show() {
        shown = done;
        shownNanos = System.nanoTime();
        int filled = (int) (BAR * done / total);
        long perSecond = (done - atStart) * BETWEEN_LINES_NANOS / Math.max(1, shownNanos - startedNanos);
        common.progress("[%s%s] %,d of %,d, %,d a second"
                .formatted("#".repeat(filled), "-".repeat(BAR - filled), done, total, perSecond));
    }
}
