package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.cli.terminal.ExitCode;
import granary.protocol.port.ImmutableFiles;
import granary.runtime.disk.HistoryFile;
import granary.runtime.disk.HistoryFolder;
import granary.testkit.Slow;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Orderers and executors file and repair their history on real disks, and audits start from their checkpoints. */
@Slow(seconds = 90)
@Timeout(600)
class ClosedHistoryIT {
    private static final Duration PATIENCE = Duration.ofMinutes(3);

    @Test
    void auditsStartFromACheckpointAndABadSectorCostsOneFile(@TempDir Path dir) throws Exception {
        var granary = new Terminal(dir.resolve("net"));
        try {
            granary.offline("up --accounts 100 --volume-blocks 2").done();
            granary.run("transfer --from 1 --to 2 --amount 7").done();
            Path payments = Files.writeString(dir.resolve("pay.csv"), "from,to,amount,asset\n1,5,7,UNIT@0\n");
            granary.run("pay %s", payments).done();
            granary.offline("amend --capacity 60000").done();
            granary.run("transfer --from 2 --to 3 --amount 7").done();
            Path executor = filesOf(granary, "execution");
            Path checkpoint = awaitFirstFile(executor.resolve("checkpoints"));

            auditsSayWhatTheyRestOn(granary, Files.copy(checkpoint, dir.resolve("copy")));

            Path orderer = filesOf(granary, "ordering");
            var sound = new TreeMap<Path, byte[]>();
            for (Path kind : List.of(
                    executor.resolve("checkpoints"),
                    executor.resolve("chain"),
                    executor.resolve("entries"),
                    orderer.resolve("chain"))) {
                Path file = awaitFirstFile(kind);
                sound.put(file, Files.readAllBytes(file));
                zeroASector(file);
            }
            for (Path file : sound.keySet()) {
                await(() -> isSound(file));
            }
            assertThat(checkpoint).hasBinaryContent(sound.get(checkpoint));
            assertThat(executor.resolveSibling("damaged-first")).doesNotExist();
            assertThat(orderer.resolveSibling("damaged-first")).doesNotExist();
            assertThat(granary.run("audit").done().at("/start/rests_on").asString())
                    .isEqualTo("genesis");
            granary.run("statement 2 --out ~/statement.json").done();
            granary.offline("node stop ordering:0").done();
            granary.offline("inspect ordering:0").done();
            Files.delete(awaitFirstFile(orderer.resolve("chain")));
            assertThat(granary.offline("inspect ordering:0")
                            .json(ExitCode.REFUSED)
                            .toString())
                    .contains("chain 0 is missing");
        } finally {
            granary.offline("down").done();
        }
    }

    private static void auditsSayWhatTheyRestOn(Terminal granary, Path checkpoint) throws IOException {
        JsonNode later = granary.run("audit --from %s", checkpoint).done();
        assertThat(later.at("/start/rests_on").asString()).isEqualTo("executors");
        assertThat(later.get("transactions").asLong()).isPositive();

        JsonNode earlier = granary.run("audit --to %s --out ~/own", checkpoint).done();
        assertThat(earlier.get("partial").asBoolean()).isTrue();
        assertThat(later.get("payment_keys").asLong())
                .as("B1183: the keys from before the checkpoint")
                .isPositive()
                .isEqualTo(earlier.get("payment_keys").asLong());
        assertThat(earlier.get("state_root")).isEqualTo(later.at("/start/state_root"));
        assertThat(granary.run("audit --from ~/own --out ~/own")
                        .done()
                        .at("/start/rests_on")
                        .asString())
                .isEqualTo("own-audits");

        granary.run("audit --from ~/own --to %s", checkpoint).wasBadInput("not later");
        granary.run("audit --from ~/genesis.json").wasBadInput("not a sound checkpoint");
        granary.run("audit --from ~/none").wasBadInput("no file");
        granary.run("audit --out ~/none/own").wasBadInput("cannot write");
        zeroASector(checkpoint);
        granary.run("audit --from %s", checkpoint).wasBadInput("not a sound checkpoint");
    }

    private static Path filesOf(Terminal granary, String layer) {
        return granary.offline("status")
                .done()
                .get("nodes")
                .valueStream()
                .filter(node -> node.get("layer").asString().equals(layer))
                .map(node -> Path.of(node.get("data_dir").asString(), HistoryFolder.NAME))
                .findFirst()
                .orElseThrow();
    }

    private static Path awaitFirstFile(Path kind) {
        Path folder = kind.resolve("0");
        Supplier<Optional<String>> first = () ->
                Stream.ofNullable(folder.toFile().list()).flatMap(Stream::of).min(Comparator.comparing(Long::valueOf));
        await(() -> first.get().isPresent());
        return folder.resolve(first.get().orElseThrow());
    }

    private static void await(BooleanSupplier condition) {
        long endNanos = System.nanoTime() + PATIENCE.toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(System.nanoTime() - endNanos).isNegative();
            LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
        }
    }

    private static boolean isSound(Path file) {
        try (ImmutableFiles.Reader reader = HistoryFile.open(file)) {
            return reader.read(0, Math.toIntExact(reader.length())) != null;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void zeroASector(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            channel.write(ByteBuffer.allocate((int) Math.min(512, channel.size())));
        }
    }
}
