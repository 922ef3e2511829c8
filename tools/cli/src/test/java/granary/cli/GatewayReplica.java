package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.gateway.GatewayConfig;
import granary.localnet.LocalGateway;
import granary.runtime.disk.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** One of a member's gateways, as a real process in a folder that begins with only the member's keys and tokens. */
final class GatewayReplica implements AutoCloseable {
    private final Path dir;
    private final LocalGateway process;
    private volatile GatewayCaller caller;

    /** The member's folder must have its tokens already. */
    GatewayReplica(Path member, Path dir) throws IOException {
        this.dir = Files.createDirectory(
                dir, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        Files.createDirectory(dir.resolve("gateway"));
        for (String part : List.of("member.key", "accounts.key", "genesis.json", "gateway/token", "gateway/tokens")) {
            copy(member.resolve(part), dir.resolve(part));
        }
        Files.writeString(dir.resolve("gateway.toml"), "");
        process = new LocalGateway(dir);
        caller = started();
    }

    Path dir() {
        return dir;
    }

    Path cache() {
        return GatewayConfig.of(dir).keyCache();
    }

    GatewayCaller caller() {
        return caller;
    }

    GatewayCaller callerWith(String token) {
        return new GatewayCaller(process.url().orElseThrow().toString(), token);
    }

    void kill() {
        process.kill();
    }

    /** Returns once it is ready. */
    void start() {
        GatewayCaller earlier = caller;
        caller = started();
        earlier.close();
    }

    /** Puts a copy in the place of one of its folders, or leaves that empty if there is no such copy. */
    void restartWith(Path copy, Path place) throws IOException {
        kill();
        Folders.delete(place);
        if (Files.exists(copy)) {
            copy(copy, place);
        }
        start();
    }

    @Override
    public void close() {
        kill();
        caller.close();
    }

    static void copy(Path from, Path to) throws IOException {
        try (Stream<Path> files = Files.walk(from)) {
            for (Path file : files.toList()) {
                Files.copy(file, to.resolve(from.relativize(file)), StandardCopyOption.COPY_ATTRIBUTES);
            }
        }
    }

    private GatewayCaller started() {
        process.start();
        var started = new GatewayCaller(
                process.awaitListening().toString(), GatewayConfig.of(dir).tokenFile());
        // A gateway that waited out an id's window would take five times as long.
        long deadlineNanos = System.nanoTime() + Duration.ofMinutes(1).toNanos();
        while (started.get("/ready").status() != 200) {
            assertThat(System.nanoTime() - deadlineNanos)
                    .as("the time past its deadline")
                    .isNegative();
            LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
        }
        return started;
    }
}
