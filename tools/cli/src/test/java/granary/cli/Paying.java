package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.cli.folder.ClientSession;
import granary.cli.terminal.ExitCode;
import granary.localnet.LocalNetwork;
import granary.localnet.NetworkPlan;
import granary.runtime.disk.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The tests of {@code pay}, which run on the network of {@link SettlementIT}, with accounts from 100 up. */
abstract class Paying {
    static final long OPENING = 1_000_000;

    private final Terminal granary;

    Paying(Terminal granary) {
        this.granary = granary;
    }

    @Test
    void killedInTheMiddleAndRunAgainUnderAnotherNameItPaysEachRowOnce() throws IOException, InterruptedException {
        List<String> rows = IntStream.range(0, 20_000)
                .mapToObj(row -> "100," + (1000 + row % 2000) + ",3")
                .toList();
        write("harvest.csv", rows);

        killAtFirstProgress("pay ~/harvest.csv --timeout 150");
        JsonNode left = granary.run("pay ~/harvest.csv --check").done();
        write("renamed.csv", rows.reversed());
        JsonNode second = granary.run("pay ~/renamed.csv --report ~/report.csv").done();

        assertThat(left.get("settled").asInt()).isBetween(1, 19_999);
        assertThat(second.get("settled").asInt()).isEqualTo(20_000);
        assertThat(granary.run("pay ~/harvest.csv").done().get("settled_before").asInt())
                .isEqualTo(20_000);
        assertThat(gains(100, 1000, 2999)).containsExactly(-60_000L, 30L, 30L);
        assertThat(Files.readAllLines(granary.dir().resolve("report.csv")).stream()
                        .map(line -> line.split(",")[6])
                        .distinct())
                .hasSize(20_001);
    }

    @Test
    void aFileThatWasCutPaysNothingAgainstItsTotals() throws IOException {
        String whole = "asset,from,to,amount\nUNIT@0,870,871,20\nUNIT@0,870,872,1500\n";
        Path file = granary.dir().resolve("cut.csv");
        String pay = "pay ~/cut.csv --run cut --count 2 --total 1520";

        Files.writeString(file, whole.substring(0, whole.indexOf("00\n")));
        granary.run(pay).wasStoppedInDoubt("add up to 35, but --total is 1520", "sent nothing");
        Files.writeString(file, whole.substring(0, whole.lastIndexOf("UNIT")));
        granary.run(pay).wasStoppedInDoubt("1 row, but --count is 2");
        Files.writeString(file, "asset,amount,from,to\nUNIT@0,20,870,871\nUNIT@0,1500,870,87");
        granary.run(pay).wasStoppedInDoubt("no line end");
        Files.writeString(file, whole);
        granary.run(pay).done();

        assertThat(gains(870, 871, 872)).containsExactly(-1520L, 20L, 1500L);
    }

    @Test
    void anEditedFilePaysOnlyItsNewRowsAndMayNotChangeOneThatWasPaid() throws IOException {
        write("edited.csv", List.of("120,121,10", "120,122,20"));
        String run = granary.run("pay ~/edited.csv").done().get("run").asString();

        write("edited.csv", List.of("120,121,10", "120,122,25"));
        granary.run("pay ~/edited.csv").wasStoppedInDoubt("--run NAME");
        granary.run("pay ~/edited.csv --run %s", run).wasStoppedInDoubt("has paid 20 minor units from 120 to 122");
        write("edited.csv", List.of("120,122,5", "120,121,10", "120,122,20", "120,121,10"));
        granary.run("pay ~/edited.csv --run %s", run).wasStoppedInDoubt("--replaces 1");
        granary.run("pay ~/edited.csv --run %s --replaces 1", run).done();
        assertThat(gains(121, 122)).containsExactly(20L, 25L);

        granary.run("pay ~/edited.csv --run next-month").done();
        granary.run("pay ~/edited.csv --run next-month").done();
        Folders.delete(granary.dir().resolve(ClientSession.KEY_CACHE));
        assertThat(granary.run("pay ~/edited.csv --run next-month")
                        .done()
                        .get("settled_before")
                        .asInt())
                .isEqualTo(4);
        assertThat(gains(121, 122)).containsExactly(40L, 50L);
    }

