package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import granary.runtime.disk.Folders;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * A real PostgreSQL on loopback, which {@code scripts/postgres} starts. It says that a commit is done before it has written it, so
 * killing it loses commits, as a failover or a restored backup would.
 */
final class PostgresServer implements AutoCloseable {
    private static final String SCRIPT =
            Path.of(System.getProperty("granary.root"), "scripts/postgres").toString();

    private final Path dir;
    private final int port;
    private Process process;

    PostgresServer() throws IOException, InterruptedException {
        boolean installed = new ProcessBuilder(SCRIPT, "--installed").start().waitFor() == 0;
        assumeTrue(installed || "true".equals(System.getenv("CI")), "PostgreSQL is not installed");
        dir = Files.createTempDirectory("granary-postgres");
        try (var free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            port = free.getLocalPort();
        }
        start();
    }

    String url(String database) {
        return "postgresql://127.0.0.1:" + port + "/" + database + "?user=granary";
    }

    void start() throws IOException {
        Path log = dir.resolve("log");
        process = new ProcessBuilder(
                        SCRIPT,
                        dir.toString(),
                        Integer.toString(port),
                        "--synchronous_commit=off",
                        "--wal_writer_delay=10s")
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        while (true) {
            try {
                query("postgres", "SELECT 1");
                return;
            } catch (SQLException _) {
                assertThat(process.isAlive()).as(Files.readString(log)).isTrue();
                LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
            }
        }
    }

    /** With SIGKILL, for all its processes. */
    void kill() {
        List<ProcessHandle> workers = process.descendants().toList();
        process.destroyForcibly().onExit().join();
        workers.forEach(ProcessHandle::destroyForcibly);
        workers.forEach(worker -> worker.onExit().join());
    }

    /** The first column of each row, if the statement has any. */
    List<String> query(String database, String sql) throws SQLException {
        try (Connection connection = DriverManager.getConnection("jdbc:" + url(database));
                Statement statement = connection.createStatement()) {
            var values = new ArrayList<String>();
            if (statement.execute(sql)) {
                for (ResultSet rows = statement.getResultSet(); rows.next(); ) {
                    values.add(rows.getString(1));
                }
            }
            return values;
        }
    }

    /** It ends in order, since a kill would leave its shared memory behind. */
    @Override
    public void close() throws IOException {
        process.destroy();
        process.onExit().join();
        Folders.delete(dir);
    }
}
