package granary.cli;

import granary.cli.GatewayCaller.Reply;
import granary.gateway.GatewayConfig;
import granary.localnet.LocalGateway;
import granary.runtime.disk.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Stream;

/** One of a member's gateways, as a process that is killed and started again while threads call it. */
final class FileReplica implements AutoCloseable {
    private static final int CALLS_BETWEEN_KILLS = 6;

    private final Path dir;
    private final LocalGateway process;
    private final Semaphore callsBegun = new Semaphore(0);
    private volatile CompletableFuture<GatewayCaller> caller = new CompletableFuture<>();

    FileReplica(Path dir) {
        this.dir = dir;
        process = new LocalGateway(dir);
        start();
    }

    Path dir() {
        return dir;
    }

    /** Waits while the gateway is down, and returns nothing if it is killed before it has answered. */
    Optional<Reply> call(Function<GatewayCaller, Reply> request) {
        try {
            GatewayCaller up = caller.join();
            callsBegun.release();
            return Optional.of(request.apply(up));
        } catch (CompletionException e) {
            if (e.getCause() instanceof IOException) {
                return Optional.empty();
            }
            throw e;
        }
    }

    void awaitARequestInFlight() {
        callsBegun.drainPermits();
        callsBegun.acquireUninterruptibly(CALLS_BETWEEN_KILLS);
        LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
    }

    void kill() {
        caller = new CompletableFuture<>();
        process.kill();
    }

    /** Deletes the cache, or leaves it, or puts back the one of the last kill. */
    void harmCache(int choice) throws IOException {
        Path cache = GatewayConfig.of(dir).keyCache();
        Path copy = dir.resolve("old-cache");
        if (Files.exists(copy) && choice % 3 != 0) {
            Folders.delete(cache);
            Files.move(copy, cache);
            return;
        }
        Folders.delete(copy);
        try (Stream<Path> files = Files.walk(cache)) {
            for (Path file : files.toList()) {
                Files.copy(file, copy.resolve(cache.relativize(file)));
            }
        }
        if (choice % 3 != 1) {
            Folders.delete(cache);
        }
    }

    void start() {
        var _ = process.start();
        caller.complete(new GatewayCaller(
                process.awaitListening().toString(), GatewayConfig.of(dir).tokenFile()));
    }

    @Override
    public void close() {
        process.kill();
        caller.cancel(false);
    }
}
