package granary.runtime.monitor;

import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A server's standard error, which a thread of its own writes. Whatever reads that may stop, and the disk under it may hang,
 * but no caller ever waits. What does not fit in the queue is dropped, and a later line says so.
 */
public final class StandardError extends OutputStream {
    static final int MAX_QUEUED_BYTES = 1 << 20;
    private static final Duration LAST_LINES_PATIENCE = Duration.ofSeconds(2);

    private static @Nullable StandardError detached;

    private final Queue<byte[]> queued = new ArrayDeque<>();
    private long queuedBytes;
    private long droppedBytes;

    StandardError(Consumer<byte[]> sink) {
        Thread.ofPlatform().daemon().name("log").start(() -> {
            try {
                while (true) {
                    sink.accept(awaitFirst());
                    removeFirst();
                }
            } catch (InterruptedException _) {
                // Nothing interrupts this thread.
            }
        });
    }

    /** Replaces {@link System#err} for the rest of the process. */
    public static synchronized void detach() {
        if (detached != null) {
            return;
        }
        PrintStream direct = System.err;
        Optional<LogFile> file = Optional.ofNullable(System.getenv(DefaultLogging.FILE_VARIABLE))
                .map(Path::of)
                .map(LogFile::new);
        detached = new StandardError(bytes -> {
            file.ifPresent(LogFile::rollIfFull);
            direct.write(bytes, 0, bytes.length);
            direct.flush();
        });
        System.setErr(new PrintStream(detached, true, direct.charset()));
        Runtime.getRuntime().addShutdownHook(new Thread(StandardError::awaitLastLines));
    }

    /** Waits briefly for what is queued. Call this before {@link Runtime#halt}, which runs no hooks. */
    public static synchronized void awaitLastLines() {
        if (detached != null) {
            detached.awaitEmpty(LAST_LINES_PATIENCE);
        }
    }

    @Override
    public void write(int oneByte) {
        write(new byte[] {(byte) oneByte}, 0, 1);
    }

    @Override
    public synchronized void write(byte[] bytes, int offset, int length) {
        if (droppedBytes > 0 || queuedBytes + length > MAX_QUEUED_BYTES) {
            droppedBytes += length;
        } else {
            add(Arrays.copyOfRange(bytes, offset, offset + length));
        }
    }

    synchronized void awaitEmpty(Duration patience) {
        long endNanos = System.nanoTime() + patience.toNanos();
        try {
            while (!queued.isEmpty() && endNanos - System.nanoTime() > 0) {
                TimeUnit.NANOSECONDS.timedWait(this, endNanos - System.nanoTime());
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void add(byte[] bytes) {
        queued.add(bytes);
        queuedBytes += bytes.length;
        notifyAll();
    }

    private synchronized byte[] awaitFirst() throws InterruptedException {
        while (queued.isEmpty()) {
            wait();
        }
        return queued.element();
    }

    private synchronized void removeFirst() {
        queuedBytes -= queued.remove().length;
        if (droppedBytes > 0) {
            add(("granary: " + droppedBytes
                            + " bytes of this log were dropped here, because it took none for too long\n")
                    .getBytes(StandardCharsets.US_ASCII));
            droppedBytes = 0;
        }
        notifyAll();
    }
}