    @Test
    void everyProblemIsListedAndTheSoundRowsAreNotPaid() throws IOException {
        granary.run("account freeze 132").done();
        write("bad.csv", List.of("130,131,1", "130,131,0.5", "130,132,1", "130,999999,1", "130,131"));
        write("dear.csv", List.of("130,131,600000", "130,133,600000"));

        JsonNode problems = granary.run("pay ~/bad.csv").json(ExitCode.UNKNOWN).get("problems");
        granary.run("pay ~/dear.csv").wasStoppedInDoubt("line 2", "1,200,000 UNIT@0 in all, and has 1,000,000");

        assertThat(problems.findValuesAsString("line")).containsExactly("3", "4", "5", "6");
        assertThat(problems.at("/1/problem").asString()).isEqualTo("account 132 is frozen");
        assertThat(gains(130)).containsExactly(0L);
    }

    @Test
    void aCopyThatASpreadsheetOrAClerkHasChangedAsksForItsRunAndIsAdvisedNone() throws IOException {
        Path paid = granary.dir().resolve("tickets.csv");
        Files.writeString(paid, "from,to,amount,asset,reference\n110,111,12,UNIT@0,004471\n");
        String run = granary.run("pay ~/tickets.csv").done().get("run").asString();
        Files.copy(paid, granary.dir().resolve("archived.csv"));
        assertThat(granary.run("pay ~/archived.csv")
                        .done()
                        .get("settled_before")
                        .asInt())
                .isEqualTo(1);

        for (String changed : List.of("110,111,12,UNIT@0,4471", "110,111,13,UNIT@0,004471")) {
            Files.writeString(granary.dir().resolve("copy.csv"), "from,to,amount,asset,reference\n" + changed + "\n");
            Terminal.Ended asked = granary.run("pay ~/copy.csv");
            asked.wasStoppedInDoubt("--run NAME");
            assertThat(asked.err()).doesNotContain(run);
            granary.run("pay ~/copy.csv --run %s", run).wasStoppedInDoubt("has paid 12 minor units from 110 to 111");
        }

        assertThat(gains(111)).containsExactly(12L);
    }

    /** B3208. */
    @Test
    void aFileWithNoLastLineEndIsPaidOnlyIfItsTotalShowsThatItIsWhole() throws IOException {
        Files.writeString(granary.dir().resolve("unended.csv"), "asset,from,to,amount\nUNIT@0,172,173,5");

        granary.run("pay ~/unended.csv").wasStoppedInDoubt("may have been cut");
        granary.run("pay ~/unended.csv --total 5").done();
        assertThat(gains(173)).containsExactly(5L);
    }

    @Test
    void aRowWithAnotherMemoDoesNotPassForOneThatWasPaid() throws IOException {
        String rows = "from,to,amount,asset,memo\n118,119,5,UNIT@0,north field\n";
        Path file = Files.writeString(granary.dir().resolve("memo.csv"), rows);
        granary.run("pay ~/memo.csv --run memo").done();

        Files.writeString(file, rows.replace("north", "south"));

        granary.run("pay ~/memo.csv --run memo").wasStoppedInDoubt("has paid 5 minor units from 118 to 119");
        assertThat(gains(119)).containsExactly(5L);
    }

    @Test
    void severalFoldersAtOnceAndOneWithAnOldCachePayARunOnceAndAgree(@TempDir Path elsewhere) throws IOException {
        var folders = new ArrayList<Terminal>();
        try (LocalNetwork network = LocalNetwork.open(granary.dir())) {
            for (String name : List.of("first", "second", "late")) {
                folders.add(Terminal.ofMember(elsewhere.resolve(name), network, NetworkPlan.MEMBERS - 1));
            }
        }
        granary.offline("key new office").done();
        granary.run("account rekey 115 --owner office").done();
        write(
                "shared.csv",
                IntStream.range(0, 4000)
                        .mapToObj(row -> "115," + (116 + row % 2) + ",250")
                        .toList());
        String pay = "pay %1$s/shared.csv --key %1$s/keys/office.key --run shared --report ~/shared-report.csv"
                .formatted(granary.dir());
        folders.getLast().run(pay + " --check").done();

        List<CompletableFuture<Terminal.Ended>> atOnce = Stream.of(granary, folders.get(0), folders.get(1))
                .map(folder -> CompletableFuture.supplyAsync(() -> folder.run(pay)))
                .toList();
        atOnce.forEach(ended -> ended.join().done());

        assertThat(folders.getLast().run(pay).done().get("settled_before").asInt())
                .isEqualTo(4000);
        folders.getLast().run("pay %s/shared.csv", granary.dir()).wasStoppedInDoubt("--run NAME");
        folders.forEach(folder -> assertThat(folder.dir().resolve("shared-report.csv"))
                .hasSameTextualContentAs(granary.dir().resolve("shared-report.csv")));
        assertThat(gains(115, 116, 117)).containsExactly(-OPENING, 500_000L, 500_000L);
    }

