package granary.cli.pay;

import static org.assertj.core.api.Assertions.assertThat;

import granary.backoffice.files.FileJournalFolder;
import granary.client.journal.NeverPaidFile;
import granary.client.journal.PaymentJournal;
import granary.localnet.LocalNetwork;
import granary.localnet.NetworkPlan;
import granary.protocol.genesis.Genesis;
import granary.runtime.disk.Folders;
import granary.testkit.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A folder has no journal, and may be new or a copy from before its first. */
class FirstJournalTest {
    private static final AtomicInteger OPENINGS = new AtomicInteger();

    @ParameterizedTest
    @CsvSource({"0, , false", "24, , true", "24, 0, false", "24, 2, true"})
    void aFirstJournalRecoversUnlessTheLedgerOrTheOperatorsWordIsRecent(
            int ledgerHours, @Nullable Integer wordHours, boolean recovers, @TempDir Path dir) throws IOException {
        Genesis genesis = found(dir, ledgerHours);
        if (wordHours != null) {
            Files.writeString(dir.resolve("never-paid"), ago(wordHours).getEpochSecond() + "\n");
        }

        try (PaymentJournal journal = new PaymentsFolder(dir).openJournal(genesis)) {
            assertThat(journal.memory().isRecovering()).isEqualTo(recovers);
        }
        assertThat(FileJournalFolder.prepare(dir.resolve("gateway/files"), new NeverPaidFile(dir), genesis))
                .isEqualTo(recovers);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 24})
    void aFolderThatGoesBackToBeforeItsFirstJournalsRecoversThoughTheWordIsRecent(int ledgerHours, @TempDir Path dir)
            throws IOException {
        Genesis genesis = found(dir, ledgerHours);
        Files.writeString(dir.resolve("never-paid"), Instant.now().getEpochSecond() + "\n");
        assertThat(recovering(dir, genesis)).containsExactly(false, false);

        Folders.delete(dir.resolve("payments"));
        Folders.delete(dir.resolve("gateway"));
        Files.delete(dir.resolve("payments.kept"));

        assertThat(recovering(dir, genesis)).containsExactly(true, true);
    }

    /** A copy of the file is younger than the time in it, wherever it is put. */
    @Test
    void aCopyOfTheOperatorsWordVouchesForNothing(@TempDir Path dir) throws IOException {
        Genesis genesis = found(dir, 24);
        Files.writeString(
                dir.resolve("never-paid"), Instant.now().minusSeconds(60).getEpochSecond() + "\n");

        assertThat(recovering(dir, genesis)).containsExactly(true, true);
    }

    @Test
    void aRebootEndsTheWordSinceTheMachineForgetsItsUse(@TempDir Path dir) throws IOException {
        Genesis genesis = found(dir, 0);
        Files.writeString(dir.resolve("never-paid"), Instant.now().getEpochSecond() + "\n");

        assertThat(new NeverPaidFile(dir, ago(1)).vouches(genesis)).isTrue();
        assertThat(new NeverPaidFile(dir, Instant.now().plusSeconds(1)).vouches(genesis))
                .isFalse();
    }

    @Test
    @KnownBug(value = "B300", failsWith = "the copy's journals recover")
    void aCopyInAnotherPlaceRecoversThoughTheLedgerIsRecent(@TempDir Path dir, @TempDir Path copy) throws IOException {
        Genesis genesis = found(dir, 0);
        Files.copy(dir.resolve("genesis.json"), copy.resolve("genesis.json"));
        assertThat(recovering(dir, genesis)).containsExactly(false, false);

        assertThat(recovering(copy, genesis)).as("the copy's journals recover").containsExactly(true, true);
    }

    /** Opens the journals of {@code pay} and of files. */
    private static List<Boolean> recovering(Path dir, Genesis genesis) {
        try (PaymentJournal journal = new PaymentsFolder(dir).openJournal(genesis)) {
            // Another name for the folder stands for another process, which has not seen the journal before.
            Path files = dir.resolve("./".repeat(OPENINGS.incrementAndGet()) + "gateway/files");
            return List.of(
                    journal.memory().isRecovering(), FileJournalFolder.prepare(files, new NeverPaidFile(dir), genesis));
        }
    }

    private static Genesis found(Path dir, int hoursAgo) {
        var plan = new NetworkPlan(NetworkPlan.Size.SMALL, 1, 1, NetworkPlan.Signing.SHARED);
        try (LocalNetwork network = LocalNetwork.create(dir, plan, ago(hoursAgo))) {
            return network.genesis();
        }
    }

    private static Instant ago(int hours) {
        return Instant.now().minus(Duration.ofHours(hours));
    }
}
