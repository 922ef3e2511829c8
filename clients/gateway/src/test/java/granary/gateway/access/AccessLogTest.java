package granary.gateway.access;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.node.IntNode;

class AccessLogTest {
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    @TempDir
    Path dir;

    @Test
    void aFloodIsBoundedAndPushesOutNobodyElsesLines() throws IOException {
        var log = new AccessLog(dir, 100);
        log.request(ApiCaller.OPERATOR, IntNode.valueOf(1));

        IntStream.range(0, 1000)
                .parallel()
                .forEach(_ -> log.request(ApiCaller.anonymous(Permission.NONE), IntNode.valueOf(2)));

        assertThat(dir.resolve("requests/operator.jsonl")).hasContent("1");
        try (Stream<Path> files = Files.list(dir.resolve("requests"))) {
            assertThat(files.mapToLong(file -> file.toFile().length())).containsExactlyInAnyOrder(2L, 100L, 100L);
        }
    }

    @Test
    void aLogThatHasFailedIsNotMendedUntilItsFolderTakesBytes() throws IOException {
        var log = new AccessLog(dir, 100);
        Path folder = Files.createFile(dir.resolve("signatures"));
        assertThat(log.signature(IntNode.valueOf(1), PATIENCE)).isFalse();
        Files.delete(folder);

        Path obstacle = Files.createDirectories(folder.resolve(AccessLog.PROBE));
        assertThat(log.takesSignatures()).isFalse();

        Files.delete(obstacle);
        assertThat(log.takesSignatures()).isTrue();
        assertThat(obstacle).doesNotExist();
    }

    /** B2705. Opening a file waits while another process has a lease on it, as it does on a frozen disk. */
    @Test
    @EnabledOnOs(OS.LINUX)
    @Timeout(value = 40, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void nobodyWaitsForADiskThatHangsAndTheLinesAreWrittenAfterwards() throws IOException {
        var log = new AccessLog(dir, 100);
        log.signature(IntNode.valueOf(1), PATIENCE);
        Path requests =
                Files.createFile(Files.createDirectory(dir.resolve("requests")).resolve("operator.jsonl"));
        Process lessee =
                new ProcessBuilder("python3", "-c", """
            import fcntl, glob, signal, sys
            signal.signal(signal.SIGIO, signal.SIG_IGN)
            files = [open(name) for name in glob.glob('*/*.jsonl')]
            print([fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_RDLCK) for file in files], flush=True)
            sys.stdin.read()
            """).directory(dir.toFile()).start();
        try {
            assertThat(lessee.inputReader().readLine()).isEqualTo("[0, 0]");

            log.request(ApiCaller.OPERATOR, IntNode.valueOf(2));
            while (log.takesSignatures()) {
                assertThat(log.signature(IntNode.valueOf(3), Duration.ofMillis(100)))
                        .isFalse();
            }
        } finally {
            lessee.destroy();
        }

        assertThat(log.signature(IntNode.valueOf(4), PATIENCE)).isTrue();
        log.close();
        assertThat(requests).hasContent("2");
    }

    @Test
    void eachOfManySignaturesIsInTheFileOnceWhenItsCallReturns() {
        var log = new AccessLog(dir, 100);

        assertThat(IntStream.range(0, 200)
                        .boxed()
                        .gather(Gatherers.mapConcurrent(
                                200,
                                line -> log.signature(IntNode.valueOf(line), PATIENCE)
                                        ? Collections.frequency(signatureLines(), line.toString())
                                        : 0)))
                .hasSize(200)
                .containsOnly(1);
    }

    @Test
    void noneOfManySignaturesCountsIfTheirFileCannotBeWritten() throws IOException {
        Files.createFile(dir.resolve("signatures"));
        var log = new AccessLog(dir, 100);

        assertThat(IntStream.range(0, 200)
                        .boxed()
                        .gather(Gatherers.mapConcurrent(200, line -> log.signature(IntNode.valueOf(line), PATIENCE))))
                .containsOnly(false);
        assertThat(log.failures()).isEqualTo(200);
    }

    @Test
    void halfALineFromAPowerCutDoesNotSpoilTheNext() throws IOException {
        var log = new AccessLog(dir, 100);
        log.request(ApiCaller.OPERATOR, IntNode.valueOf(1));
        Path file = Files.writeString(dir.resolve("requests/operator.jsonl"), "{\"ti", StandardOpenOption.APPEND);

        log.request(ApiCaller.OPERATOR, IntNode.valueOf(2));

        assertThat(Files.readAllLines(file)).containsExactly("1", "{\"ti", "2");
    }

    private List<String> signatureLines() {
        try (Stream<Path> files = Files.list(dir.resolve("signatures"))) {
            return files.flatMap(file -> Assertions.linesOf(file).stream()).toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