    @Test
    void aRunCanBeAskedAboutAndCancelledBeforeItBegins() throws IOException {
        write("asked.csv", List.of("113,114,5"));
        assertThat(granary.run("payment status --run asked")
                        .json(ExitCode.REFUSED)
                        .get("state")
                        .asString())
                .isEqualTo("unused");
        granary.run("pay ~/asked.csv --run asked").done();
        granary.run("payment cancel --run never").done();

        assertThat(granary.run("payment status --run asked")
                        .done()
                        .get("settled")
                        .asInt())
                .isEqualTo(1);
        granary.run("payment cancel --run asked").json(ExitCode.REFUSED);
        granary.run("pay ~/asked.csv --run asked").done();
        assertThat(granary.run("pay ~/asked.csv --run never")
                        .json(ExitCode.REFUSED)
                        .get("cancelled")
                        .asInt())
                .isEqualTo(1);
        assertThat(gains(114)).containsExactly(5L);
    }

    @Test
    void whatWasPaidIsReportedThoughTheFloorCannotBeWritten() throws IOException {
        write("floor.csv", List.of("140,141,5"));

        Terminal.Ended first = granary.runWithoutAFloor("pay ~/floor.csv --report ~/floor-report.csv");
        Terminal.Ended second = granary.runWithoutAFloor("pay ~/floor.csv");
        granary.runWithoutAFloor("balance 1").wasStoppedInDoubt("cannot remember");

        assertThat(first.done().get("settled").asInt()).isEqualTo(1);
        assertThat(first.err()).contains("cannot remember height");
        assertThat(second.done().get("settled_before").asInt()).isEqualTo(1);
        assertThat(granary.dir().resolve("floor-report.csv")).content().contains("settled");
        assertThat(gains(141)).containsExactly(5L);
    }

    @Test
    void nothingThatStopsASecondRunSaysThatNothingWasSent() throws IOException {
        write("again.csv", List.of("142,143,5"));
        granary.run("pay ~/again.csv").done();

        granary.run("pay ~/again.csv --report ~/nowhere/report.csv").wasStoppedInDoubt("cannot write");
        granary.run("pay ~/again.csv --key ~/no.key").wasStoppedInDoubt("no.key");
        write("again.csv", List.of("142,143,5", "142,143"));
        granary.run("pay ~/again.csv").wasStoppedInDoubt("line 3");
        write("again.csv", List.of("garbled,row,x", "168,169,1"));
        granary.run("pay ~/again.csv").wasStoppedInDoubt("line 2");
        Files.delete(granary.dir().resolve("again.csv"));
        granary.run("pay ~/again.csv").wasStoppedInDoubt("again.csv");

        granary.run("pay ~/mistyped.csv").wasStoppedInDoubt("mistyped.csv");
        write("fresh.csv", List.of("144,145,5"));
        granary.run("pay ~/fresh.csv --report ~/nowhere/report.csv").wasStoppedInDoubt("cannot write");
        assertThat(gains(143, 145)).containsExactly(5L, 0L);
    }

    private void killAtFirstProgress(String line) throws IOException, InterruptedException {
        var command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin/java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Granary.class.getName()));
        command.addAll(List.of(granary.words(line)));
        Process pay = new ProcessBuilder(command).redirectErrorStream(true).start();
        try {
            assertThat(pay.inputReader()
                            .lines()
                            .filter(printed -> printed.startsWith("["))
                            .findFirst())
                    .isPresent();
        } finally {
            pay.destroyForcibly().waitFor();
        }
    }

    private void write(String name, List<String> rows) throws IOException {
        Files.write(
                granary.dir().resolve(name),
                Stream.concat(Stream.of("from,to,amount,asset"), rows.stream().map(row -> row + ",UNIT@0"))
                        .toList());
    }

    private List<Long> gains(long... accounts) {
        return LongStream.of(accounts)
                .mapToObj(account ->
                        granary.run("balance %d", account).done().get("balance").asLong() - OPENING)
                .toList();
    }
}
