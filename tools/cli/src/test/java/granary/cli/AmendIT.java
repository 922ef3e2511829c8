package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.cli.terminal.ExitCode;
import granary.files.settings.HostAndPort;
import granary.testkit.Slow;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A ledger that 0.2.0 founded enacts charters on real processes, and its local network goes on working. */
@Slow(seconds = 200)
@Timeout(900)
class AmendIT {
    private static final List<String> REPLACED = List.of("ordering:0", "ordering:1", "storage:0", "execution:3");

    @Test
    void anOldLedgerReplacesAndExpelsNodesAndChangesItsCapacity(@TempDir Path dir) throws Exception {
        try (var ledger = new OldLedger(dir)) {
            Terminal granary = ledger.granary;
            JsonNode founded = ledger.up();
            assertThat(founded.get("epoch").asLong()).isZero();
            badAmendmentsChangeNothing(granary);

            assertThat(granary.offline("amend --replace ordering:0-1 --replace storage:0 --replace execution:3")
                            .done()
                            .toString())
                    .isEqualTo("{\"epoch\":1}");
            onlyTheReplacedNodesAreNew(
                    byName(founded), byName(granary.offline("status").done()));
            ledger.assertNothingHasMoved();

            assertThat(granary.offline("amend --expel storage:1 --capacity 90000")
                            .done()
                            .get("epoch")
                            .asLong())
                    .isEqualTo(2);
            granary.offline("node start storage:1").wasBadInput("vacant");
            granary.offline("node stop ordering:0").done();
            assertThat(granary.offline("node start ordering:0")
                            .done()
                            .get("epoch")
                            .asLong())
                    .isEqualTo(2);

            Files.delete(granary.dir().resolve("directory"));
            aSuccessorsSettingsAreItsOwn(granary);
            itResumesThoughAnotherProgramHasANewcomersPort(ledger);
            granary.run("transfer --from 190 --to 191 --amount 7 --receipt ~/new.json")
                    .done();
            granary.offline("verify ~/new.json --genesis ~/genesis.json").done();
            ledger.allRecorded("proofs")
                    .forEach(proof -> granary.offline("verify %s --genesis ~/genesis.json", proof)
                            .done());
            assertThat(granary.run("audit").done().get("ok").booleanValue()).isTrue();
        }
    }

    private static void badAmendmentsChangeNothing(Terminal granary) {
        assertThat(granary.offline("amend --expel ordering:0 --expel ordering:1")
                        .json(ExitCode.REFUSED)
                        .get("reason")
                        .asString())
                .isEqualTo("unsafe-layer");
        assertThat(granary.offline("amend --replace storage:4")
                        .json(ExitCode.REFUSED)
                        .get("error")
                        .asString())
                .contains("must keep its 4 seats");
        granary.offline("amend").wasBadInput("say what to change");
        granary.offline("amend --replace ordering:9").wasBadInput("no seat ordering:9");
        granary.offline("amend --replace ordering:3-1").wasBadInput("rising range");
        granary.offline("amend --capacity 0").wasBadInput("capacity");
        assertThat(granary.dir().resolve("nodes").toFile().list()).hasSize(12);
        assertThat(granary.offline("status").done().get("amendments")).isEmpty();
    }

    private static void onlyTheReplacedNodesAreNew(Map<String, JsonNode> before, Map<String, JsonNode> after) {
        assertThat(after.keySet()).isEqualTo(before.keySet());
        before.forEach((name, was) -> {
            boolean stays = !REPLACED.contains(name);
            for (String field : List.of("key", "pid", "address", "data_dir")) {
                assertThat(after.get(name).get(field).equals(was.get(field)))
                        .as("%s of %s stays", field, name)
                        .isEqualTo(stays);
            }
            assertThat(Files.exists(Path.of(was.get("data_dir").asString()))).isEqualTo(stays);
        });
    }

    private static void aSuccessorsSettingsAreItsOwn(Terminal granary) {
        granary.offline("node stop execution:3").done();

        JsonNode started = granary.offline("node start execution:3 --index off").done();

        assertThat(Path.of(started.get("data_dir").asString()).resolveSibling("node.toml"))
                .content()
                .contains("index = \"off\"");
    }

    private static void itResumesThoughAnotherProgramHasANewcomersPort(OldLedger ledger) throws IOException {
        String address = byName(ledger.granary.offline("status").done())
                .get("ordering:0")
                .get("address")
                .asString();
        assertThat(ledger.granary.offline("down").done().get("stopped").asInt()).isEqualTo(11);

        try (var _ = new ServerSocket(HostAndPort.parse(address).port(), 1, InetAddress.getLoopbackAddress())) {
            JsonNode resumed = ledger.up();

            assertThat(resumed.get("epoch").asLong()).isEqualTo(2);
            assertThat(byName(resumed)).hasSize(11).doesNotContainKey("storage:1");
            assertThat(byName(resumed).get("ordering:0").get("state").asString())
                    .isEqualTo("ready");
        }
    }

    private static Map<String, JsonNode> byName(JsonNode status) {
        return status.get("nodes")
                .valueStream()
                .collect(Collectors.toMap(
                        node -> node.get("layer").asString() + ":"
                                + node.get("index").asInt(),
                        node -> node));
    }
}
