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
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/**
 * The gateway's access log, which records in JSON lines who asked for what. Signatures go to one file per day, which is
 * synced and kept. Requests go to one bounded file per caller, so that no caller can fill the gateway's disk or push
 * another's lines out. Lines that wait together share one write and one sync. A file is opened for each
 * write, so an operator may move it away at any time.
 */
public final class AccessLog implements AutoCloseable {
    static final String PROBE = ".room";
    private static final int PROBE_BYTES = 64 << 10;

    public static final long MAX_FILE_BYTES = 64 << 20;

    private final ThrottledLog log = new ThrottledLog(LoggerFactory.getLogger(AccessLog.class));
    private final Path signatures;
    private final Path requests;
    private final long maxFileBytes;
    private final Batcher<byte[], Boolean> signatureLines = new Batcher<>(this::writeSignatures);
    private final Map<String, Batcher<byte[], Boolean>> requestLines = new ConcurrentHashMap<>();
    private final ReadWriteLock closing = new ReentrantReadWriteLock();
    private final AtomicLong failures = new AtomicLong();
    private boolean closed;
    private volatile boolean tookSignatures = true;

    private interface Write {
        void run() throws IOException;
    }

    public AccessLog(Path folder, long maxFileBytes) {
        signatures = folder.resolve("signatures");
        requests = folder.resolve("requests");
        this.maxFileBytes = maxFileBytes;
    }

    /** Returns whether the line is on disk. If it is not, the signature must be thrown away. */
    public boolean signature(JsonNode line) {
        return submitSignature(bytesOf(line));
    }

    /** After a failure this tries the folder's room, and then the file itself without a line, to see whether they have been mended. */
    public boolean takesSignatures() {
        return tookSignatures || (hasRoom() && submitSignature(new byte[0]));
    }

    /** A request is served even if its line cannot be written, and the failure is counted. */
    public void request(ApiCaller caller, JsonNode line) {
        var _ = requestLines
                .computeIfAbsent(caller.name(), name -> new Batcher<>(lines -> writeRequests(name, lines)))
                .submit(bytesOf(line))
                .join();
    }

    public long failures() {
        return failures.get();
    }

    /** Waits for the lines that are being written. Requests that end later leave no line, as after a kill. */
    @Override
    public void close() {
        closing.writeLock().lock();
        try {
            closed = true;
        } finally {
            closing.writeLock().unlock();
        }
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

    private boolean submitSignature(byte[] line) {
        boolean written = signatureLines.submit(line).join();
        tookSignatures = written;
        return written;
    }

    private boolean writeSignatures(List<byte[]> lines) {
        Path file = signatures.resolve(LocalDate.now(ZoneOffset.UTC) + ".jsonl");
        return unlessClosed(file, lines.size(), () -> {
            try (RandomAccessFile out = append(file, lines)) {
                out.getFD().sync();
            }
        });
    }

    private boolean writeRequests(String caller, List<byte[]> lines) {
        Path file = requests.resolve(caller + ".jsonl");
        return unlessClosed(file, lines.size(), () -> {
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
        try {
            if (!closed) {
                write.run();
            }
            return !closed;
        } catch (IOException e) {
            failures.addAndGet(lines);
            log.warn("access log", () -> "cannot write " + file + ": " + e + ". Make room, or mend the disk");
            return false;
        } finally {
            closing.readLock().unlock();
        }
    }

    private static RandomAccessFile append(Path file, List<byte[]> lines) throws IOException {
        if (Files.notExists(file)) {
            create(file);
        }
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

    private static void create(Path file) throws IOException {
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
