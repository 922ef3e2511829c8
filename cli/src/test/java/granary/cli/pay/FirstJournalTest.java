package granary.cli.pay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.backoffice.files.FileJournalFolder;
import granary.cli.operate.CeremonyCommand;
import granary.client.journal.MachineMemory;
import granary.client.journal.NeverPaidFile;
import granary.client.journal.PaymentJournal;
import granary.gateway.Gateway;
import granary.gateway.GatewayConfig;
import granary.localnet.LocalNetwork;
import granary.localnet.NetworkPlan;
import granary.protocol.genesis.Genesis;
import granary.runtime.disk.Folders;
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
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** A folder has no journal, and may be new or a copy from before its first. */
class FirstJournalTest {
    private static final AtomicInteger OPENINGS = new AtomicInteger();

    @ParameterizedTest
    @CsvSource({"0, , false", "24, , true", "24, 0, false", "24, 2, true"})
    void aFirstJournalRecoversUnlessTheFoundersOrTheOperatorsWordIsRecent(
            int ledgerHours, @Nullable Integer wordHours, boolean recovers, @TempDir Path dir) throws IOException {
        Genesis genesis = found(dir, ledgerHours);
        if (wordHours != null) {
            declare(dir, ago(wordHours));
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
        declare(dir, Instant.now());
        assertThat(recovering(dir, genesis)).containsExactly(false, false);

        Folders.delete(dir.resolve("payments"));
        Folders.delete(dir.resolve("gateway"));
        Files.delete(dir.resolve("payments.kept"));

        assertThat(recovering(dir, genesis)).containsExactly(true, true);
    }

    /** The folder is copied with the founder's word. Then the operator gives it again, or deletes its file. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aFirstJournalUsesUpEveryWordThatWasGivenForItsFolder(boolean givenAgain, @TempDir Path dir)
            throws IOException {
        Genesis genesis = found(dir, 0);
        Path word = dir.resolve("never-paid");
        byte[] copy = Files.readAllBytes(word);
        Files.delete(word);
        if (givenAgain) {
            declare(dir, Instant.now());
        }
        assertThat(recovering(dir, genesis)).containsExactly(!givenAgain, !givenAgain);

        Folders.delete(dir.resolve("payments"));
        Folders.delete(dir.resolve("gateway"));
        Files.delete(dir.resolve("payments.kept"));
        Files.write(word, copy);

        assertThat(recovering(dir, genesis)).containsExactly(true, true);
    }

    @Test
    void theOperatorsWordDoesNotVouchForTheLossOfJournalsThatExisted(@TempDir Path dir) throws IOException {
        Genesis genesis = found(dir, 0);
        assertThat(recovering(dir, genesis)).containsExactly(false, false);
        GatewayConfig gateway = GatewayConfig.of(dir);
        Gateway.prepare(gateway, genesis);
        assertThat(new CommandLine(new CeremonyCommand()).execute("never-paid", "--dir", dir.toString()))
                .isZero();

        Folders.delete(dir.resolve("payments"));
        Folders.delete(dir.resolve("gateway"));
        Files.delete(dir.resolve("payments.kept"));

        assertThat(recovering(dir, genesis)).containsExactly(true, true);
        assertThatThrownBy(() -> Gateway.prepare(gateway, genesis)).hasMessageContaining("a retry could pay twice");
    }

    @Test
    void aJournalOfFilesRecoversAfterOneOnAnotherDiskStoodInForIt(@TempDir Path dir, @TempDir Path otherDisk) {
        Genesis genesis = found(dir, 0);
        assertThat(recovering(dir, genesis)).containsExactly(false, false);

        var _ = FileJournalFolder.prepare(otherDisk.resolve("files"), new NeverPaidFile(dir), genesis);

        assertThat(recovering(dir, genesis)).containsExactly(false, true);
    }

    @Test
    void aJournalRecoversAfterItsFoldersLinkWasSwitchedToAnotherAndBack(
            @TempDir Path dir, @TempDir Path otherDisk, @TempDir Path home) throws IOException {
        Genesis genesis = found(dir, 0);
        Path link = Files.createSymbolicLink(home.resolve("bank"), dir);
        assertThat(recovering(link, genesis)).containsExactly(false, false);
        assertThat(recovering(dir, genesis)).containsExactly(false, false);

        for (Path target : List.of(otherDisk, dir)) {
            Files.delete(link);
            Files.createSymbolicLink(link, target);
            assertThat(recovering(link, genesis)).containsExactly(true, true);
        }
    }

    @Test
    void aCopyOfTheOperatorsWordVouchesForNothing(@TempDir Path dir, @TempDir Path copy) throws IOException {
        Genesis genesis = found(dir, 24);
        declare(dir, Instant.now());

        Files.copy(dir.resolve("never-paid"), copy.resolve("never-paid"));

        assertThat(recovering(copy, genesis)).containsExactly(true, true);
    }

    /** The file stays as it was, as on a snapshot of the disk. */
    @ParameterizedTest
    @EnumSource(NeverPaidFile.Use.class)
    void theWordEndsWithTheMachinesMemoryWhichForgetsItsUse(
            NeverPaidFile.Use use, @TempDir Path dir, @TempDir Path memory, @TempDir Path emptied) throws IOException {
        var word = new NeverPaidFile(dir, new MachineMemory(1, memory));
        assertThat(word.declare(Instant.now())).isTrue();
        assertThat(word.vouchesFor(use)).isTrue();

        word.spendOn(use);

        assertThat(word.vouchesFor(use)).isFalse();
        assertThat(new NeverPaidFile(dir, new MachineMemory(1, emptied)).vouchesFor(use))
                .isFalse();
        assertThat(new NeverPaidFile(dir, new MachineMemory(2, emptied)).vouchesFor(use))
                .isFalse();
    }

    @Test
    void aCopyInAnotherPlaceRecoversThoughTheLedgerIsRecent(@TempDir Path dir, @TempDir Path copy) throws IOException {
        Genesis genesis = found(dir, 0);
        Files.copy(dir.resolve("genesis.json"), copy.resolve("genesis.json"));
        assertThat(recovering(dir, genesis)).containsExactly(false, false);

        assertThat(recovering(copy, genesis)).as("the copy's journals recover").containsExactly(true, true);
    }

    private static void declare(Path dir, Instant time) {
        assertThat(new NeverPaidFile(dir).declare(time)).isTrue();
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
