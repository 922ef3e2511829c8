package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.cli.terminal.ExitCode;
import granary.localnet.LocalNetwork;
import granary.runtime.KeyFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs commands in this process, on one folder. In a line, {@code ~} stands for that folder. */
record Terminal(Path dir) {
    record Ended(int exitCode, String out, String err) {
        JsonNode json(int expectedExitCode) {
            assertThat(exitCode).as(out + err).isEqualTo(expectedExitCode);
            return JsonMapper.shared().readTree(out);
        }

        JsonNode done() {
            return json(ExitCode.DONE);
        }

        void wasRefused(String reason) {
            assertThat(json(ExitCode.REFUSED).get("outcome").asString()).isEqualTo("refused:" + reason);
        }

        /** The transaction was refused, but another under its id may have paid. */
        void wasRefusedInDoubt(String reason) {
            assertThat(json(ExitCode.UNKNOWN).get("outcome").asString()).isEqualTo("refused:" + reason);
        }

        /** The command stopped for this reason, but did not say that no try has sent anything. */
        void wasStoppedInDoubt(String... words) {
            assertThat(exitCode).as(out + err).isEqualTo(ExitCode.UNKNOWN);
            assertThat(err)
                    .contains(words)
                    .doesNotContain("\tat ", "Sending")
                    .doesNotContainIgnoringCase("nothing was sent");
        }

        void wasBadInput(String... words) {
            assertThat(exitCode).as(out + err).isEqualTo(ExitCode.BAD_INPUT);
            assertThat(err).contains(words).doesNotContain("\tat ", "Sending");
        }
    }

    /** On a new folder that has one member's key of a local network, a new key for its accounts, and no other. */
    static Terminal ofMember(Path dir, LocalNetwork network, int member) throws IOException {
        Files.createDirectory(dir, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        Files.copy(network.genesisFile(), dir.resolve("genesis.json"));
        KeyFile.create(dir.resolve("member.key"), network.keys().clientSeed(member));
        KeyFile.create(dir.resolve("accounts.key"), KeyFile.newSecret());
        return new Terminal(dir);
    }

    /** For a command that needs no network. */
    Ended offline(String format, Object... values) {
        return execute(words(format.formatted(values)));
    }

    /** Returns what a command that succeeds prints for people. */
    String text(String format, Object... values) {
        Ended ended = execute(Stream.of(words(format.formatted(values) + " --timeout 150"))
                .filter(word -> !word.equals("--json"))
                .toArray(String[]::new));
        assertThat(ended.exitCode()).as(ended.out() + ended.err()).isEqualTo(ExitCode.DONE);
        return ended.out();
    }

    private static Ended execute(String[] words) {
        var out = new StringWriter();
        var err = new StringWriter();
        int exitCode = Granary.commandLine()
                .setOut(new PrintWriter(out))
                .setErr(new PrintWriter(err))
                .execute(words);
        return new Ended(exitCode, out.toString(), err.toString());
    }

    Ended run(String format, Object... values) {
        return offline(format + " --timeout 150", values);
    }

    /** A folder in the lock's place stands for a full disk, or for a lock that another user's command has made. */
    Ended runWithoutAFloor(String line) throws IOException {
        Path lock = dir.resolve("floor.lock");
        Files.deleteIfExists(lock);
        Files.createDirectory(lock);
        try {
            return run("%s", line);
        } finally {
            Files.delete(lock);
        }
    }

    /** For a command that ends or replaces its process. All that it prints is returned as its standard error. */
    Ended asProcess(Duration timeout, String... words) throws IOException, InterruptedException {
        Path printed = dir.resolve("printed");
        Process process = processOf(words).redirectOutput(printed.toFile()).start();
        try {
            assertThat(process.waitFor(timeout)).isTrue();
            return new Ended(process.exitValue(), "", Files.readString(printed));
        } finally {
            process.destroyForcibly().waitFor();
        }
    }

    /** For a command that runs beside the test, or is killed. What it prints goes to {@code started.log}. */
    Process start(String line) {
        try {
            return processOf(words(line))
                    .redirectOutput(ProcessBuilder.Redirect.appendTo(
                            dir.resolve("started.log").toFile()))
                    .start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private ProcessBuilder processOf(String... words) {
        var command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin/java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-Dgranary.jvm.files=" + dir.resolve("jvm"),
                "-cp",
                System.getProperty("java.class.path"),
                Granary.class.getName()));
        command.addAll(List.of(words));
        return new ProcessBuilder(command).redirectErrorStream(true);
    }

    String[] words(String line) {
        return Stream.of((line + " --json --dir ~").split(" "))
                .map(word -> word.replace("~", dir.toString()))
                .toArray(String[]::new);
    }
}
