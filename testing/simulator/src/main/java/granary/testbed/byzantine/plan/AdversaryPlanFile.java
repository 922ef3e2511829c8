package granary.testbed.byzantine.plan;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Gives a real node the adversary plan, through a file beside its key. The plan therefore opens no port, survives a
 * wipe, and is in force before a restarted node sends its first message.
 *
 * <p>The file is looked at when the node is about to send or receive, and so needs no thread and wakes no idle process.
 */
public final class AdversaryPlanFile implements Supplier<AdversaryPlan> {
    private static final long FRESH_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final Path file;
    private String text = "";
    private AdversaryPlan adversaryPlan = AdversaryPlan.NONE;
    private long readNanos = System.nanoTime() - FRESH_NANOS;

    /** The file lies in the folder that holds this data folder. */
    public AdversaryPlanFile(Path dataDir) {
        file = dataDir.resolveSibling("plot");
    }

    /** A reader finds the old plot or the new one, never a part. */
    public void write(AdversaryPlan next) {
        Path draft = file.resolveSibling("plot.draft");
        try {
            Files.writeString(draft, next.toString());
            Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write " + file, e);
        }
    }

    /** For one thread only. */
    @Override
    public AdversaryPlan get() {
        long nowNanos = System.nanoTime();
        if (nowNanos - readNanos >= FRESH_NANOS) {
            readNanos = nowNanos;
            String found = read();
            if (!found.equals(text)) {
                text = found;
                adversaryPlan = AdversaryPlan.parse(found);
            }
        }
        return adversaryPlan;
    }

    private String read() {
        try {
            return Files.exists(file) ? Files.readString(file) : "";
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + file, e);
        }
    }
}
