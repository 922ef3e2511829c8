package granary.gateway.access;

import granary.runtime.disk.Folders;
import granary.runtime.monitor.ThrottledLog;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.channels.Channels;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/**
 * The gateway's access log, which records in JSON lines who asked for what. Signatures go to one file per day, which is
 * synced and kept. Requests go to one bounded file per caller, so that no caller can fill the gateway's disk or push
 * another's lines out. Lines that wait together share one write and one sync. A file is opened for each
 * write, so an operator may move it away at any time. No caller waits without a bound for a disk that hangs.
 */
public final class AccessLog implements AutoCloseable {
    static final String PROBE = ".room";
    private static final int PROBE_BYTES = 64 << 10;

    public static final long MAX_FILE_BYTES = 64 << 20;

    /** A disk counts as hanging once one write has taken this long. */
    private static final Duration HANGS_AFTER = Duration.ofSeconds(5);

    /** A request waits this long for its own line, which is then written without it. {@code /ready} has a second to spare. */
    private static final Duration REQUEST_PATIENCE = Duration.ofMillis(500);

    private static final long MAX_WAITING_BYTES = 16 << 20;
    private static final Executor WRITERS = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("access-log").factory());

    private final ThrottledLog log = new ThrottledLog(LoggerFactory.getLogger(AccessLog.class));
    private final Path signatures;
    private final Path requests;
    private final long maxFileBytes;
    private final Batcher<byte[], Boolean> signatureLines = new Batcher<>(this::writeSignatures, WRITERS);
    private final Map<String, Batcher<byte[], Boolean>> requestLines = new ConcurrentHashMap<>();
    private final ReadWriteLock closing = new ReentrantReadWriteLock();
    private final AtomicLong failures = new AtomicLong();
    private final AtomicLong waitingBytes = new AtomicLong();

    /** When each write that is in progress began. */
    private final Map<Path, Long> begunNanos = new ConcurrentHashMap<>();

    private volatile boolean closed;
    private volatile boolean tookSignatures = true;

    private interface Write {
        void run() throws IOException;
    }

    public AccessLog(Path folder, long maxFileBytes) {
        signatures = folder.resolve("signatures");
        requests = folder.resolve("requests");
        this.maxFileBytes = maxFileBytes;
    }

    /** Returns whether the line was on disk in time. If it was not, the signature must be thrown away. */
    public boolean signature(JsonNode line, Duration patience) {
        return submitSignature(bytesOf(line), patience);
    }

    /** After a failure this tries the folder's room, and then the file itself without a line, to see whether they have been mended. */
    public boolean takesSignatures() {
        return !hangs() && (tookSignatures || (hasRoom() && submitSignature(new byte[0], HANGS_AFTER)));
    }

    /** A request is served even if its line cannot be written, and the failure is counted. */
    public void request(ApiCaller caller, JsonNode line) {
        byte[] bytes = bytesOf(line);
        if (waitingBytes.addAndGet(bytes.length) > MAX_WAITING_BYTES) {
            waitingBytes.addAndGet(-bytes.length);
            failures.incrementAndGet();
            return;
        }
        CompletableFuture<Boolean> written = requestLines
                .computeIfAbsent(caller.name(), name -> new Batcher<>(lines -> writeRequests(name, lines), WRITERS))
                .submit(bytes)
                .whenComplete((_, _) -> waitingBytes.addAndGet(-bytes.length));
        if (!hangs()) {
            var _ = written.copy()
                    .completeOnTimeout(false, REQUEST_PATIENCE.toNanos(), TimeUnit.NANOSECONDS)
                    .join();
        }
    }

    public long failures() {
        return failures.get();
    }

    /** Waits briefly for the lines that are being written. Requests that end later leave no line, as after a kill. */
    @Override
    public void close() {
        closed = true;
        try {
            if (closing.writeLock().tryLock(HANGS_AFTER.toNanos(), TimeUnit.NANOSECONDS)) {
                closing.writeLock().unlock();
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private boolean hangs() {
        return begunNanos.values().stream().anyMatch(begun -> System.nanoTime() - begun > HANGS_AFTER.toNanos());
    }

    private synchronized boolean hasRoom() {
        try (OutputStream out = Files.newOutputStream(
                Files.createDirectories(signatures).resolve(PROBE),
                StandardOpenOption.CREATE,
                StandardOpenOption.SYNC,
                StandardOpenOption.DELETE_ON_CLOSE)) {
            out.write(new byte[PROBE_BYTES]);
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    /** A line that is given up is dropped, unless its write has begun. */
    private boolean submitSignature(byte[] line, Duration patience) {
        return signatureLines
                .submit(line)
                .orTimeout(patience.toNanos(), TimeUnit.NANOSECONDS)
                .exceptionally(_ -> false)
                .join();
    }

    private boolean writeSignatures(List<byte[]> lines) {
        Path file = signatures.resolve(LocalDate.now(ZoneOffset.UTC) + ".jsonl");
        boolean written = unlessClosed(file, lines.size(), () -> {
            if (Files.notExists(file)) {
                createDurably(file);
            }
            try (RandomAccessFile out = append(file, lines)) {
                out.getFD().sync();
            }
        });
        tookSignatures = written;
        return written;
    }

    private boolean writeRequests(String caller, List<byte[]> lines) {
        Path file = requests.resolve(caller + ".jsonl");
        return unlessClosed(file, lines.size(), () -> {
            if (!Files.isDirectory(requests)) {
                Files.createDirectories(requests);
            }
            for (int first = 0, end = 0; first < lines.size(); first = end) {
                long length = file.toFile().length();
                if (length >= maxFileBytes) {
                    Files.move(file, Path.of(file + ".1"), StandardCopyOption.ATOMIC_MOVE);
                    length = 0;
                }
                for (; end < lines.size() && length < maxFileBytes; end++) {
                    length += lines.get(end).length;
                }
                append(file, lines.subList(first, end)).close();
            }
        });
    }

    /** Returns whether the write was made, and succeeded. */
    private boolean unlessClosed(Path file, int lines, Write write) {
        closing.readLock().lock();
        begunNanos.put(file, System.nanoTime());
        try {
            if (closed) {
                return false;
            }
            write.run();
            return true;
        } catch (IOException e) {
            failures.addAndGet(lines);
            log.warn("access log", () -> "cannot write " + file + ": " + e + ". Make room, or mend the disk");
            return false;
        } finally {
            begunNanos.remove(file);
            closing.readLock().unlock();
        }
    }

    private static RandomAccessFile append(Path file, List<byte[]> lines) throws IOException {
        var out = new RandomAccessFile(file.toFile(), "rw");
        try {
            out.seek(Math.max(0, out.length() - 1));
            int last = out.read();
            // A power cut or a full disk can leave half a line, which must not spoil this one.
            if (last != -1 && last != '\n') {
                out.write('\n');
            }
            var buffered = new BufferedOutputStream(Channels.newOutputStream(out.getChannel()));
            for (byte[] line : lines) {
                buffered.write(line);
            }
            buffered.flush();
            return out;
        } catch (IOException e) {
            out.close();
            throw e;
        }
    }

    private static void createDurably(Path file) throws IOException {
        Path folder = Files.createDirectories(file.resolveSibling(".").normalize());
        Files.createFile(file);
        for (String up : new String[] {".", "..", "../.."}) {
            Folders.sync(folder.resolve(up));
        }
    }

    private static byte[] bytesOf(JsonNode line) {
        return (line + "\n").getBytes(StandardCharsets.UTF_8);
    }
}
