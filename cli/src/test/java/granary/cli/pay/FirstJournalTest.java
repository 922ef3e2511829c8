package granary.cli.pay;

import static org.assertj.core.api.Assertions.assertThat;

import granary.backoffice.files.FileJournalFolder;
import granary.client.journal.NeverPaidFile;
import granary.client.journal.PaymentJournal;
import granary.localnet.LocalNetwork;
import granary.localnet.NetworkPlan;
import granary.protocol.genesis.Genesis;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A folder has no journal, and may be new or a copy from before its first. */
class FirstJournalTest {
    @ParameterizedTest
    @CsvSource({"0, , false", "24, , true", "24, 0, false", "24, 2, true"})
    void aFirstJournalRecoversUnlessTheLedgerOrTheOperatorsWordIsRecent(
            int ledgerHours, @Nullable Integer wordHours, boolean recovers, @TempDir Path dir) throws IOException {
        var plan = new NetworkPlan(NetworkPlan.Size.SMALL, 1, 1, NetworkPlan.Signing.SHARED);
        Genesis genesis;
        try (LocalNetwork network = LocalNetwork.create(dir, plan, ago(ledgerHours))) {
            genesis = network.genesis();
        }
        if (wordHours != null) {
            Files.writeString(dir.resolve("never-paid"), ago(wordHours).getEpochSecond() + "\n");
        }

        try (PaymentJournal journal = new PaymentsFolder(dir).openJournal(genesis)) {
            assertThat(journal.memory().isRecovering()).isEqualTo(recovers);
        }
        assertThat(FileJournalFolder.prepare(dir.resolve("gateway/files"), new NeverPaidFile(dir), genesis))
                .isEqualTo(recovers);
    }

    private static Instant ago(int hours) {
        return Instant.now().minus(Duration.ofHours(hours));
    }
}
