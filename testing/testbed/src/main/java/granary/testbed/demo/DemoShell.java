package granary.testbed.demo;

import granary.cli.terminal.ExitCode;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs the commands of the demonstration, and prints their results. */
public final class DemoShell {
    /** A busy machine may make the story slow, but should not make it fail. */
    private static final String TIMEOUT_SECONDS = "150";

    private static final Pattern WORD = Pattern.compile("'[^']*'|\\S+");

    private final Supplier<CommandLine> commands;
    private final Path dir;
    private final Consumer<String> audience;
    private int acts;
    private int checks;

    public DemoShell(Supplier<CommandLine> commands, Path dir, Consumer<String> audience) {
        this.commands = commands;
        this.dir = dir;
        this.audience = audience;
    }

    public int checks() {
        return checks;
    }

    void act(String title, String text) {
        String heading = ++acts + ". " + title;
        audience.accept("\n" + heading + "\n" + "-".repeat(heading.length()));
        audience.accept(text.stripTrailing() + "\n");
    }

    void say(String text) {
        audience.accept("\n" + text.stripTrailing() + "\n");
    }

    void quote(String text) {
        audience.accept(text.indent(6).stripTrailing());
    }

    void check(boolean holds, String claim) {
        if (!holds) {
            throw new DemoFailedException("this is not so: " + claim, false);
        }
        checks++;
        audience.accept("    ok: " + claim);
    }

    /** Shows the command, and runs it. It must succeed. */
    JsonNode run(String line) {
        return run(ExitCode.DONE, line);
    }

    JsonNode run(int exitCode, String line) {
        audience.accept("  $ granary " + line);
        JsonNode answer = JsonMapper.shared().readTree(execute(line + " --json", exitCode));
        if (exitCode != ExitCode.DONE) {
            Stream.of("outcome", "error", "reason")
                    .filter(answer::has)
                    .limit(1)
                    .forEach(field -> quote(answer.get(field).asString()));
        }
        return answer;
    }

    /** The same, and shows what it prints for people. */
    void show(String line) {
        audience.accept("  $ granary " + line);
        quote(execute(line, ExitCode.DONE));
    }

    /** Without showing it. */
    public JsonNode ask(String line) {
        return JsonMapper.shared().readTree(execute(line + " --json", ExitCode.DONE));
    }

    /** As a word of a command: short if it can be, and whole even if it has spaces. */
    static String word(Path file) {
        Path here = Path.of("").toAbsolutePath();
        String text = (file.startsWith(here) ? here.relativize(file) : file).toString();
        return text.contains(" ") ? "'" + text + "'" : text;
    }

    private String execute(String line, int expectedExitCode) {
        var words = new ArrayList<>(WORD.matcher(line)
                .results()
                .map(MatchResult::group)
                .map(word -> word.startsWith("'") ? word.substring(1, word.length() - 1) : word)
                .toList());
        CommandLine granary = commands.get();
        if (!words.contains("--timeout") && hasTimeout(granary, words)) {
            words.addAll(List.of("--timeout", TIMEOUT_SECONDS));
        }
        words.addAll(List.of("--dir", dir.toString()));
        var out = new StringWriter();
        var err = new StringWriter();
        int exitCode = granary.setOut(new PrintWriter(out))
                .setErr(new PrintWriter(err))
                .execute(words.toArray(String[]::new));
        if (exitCode != expectedExitCode) {
            throw new DemoFailedException(
                    "'granary %s' ended with %d, not %d:%n%s%s".formatted(line, exitCode, expectedExitCode, err, out),
                    exitCode == ExitCode.UNKNOWN);
        }
        return out.toString();
    }

    private static boolean hasTimeout(CommandLine command, List<String> words) {
        CommandLine inner = words.isEmpty() ? null : command.getSubcommands().get(words.getFirst());
        return inner == null
                ? command.getCommandSpec().findOption("--timeout") != null
                : hasTimeout(inner, words.subList(1, words.size()));
    }
}
