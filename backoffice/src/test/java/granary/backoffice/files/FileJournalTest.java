package granary.backoffice.files;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.journal.NeverPaidFile;
import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Member;
import granary.protocol.genesis.OpeningAccountsDigest;
import granary.protocol.genesis.Seat;
import granary.protocol.genesis.Timing;
import granary.runtime.disk.DataFolder;
import granary.runtime.disk.DiskFailedException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class FileJournalTest {
    private static final Genesis GENESIS = new Genesis(
            "test",
            0,
            Timing.STANDARD,
            List.of(new Member("first", key("member"))),
            Stream.of(Layer.values()).map(FileJournalTest::committee).toList(),
            new OpeningAccountsDigest(1, Hash.ZERO));

    /** A killed process loses its locks one after another, so it may still hold the folder when the lock file is free. */
    @Test
    void aStepWaitsForAKilledProcessToLetGoOfTheFolder(@TempDir Path dir) {
        Path folder = dir.resolve("files");
        assertThat(step(folder)).isEqualTo("done");

        var outcome = new CompletableFuture<String>();
        try (var _ = DataFolder.holdForClient(folder)) {
            Thread next = Thread.ofPlatform().start(() -> outcome.complete(step(folder)));
            while (next.isAlive() && next.getState() != Thread.State.TIMED_WAITING) {
                Thread.onSpinWait();
            }
        }

        assertThat(outcome.join()).isEqualTo("done");
    }

    private static String step(Path folder) {
        try {
            return FileJournal.exclusively(folder, GENESIS, new NeverPaidFile(folder.resolveSibling("")), _ -> "done");
        } catch (DiskFailedException e) {
            return e.toString();
        }
    }

    private static Committee committee(Layer layer) {
        return new Committee(
                layer,
                IntStream.range(0, 4)
                        .mapToObj(index -> new Seat(0, key(layer + ":" + index), "127.0.0.1", 1 + index))
                        .toList());
    }

    private static PublicKey key(String name) {
        return Ed25519.SCHEME
                .signer(Arrays.copyOf(name.getBytes(StandardCharsets.UTF_8), 32))
                .publicKey();
    }
}
