package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.cli.terminal.ExitCode;
import granary.protocol.port.DiskDamagedException;
import granary.protocol.transaction.TransactionId;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** How a command ends that never gets as far as the ledger. Neither 1 nor 2 may be said of what may have been paid. */
class ExitCodeTest {
    private static final String TRANSFER = "transfer --from 1 --to 2 --amount 3";

    @TempDir
    Path dir;

    @Test
    void aFolderThatIsAwayRulesOutNoEarlierTry() {
        var unmounted = new Terminal(dir.resolve("unmounted"));
        TransactionId id = TransactionId.at(System.currentTimeMillis(), new SecureRandom());

        Stream.of("pay ~/a.csv", "pay ~/a.xml", "account import ~/a.csv", TRANSFER + " --id " + id)
                .forEach(line -> unmounted.run(line).wasStoppedInDoubt("may have sent"));
        unmounted.run(TRANSFER).wasBadInput("no ledger");
        unmounted.run(TRANSFER + " --draft ~/draft.json --id " + id).wasBadInput("no ledger");
    }

    @Test
    void aMistypedLineIsInDoubtSinceAnyFolderMayHavePaidItsFile() {
        Stream.of("pay ~/gone.csv --run march", "pay ~/gone.csv", "pay ~/gone.xml", "account import ~/gone.csv")
                .forEach(line -> new Terminal(dir).run(line + " --tiemout 9").wasStoppedInDoubt("may have sent"));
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

    @Test
    void aJvmThatCannotStartIsNoRefusal() throws IOException, InterruptedException {
        assertThat(launch(System.getProperty("java.class.path"), "-Xmx1k", "pay"))
                .isEqualTo(ExitCode.UNKNOWN);
        assertThat(dir.resolve("printed")).content().contains("heap");
    }

    @Test
    void aListOfNoScenariosDoesNotMeanAllOfThem() {
        new Terminal(dir).offline("campaign --only , --out ~/campaign").wasBadInput("--only");
    }

    private int launch(String classpath, String javaOptions, String command) throws IOException, InterruptedException {
        String java = Path.of(System.getProperty("java.home"), "bin/java").toString();
        var launch = new ProcessBuilder(
                        List.of("bash", "../../scripts/launch", java, classpath, dir.toString(), command))
                .redirectErrorStream(true)
                .redirectOutput(Files.createFile(dir.resolve("printed")).toFile());
        launch.environment().put("GRANARY_JAVA_OPTS", javaOptions);
        return launch.start().waitFor();
    }
}
