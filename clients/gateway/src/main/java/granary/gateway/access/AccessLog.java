package granary.gateway.access;

import granary.runtime.disk.Folders;
import granary.runtime.monitor.ThrottledLog;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/**
 * The gateway's access log, which records in JSON lines who asked for what. Signatures go to one file per day, which is
 * synced and kept. Requests go to one bounded file per caller, so that no caller can fill the gateway's disk or push
 * another's lines out. A file is opened for each line, so an operator may move it away at any time.
 */
public final class AccessLog implements AutoCloseable {
    public static final long MAX_FILE_BYTES = 64 << 20;

    private final ThrottledLog log = new ThrottledLog(LoggerFactory.getLogger(AccessLog.class));
    private final Path signatures;
    private final Path requests;
    private final long maxFileBytes;
    private final Map<String, Object> callerLocks = new ConcurrentHashMap<>();
    private final AtomicLong failures = new AtomicLong();
    private volatile boolean closed;

    public AccessLog(Path folder, long maxFileBytes) {
        signatures = folder.resolve("signatures");
        requests = folder.resolve("requests");
        this.maxFileBytes = maxFileBytes;
    }

    /** Returns whether the line is on disk. If it is not, the signature must be thrown away. */
    public boolean signature(JsonNode line) {
        Path file = signatures.resolve(LocalDate.now(ZoneOffset.UTC) + ".jsonl");
        try (RandomAccessFile out = appendSignature(file, bytesOf(line))) {
            out.getFD().sync();
            return true;
        } catch (IOException e) {
            failed(file, e);
            return false;
        }
    }

    /** A request is served even if its line cannot be written, and the failure is counted. */
    public void request(ApiCaller caller, JsonNode line) {
        Path file = requests.resolve(caller.name() + ".jsonl");
        byte[] bytes = bytesOf(line);
        synchronized (callerLocks.computeIfAbsent(caller.name(), _ -> new Object())) {
            if (closed) {
                return;
            }
            try {
                if (file.toFile().length() >= maxFileBytes) {
                    Files.move(file, Path.of(file + ".1"), StandardCopyOption.ATOMIC_MOVE);
                }
                append(file, bytes).close();
            } catch (IOException e) {
                failed(file, e);
            }
        }
    }

    public long failures() {
        return failures.get();
    }

    /** Waits for the lines that are being written. Requests that end later leave no line, as after a kill. */
    @Override
    public synchronized void close() {
        closed = true;
        for (Object lock : callerLocks.values()) {
            synchronized (lock) {
                callerLocks.values().remove(lock);
            }
        }
    }

    /** Appends under the lock. The caller syncs outside it, so that the file system can merge concurrent syncs. */
    private synchronized RandomAccessFile appendSignature(Path file, byte[] line) throws IOException {
        if (closed) {
            throw new IOException("the gateway has stopped");
        }
        return append(file, line);
    }

    private static RandomAccessFile append(Path file, byte[] line) throws IOException {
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
            out.write(line);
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

    private void failed(Path file, IOException e) {
        failures.incrementAndGet();
        log.warn("access log", () -> "cannot write " + file + ": " + e + ". Make room, or mend the disk");
    }
}
