package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.cli.terminal.ExitCode;
import granary.cli.terminal.UserFiles;
import granary.protocol.port.DiskDamagedException;
import granary.protocol.transaction.TransactionId;
import granary.runtime.SetupException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;

/** How a command ends that never gets as far as the ledger. Neither 1 nor 2 may be said of what may have been paid. */
class ExitCodeTest {
    private static final String TRANSFER = "transfer --from 1 --to 2 --amount 3";
    private static final String UNSENT = "this try sent nothing";
    private static final String EARLIER = "earlier try";

    @TempDir
    Path dir;

    @Test
    void aFolderThatIsAwayRulesOutNoEarlierTry() {
        var unmounted = new Terminal(dir.resolve("unmounted"));
        TransactionId id = TransactionId.at(System.currentTimeMillis(), new SecureRandom());

        Stream.of("pay ~/a.csv", "pay ~/a.xml", "account import ~/a.csv", TRANSFER + " --id " + id)
                .forEach(line -> unmounted.run(line).wasStoppedInDoubt(UNSENT, EARLIER));
        unmounted.run(TRANSFER).wasBadInput("no ledger");
        unmounted.run(TRANSFER + " --draft ~/draft.json").wasBadInput("no ledger");
    }

    @Test
    void aMistypedLineIsInDoubtSinceAnyFolderMayHavePaidItsFile() {
        Stream.of("pay ~/gone.csv --run march", "pay ~/gone.csv", "pay ~/gone.xml", "account import ~/gone.csv")
                .forEach(line -> new Terminal(dir).run(line + " --tiemout 9").wasStoppedInDoubt(UNSENT, EARLIER));
    }

    /** B2711. */
    @ParameterizedTest
    @ValueSource(strings = {TRANSFER, TRANSFER + " --tiemout 9", "pay a.csv --check", "payment status --run march"})
    void aTryThatCanRepeatNoOtherSpeaksOnlyOfItself(String line) {
        Terminal.Ended ended = new Terminal(dir).run(line);

        assertThat(ended.err()).contains(UNSENT).doesNotContain(EARLIER);
        assertThat(ended.out()).contains("\"sent\":false");
    }

