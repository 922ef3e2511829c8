package granary.cli.ending;

import granary.cli.ending.CommandFailure.Kind;
import granary.cli.terminal.CommonOptions;
import granary.cli.terminal.ExitCode;
import granary.localnet.CommandName;
import granary.protocol.genesis.InactiveVersionException;
import granary.protocol.genesis.OtherProtocolException;
import granary.protocol.genesis.ReleaseTooOldException;
import granary.runtime.NodeProcess;
import java.io.PrintWriter;
import java.util.List;
import java.util.Set;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;
import tools.jackson.databind.node.ObjectNode;

/** Gives every command its exit code, however it ends. After an error it says what this try has sent. */
public final class ExitRule {
    private ExitRule() {}

    /** Ends a command that has run to its end. */
    public static int returned(int exitCode, CommandLine command) {
        // Both of these swallow their errors.
        if (command.getOut().checkError() || System.out.checkError()) {
            command.getErr().println("granary: standard output could not be written, so it is incomplete.");
            return ExitCode.UNKNOWN;
        }
        if (!(command.getExecutionResult() instanceof Ending ending)) {
            return exitCode;
        }
        if (ending.exitCode() == ExitCode.UNKNOWN && ThisTry.hasSentNothing()) {
            tellWhatWasSent(command, mayBeNamed(command, List.of()), command.getErr());
        }
        return ending.exitCode();
    }

    /** Reports a foreseen error in one sentence. Any other gets a stack trace. */
    public static int threw(Exception problem, CommandLine command) {
        if (problem.getCause() instanceof ReleaseTooOldException tooOld) {
            return threw(tooOld, command);
        }
        if (problem.getCause() instanceof InactiveVersionException inactive) {
            return threw(inactive, command);
        }
        CommandFailure failure = CommandFailure.foreseen(problem).orElseGet(() -> {
            problem.printStackTrace(command.getErr());
            return new CommandFailure(problem.toString(), Kind.UNANSWERED);
        });
        CommonOptions.of(command.getCommandSpec()).ifPresent(common -> {
            if (common.json() && !common.hasPrinted()) {
                common.print(toJson(failure, isRequest(command)), "");
            } else if (problem instanceof UnfinishedException shown
                    && !shown.forPeople().isEmpty()) {
                common.print(shown.result(), shown.forPeople());
            }
        });
        command.getErr().println("granary: " + failure.error());
        if ((problem instanceof OtherProtocolException || problem instanceof ReleaseTooOldException)
                && Set.of("run", "follow").contains(command.getCommandName())) {
            // The units of these services do not start again after this code.
            return NodeProcess.UNREADABLE_DATA;
        }
        boolean mayBeNamed = mayBeNamed(command, List.of());
        if (isRequest(command)) {
            tellWhatWasSent(command, mayBeNamed, command.getErr());
        }
        return exitCode(failure, mayBeNamed);
    }

    /** Ends a line that has a mistake, given as much of it as could be parsed with the mistakes overlooked. */
    public static int misread(ParameterException problem, ParseResult legible) {
        CommandLine command = problem.getCommandLine();
        List<String> words = legible.originalArgs();
        var failure = new CommandFailure(inPlainWords(String.valueOf(problem.getMessage())), Kind.MISTAKE);
        if (words.isEmpty()
                || (words.getLast().equals(command.getCommandName())
                        && !command.getSubcommands().isEmpty())) {
            command.usage(command.getErr());
        } else {
            command.getErr().println("granary: " + failure.error());
            UnmatchedArgumentException.printSuggestions(problem, command.getErr());
            command.getErr()
                    .println("See: " + CommandName.TYPED
                            + command.getCommandSpec()
                                    .qualifiedName()
                                    .substring(command.getCommandSpec()
                                            .root()
                                            .name()
                                            .length())
                            + " --help");
        }
        List<CommandLine> reached = legible.asCommandLineList();
        // A mistyped command may be any of its group, but a name needs a word of its own.
        boolean hasRoomForAName = reached.getLast().getSubcommands().isEmpty()
                || reached.stream()
                                .mapToInt(one -> one.getUnmatchedArguments().size())
                                .sum()
                        > 1;
        boolean mayBeNamed = hasRoomForAName && mayBeNamed(reached.getLast(), words);
        boolean mayBeRequest = mayBeNamed || isRequest(reached.getLast());
        if (mayBeRequest) {
            tellWhatWasSent(reached.getLast(), mayBeNamed, command.getErr());
        }
        if (words.contains("--json") || words.contains("--json=true")) {
            command.getOut().append(toJson(failure, mayBeRequest) + "\n").flush();
        }
        return exitCode(failure, mayBeNamed);
    }

    private static int exitCode(CommandFailure failure, boolean mayBeNamed) {
        // A request that has no name gets one when it is sent.
        boolean inDoubt = mayBeNamed || ThisTry.sent() == ThisTry.Sent.OPERATIONS;
        return failure.kind() == Kind.MISTAKE && !inDoubt ? ExitCode.BAD_INPUT : ExitCode.UNKNOWN;
    }

    private static ObjectNode toJson(CommandFailure failure, boolean isRequest) {
        return isRequest && ThisTry.hasSentNothing() ? failure.toJson().put("sent", false) : failure.toJson();
    }

    /** No folder can tell whether another has had an earlier try under the same name, but the user can. */
    private static void tellWhatWasSent(CommandLine command, boolean mayBeNamed, PrintWriter err) {
        boolean mayRepeat =
                mayBeNamed && !(command.getCommand() instanceof NamedRequest request && request.neverSends());
        String earlier = mayRepeat
                ? " If it repeats an earlier try, that one may have taken effect: run this again, and do not pay by other means."
                : "";
        err.println(
                switch (ThisTry.sent()) {
                    case NOTHING -> "granary: this try sent nothing." + earlier;
                    case ONLY_NOTES -> "granary: this try paid nothing." + earlier;
                    case OPERATIONS ->
                        "granary: this try had begun to send, so do not pay by other means. Run it again, with --id if it printed one.";
                });
    }

    private static boolean isRequest(CommandLine command) {
        return command.getCommand() instanceof NamedRequest;
    }

    private static boolean mayBeNamed(CommandLine command, List<String> misread) {
        if (!(command.getCommand() instanceof NamedRequest)) {
            return command.getSubcommands().values().stream().anyMatch(inner -> mayBeNamed(inner, misread));
        }
        return command.getCommandSpec().mixins().values().stream()
                .map(CommandSpec::userObject)
                .allMatch(options -> !(options instanceof OptionalName name) || name.mayBeNamed(misread));
    }

    /** Rewords picocli's messages, which speak of Java's types, and quote arguments that may hold a password. */
    private static String inPlainWords(String complaint) {
        return complaint
                .replaceAll("(?is)(postgres(?:ql)?:|password=).*", "$1...")
                .replaceFirst("('[+-]?[0-9]+') is not (a long|an int)$", "$1 is too large")
                .replaceFirst("is not (a long|an int)$", "is not a whole number")
                .replaceFirst("is not a double$", "is not a number");
    }
}
