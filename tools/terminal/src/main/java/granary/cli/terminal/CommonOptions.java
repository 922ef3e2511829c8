package granary.cli.terminal;

import granary.runtime.disk.AtomicFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.json.JsonMapper;

/** The options that every command takes, before its name or after it, and the output that goes with them. */
public final class CommonOptions {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            description = "A local network's folder, or a member's (default: .granary).")
    private @Nullable Path dir;

    // Gains output that a program can parse. Off because the text is for people. Turn it on in scripts. There is no
    // gain to measure, and no journal entry.
    @Option(names = "--json", description = "Print one JSON object. Progress goes to standard error.")
    private boolean json;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Show this help.")
    boolean help;

    private boolean printed;

    public Path dir() {
        return givenDir().orElse(Path.of(".granary")).toAbsolutePath().normalize();
    }

    public Optional<Path> givenDir() {
        return Optional.ofNullable(dir).or(() -> outer().flatMap(CommonOptions::givenDir));
    }

    public boolean json() {
        return json || outer().map(CommonOptions::json).orElse(false);
    }

    /** Prints the command's one result, as JSON if that was asked for, and otherwise as text. */
    public void print(Object result, String forPeople) {
        printVerbatim((json() ? JsonMapper.shared().writeValueAsString(result) : forPeople.stripTrailing()) + "\n");
    }

    /** Prints a result that has only one form, such as a file. */
    public void printVerbatim(String text) {
        out().append(text).flush();
    }

    public void printVerbatim(AtomicFile.Text text) throws IOException {
        text.writeTo(out());
        out().flush();
    }

    public boolean hasPrinted() {
        return printed;
    }

    private PrintWriter out() {
        printed = true;
        return command.commandLine().getOut();
    }

    public void progress(String news) {
        PrintWriter err = command.commandLine().getErr();
        err.println(news);
        err.flush();
    }

    public static Optional<CommonOptions> of(@Nullable CommandSpec command) {
        return Stream.ofNullable(command)
                .flatMap(spec -> spec.mixins().values().stream())
                .map(CommandSpec::userObject)
                .filter(CommonOptions.class::isInstance)
                .map(CommonOptions.class::cast)
                .findFirst();
    }

    private Optional<CommonOptions> outer() {
        return of(command.parent());
    }
}
