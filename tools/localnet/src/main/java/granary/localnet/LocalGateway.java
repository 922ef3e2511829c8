package granary.localnet;

import granary.runtime.NativeLibraries;
import granary.runtime.SetupException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Starts and stops the process of a local network's gateway, which signs for every demonstration account. */
public final class LocalGateway {
    private static final Duration TIME_TO_START = Duration.ofMinutes(2);
    private static final Duration TIME_TO_STOP = Duration.ofSeconds(15);
    private static final Duration POLL = Duration.ofMillis(25);
    private static final List<String> JVM_FLAGS = List.of(
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-XX:+UseG1GC",
            "-XX:InlineSmallCode=1000",
            "-XX:FreqInlineSize=100",
            "-Xms64m",
            "-Xmx1g",
            "-XX:+ExitOnOutOfMemoryError");
    private static final String SETTINGS = """
            # This is a demonstration on loopback, so anybody may read. Write "token" to see how a member's gateway behaves.
            reading = "open"
            """;

    private final NetworkFolder networkFolder;
    private final Path home;
    private final PidFile pidFile;

    /** This reservation keeps new networks off the port until the gateway listens on it. */
    private @Nullable PortRange reserved;

    public LocalGateway(Path dir) {
        networkFolder = new NetworkFolder(dir);
        home = networkFolder.dir().resolve("gateway");
        pidFile = new PidFile(home.resolve("pid"));
    }

    public Optional<ProcessHandle> process() {
        return pidFile.process();
    }

    /** The URL is empty until the gateway is first started. It then stays, unless something else takes the port. */
    public Optional<URI> url() {
        return port().map(port -> URI.create("http://" + PortRange.HOST + ":" + port));
    }

    public Path logFile() {
        return home.resolve("log");
    }

    /** Starts the gateway, or returns false if it was running already. Call {@link #awaitListening} next. */
    public boolean start() {
        return networkFolder.exclusively(() -> {
            if (process().isPresent()) {
                return false;
            }
            Files.createDirectories(home);
            Path settings = networkFolder.dir().resolve("gateway.toml");
            if (Files.notExists(settings)) {
                Files.writeString(settings, SETTINGS);
            }
            reserved = port().flatMap(PortRange::again).orElseGet(() -> PortRange.findFree(1));
            int port = reserved.port(0);
            Files.writeString(home.resolve("port"), port + "\n");
            var words = new ArrayList<>(JVM_FLAGS);
            words.addAll(NativeLibraries.unpack(networkFolder.jvmFiles()));
            words.addAll(List.of(
                    "granary.cli.Granary",
                    "gateway",
                    "run",
                    "--dir",
                    networkFolder.dir().toString()));
            words.addAll(List.of("--listen", PortRange.HOST + ":" + port));
            NodeProcesses.launch(
                    pidFile,
                    JavaCommand.loggingTo(logFile(), JavaCommand.detached(words))
                            .directory(home.toFile()));
            return true;
        });
    }

    public URI awaitListening() {
        boolean inTime = await(() -> process().isEmpty() || isListening(), TIME_TO_START);
        if (reserved != null) {
            reserved.close();
        }
        if (!inTime || process().isEmpty()) {
            throw new SetupException("the gateway did not start: %s%nIts log is %s."
                    .formatted(NodeProcesses.lastLogLine(logFile()), logFile()));
        }
        return url().orElseThrow();
    }

    /** Sends SIGTERM, then SIGKILL if it lingers, and waits. Returns whether it was running. */
    public boolean stop() {
        Optional<ProcessHandle> running = process();
        running.ifPresent(ProcessHandle::destroy);
        if (pidFile.isPaused() || !await(() -> process().isEmpty(), TIME_TO_STOP)) {
            kill();
        }
        return running.isPresent();
    }

    /** Sends SIGKILL, and waits. */
    public void kill() {
        process().ifPresent(ProcessHandle::destroyForcibly);
        if (!await(() -> process().isEmpty(), TIME_TO_START)) {
            throw new SetupException("could not end the gateway's process");
        }
    }

    /** The next start chooses another. */
    void forgetPort() throws IOException {
        Files.deleteIfExists(home.resolve("port"));
    }

    private Optional<Integer> port() {
        try {
            return Optional.of(
                    Integer.parseInt(Files.readString(home.resolve("port")).strip()));
        } catch (IOException | NumberFormatException neverStarted) {
            return Optional.empty();
        }
    }

    private boolean isListening() {
        try (var _ = new Socket(InetAddress.ofLiteral(PortRange.HOST), port().orElseThrow())) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private static boolean await(BooleanSupplier condition, Duration timeout) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                return false;
            }
            LockSupport.parkNanos(POLL.toNanos());
        }
        return true;
    }
}
