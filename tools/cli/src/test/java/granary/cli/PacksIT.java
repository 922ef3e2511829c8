package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.cli.terminal.ExitCode;
import granary.localnet.LocalNetwork;
import granary.protocol.codec.Bytes;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Volumes;
import granary.runtime.disk.Folders;
import granary.testkit.Slow;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real holders pack short volumes, repair them by the file, and serve an audit from them. */
@Slow(seconds = 50)
@Timeout(600)
class PacksIT {
    private static final Duration TIMEOUT = Duration.ofSeconds(120);
    private static final int VOLUME_BLOCKS = 2;

    @TempDir
    Path dir;

    @Test
    void aBadSectorADamagedDatabaseAndAWipeEachCostOnlyWhatWasLost() throws Exception {
        var granary = new Terminal(dir);
        granary.offline("up --accounts 100 --volume-blocks %d", VOLUME_BLOCKS).done();
        try (LocalNetwork network = LocalNetwork.open(dir)) {
            long height = 0;
            for (int payer = 1; payer <= 6; payer++) {
                height = granary.run("transfer --from %d --to 9 --amount 5", payer)
                        .done()
                        .get("height")
                        .asLong();
            }
            long volume = new Volumes(VOLUME_BLOCKS).of(height);
            List<NodeId> holders = network.genesis().storage().nodes();
            await(() -> holders.stream()
                    .allMatch(holder -> filesOf(network.dataDir(holder), volume).size() == 2 * (volume + 1)));
            List<NodeId> one = holders.subList(3, 4);
            Path data = network.dataDir(one.getFirst());
            Map<Path, Bytes> before = filesOf(data, volume);
            Path pack = data.resolve("files/packs/0/" + volume);
            Path proofs = data.resolve("files/proofs/0/" + volume);
            FileTime proofsWritten = Files.getLastModifiedTime(proofs);

            network.kill(one);
            zeroFirstSector(pack);
            assertThat(granary.offline("inspect %s", one.getFirst())
                            .json(ExitCode.REFUSED)
                            .get("damage")
                            .toString())
                    .isEqualTo("[\"file %d of the packs is damaged\"]", volume);
            Files.delete(data.resolve("db/CURRENT"));
            network.start(one, network.nodeProgram());

            await(() -> filesOf(data, volume).equals(before));
            assertThat(data.resolve("damaged-first")).exists();
            assertThat(Files.getLastModifiedTime(proofs)).isEqualTo(proofsWritten);

            network.kill(one);
            Folders.delete(data.resolve("db"));
            Folders.delete(data.resolve("files"));
            network.start(one, network.nodeProgram());

            await(() -> filesOf(data, volume).equals(before));
            network.kill(holders);
            network.start(holders.subList(1, 4), network.nodeProgram());
            assertThat(granary.run("audit").done().get("height").asLong()).isGreaterThanOrEqualTo(height);
        } finally {
            granary.offline("down").done();
        }
    }

    private static void await(BooleanSupplier condition) {
        long endNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(System.nanoTime() - endNanos).as("the wait's overrun").isNegative();
            LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
        }
    }

    /** Returns the packs and proof files through this volume. */
    private static Map<Path, Bytes> filesOf(Path data, long lastVolume) {
        var found = new TreeMap<Path, Bytes>();
        for (long volume = 0; volume <= lastVolume; volume++) {
            for (String kind : List.of("packs", "proofs")) {
                Path file = data.resolve("files/%s/0/%d".formatted(kind, volume));
                try {
                    if (Files.exists(file)) {
                        found.put(file, Bytes.wrap(Files.readAllBytes(file)));
                    }
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }
        }
        return found;
    }

    private static void zeroFirstSector(Path path) throws IOException {
        try (var file = FileChannel.open(path, StandardOpenOption.WRITE)) {
            file.write(ByteBuffer.allocate(512), 0);
        }
    }
}