    @Test
    void aFullDiskIsNoBadInput() {
        assertThatThrownBy(() -> UserFiles.writeOrFail(Path.of("/dev/full"), "a statement"))
                .isInstanceOf(SetupException.Unwritten.class);
        assertThatThrownBy(() -> UserFiles.writeOrFail(dir.resolve("no/such"), "a statement"))
                .isExactlyInstanceOf(SetupException.class);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                TRANSFER + " --id ID --reciept r.json",
                TRANSFER + " --idd ID",
                TRANSFER + " --memo --id=ID",
                "--dri here " + TRANSFER + " --id ID",
                "trasnfer --id ID",
                "hold relase 1 --id ID",
                "trade sumbit trade.json",
                "trade renew trade.json --att +1h",
                "pya march.csv",
                "pay --run march",
                "payment cancel --rnu march"
            })
    void aMistypedRetryIsInDoubtInAnyFolderAndSaysThatItNeedsCorrecting(String line) {
        TransactionId id = TransactionId.at(System.currentTimeMillis(), new SecureRandom());

        JsonNode told =
                new Terminal(dir).offline(line.replace("ID", id.toString())).json(ExitCode.UNKNOWN);

        assertThat(told.path("retry").asString()).isEqualTo("after-correction");
    }

    @ParameterizedTest
    @ValueSource(strings = {TRANSFER + " --to 12x", TRANSFER + " --id 7", "balance x", "statsu", "key neww payroll"})
    void aMistakeWithNoNameIsBadInputAndPrintsItsObject(String line) {
        assertThat(new Terminal(dir).offline(line).json(ExitCode.BAD_INPUT).has("error"))
                .isTrue();
    }

    @Test
    void anAnswerThatCouldNotBeWrittenIsNoSuccess() {
        var closed = new PrintWriter(new StringWriter());
        closed.close();

        assertThat(Granary.commandLine().setOut(closed).execute(new Terminal(dir).words("key new payroll")))
                .isEqualTo(ExitCode.UNKNOWN);
    }

    @Test
    void aFileIsWrittenWhereItsLinkPointsAndKeepsItsReaders() throws IOException {
        Path target = Files.writeString(dir.resolve("report"), "yesterday");
        Files.setPosixFilePermissions(target, PosixFilePermissions.fromString("rw-r--r--"));

        UserFiles.writeOrFail(Files.createSymbolicLink(dir.resolve("link"), target), "today");
        UserFiles.writeOrFail(Files.createSymbolicLink(dir.resolve("dangling"), Path.of("taken")), "today");

        assertThat(target).hasContent("today");
        assertThat(dir.resolve("taken")).hasContent("today");
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(target)))
                .isEqualTo("rw-r--r--");
    }

    @Test
    void aWarningOfTheJvmStaysOutOfTheAnswer() throws IOException, InterruptedException {
        launch(System.getProperty("java.class.path"), "-Xmx64m -Xmn128m", "balance x --json");

        assertThat(dir.resolve("printed")).content().contains("[warning]");
        assertThat(dir.resolve("answer")).content().startsWith("{").hasLineCount(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 7, 9})
    void aJvmThatCanLoadNoMoreClassesIsNoRefusal(int megabytes) throws IOException, InterruptedException {
        assertThat(launch(
                        System.getProperty("java.class.path"),
                        "-XX:MaxMetaspaceSize=" + megabytes + "m",
                        "pay a.csv --dir " + dir))
                .isEqualTo(ExitCode.UNKNOWN);
    }

    @Test
    void aJvmThatRunsOutOfHeapEndsAtOnceAndSaysWhy() throws IOException, InterruptedException {
        Path large = Files.write(dir.resolve("large.json"), new byte[64 << 20]);

        assertThat(launch(
                        System.getProperty("java.class.path"),
                        "-Xmx32m",
                        "verify --json --genesis %s %s".formatted(large, large)))
                .isEqualTo(ExitCode.UNKNOWN);

        assertThat(dir.resolve("answer"))
                .hasContent("{\"error\":\"Java ran out of memory\",\"retry\":\"after-correction\"}");
    }

    @Test
    void anErrorOfTheJvmIsNoRefusal() throws IOException, InterruptedException {
        String withoutALibrary = Stream.of(System.getProperty("java.class.path").split(":"))
                .filter(entry -> !entry.contains("jackson"))
                .reduce((first, second) -> first + ":" + second)
                .orElseThrow();

        assertThat(launch(withoutALibrary, "", "help")).isEqualTo(ExitCode.UNKNOWN);
        assertThat(dir.resolve("printed")).content().contains("NoClassDefFoundError");
    }

    @Test
    void damageThatIsMetLateIsToldInASentence() throws Exception {
        var err = new StringWriter();
        CommandLine commands = Granary.commandLine().setErr(new PrintWriter(err, true));

        int exitCode = commands.getExecutionExceptionHandler()
                .handleExecutionException(
                        new DiskDamagedException("a blob is cut"),
                        commands.getSubcommands().get("pay"),
                        commands.parseArgs("pay", "a.csv"));

        assertThat(exitCode).isEqualTo(ExitCode.UNKNOWN);
        assertThat(err.toString()).contains("a blob is cut", "restore").doesNotContain("\tat ");
    }

    @ParameterizedTest
    @ValueSource(strings = {"pay", "--dir office transfer", "--json payment cancel", "receipt", "verify"})
    void aJvmThatCannotStartIsNoRefusal(String line) throws IOException, InterruptedException {
        assertThat(launch(System.getProperty("java.class.path"), "-Xmx1k", line))
                .isEqualTo(ExitCode.UNKNOWN);
        assertThat(dir.resolve("printed")).content().contains("heap", UNSENT);
    }

    @Test
    void aListOfNoScenariosDoesNotMeanAllOfThem() {
        new Terminal(dir).offline("campaign --only , --out ~/campaign").wasBadInput("--only");
    }

    private int launch(String classpath, String javaOptions, String command) throws IOException, InterruptedException {
        String java = Path.of(System.getProperty("java.home"), "bin/java").toString();
        var launch = new ProcessBuilder("bash", "../../scripts/launch", java, classpath, dir.toString())
                .redirectError(dir.resolve("printed").toFile())
                .redirectOutput(dir.resolve("answer").toFile());
        launch.command().addAll(List.of(command.split(" ")));
        launch.environment().put("GRANARY_JAVA_OPTS", javaOptions);
        return launch.start().waitFor();
    }
}
