package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.runtime.disk.Folders;
import granary.testkit.Slow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The ledger of commit 936464d3, in disk format 8. It has closed volumes, and payment keys from before and after a charter
 * that replaced a storage node and a member's key.
 */
@Slow(seconds = 90)
class CharteredLedgerIT extends OldPayers {
    @Override
    String build() {
        return "936464d3";
    }

    @Test
    void everyNodeIsReadyWithTheClosedVolumesThatItHad() throws Exception {
        long endNanos = System.nanoTime() + Duration.ofMinutes(3).toNanos();
        while (!nodes().stream().allMatch(node -> node.get("state").asString().equals("ready"))) {
            assertThat(System.nanoTime() - endNanos)
                    .as(() -> nodes().toString())
                    .isNegative();
            LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
        }
        try (var untouched = new OldLedger(dir.resolve("untouched"), build())) {
            assertThat(nodes()).hasSize(12).allSatisfy(node -> {
                Path data = Path.of(node.get("data_dir").asString());
                Path stored =
                        untouched.granary.dir().resolve(ledger.granary.dir().relativize(data));

                untouched.granary.offline("inspect %s", stored).done();
                assertThat(data.toFile().list()).noneMatch(name -> name.matches("(damaged|unsalvaged)-.*"));
                assertThat(volumesIn(stored)).isNotEmpty().allSatisfy(volume -> {
                    Path kept = data.resolve(stored.relativize(volume));
                    assertThat(kept).hasSameBinaryContentAs(volume);
                    assertThat(Files.getLastModifiedTime(kept))
                            .as("a repair would have written %s again", kept)
                            .isEqualTo(Files.getLastModifiedTime(volume));
                });
            });
        }
    }

    @Test
    void itsBlocksReplayFromGenesisAndFromItsCheckpoint() throws Exception {
        long storedHeight = JsonMapper.shared()
                .readTree(ledger.recorded("audit.json"))
                .get("height")
                .longValue();

        JsonNode audit = ledger.granary.run("audit").done();

        assertThat(audit.at("/start/rests_on").asString()).isEqualTo("genesis");
        assertThat(audit.get("height").longValue()).isGreaterThanOrEqualTo(storedHeight);
        try (var untouched = new OldLedger(dir.resolve("checkpoint"), build())) {
            Path checkpoints = untouched.granary.dir().resolve("nodes/execution-0/data/files/checkpoints/0");
            assertThat(checkpoints.toFile().listFiles()).isNotEmpty().allSatisfy(checkpoint -> {
                ledger.granary.run("audit --to %s", checkpoint).done();
                ledger.granary.run("audit --from %s", checkpoint).done();
            });
        }
    }

    @Test
    void theProofsOfBothEpochsVerify() throws IOException {
        ledger.assertProofsVerify(5);
        ledger.assertOldEntriesAreStillProven();
    }

    /** The tests before this one meet the caches that were stored. */
    @Test
    @Order(Integer.MAX_VALUE - 1)
    void theLedgerGivesTheOldAnswersWithoutThePayersCaches() throws IOException {
        ledger.granary.offline("gateway stop").done();
        for (String cache : List.of("gateway/keys", "key-cache")) {
            assertThat(ledger.granary.dir().resolve(cache)).isDirectory();
            Folders.delete(ledger.granary.dir().resolve(cache));
        }
        ledger.up();

        everyOldKeyGetsItsOldAnswer();
        anOldBankFileGetsItsOldReportEitherWay("by-gateway", 1);
        anOldRunGetsItsOldReport("hauling", "--run=hauling", 0);
    }

    private List<JsonNode> nodes() {
        return ledger.granary
                .offline("status")
                .done()
                .get("nodes")
                .valueStream()
                .toList();
    }

    /** A later checkpoint may replace an earlier one, so those do not count. */
    private static List<Path> volumesIn(Path data) throws IOException {
        try (Stream<Path> files = Files.walk(data.resolve("files"))) {
            return files.filter(file -> data.relativize(file).toString().matches("files/(?!checkpoints)\\w+/\\d+/\\d+"))
                    .toList();
        }
    }
}
