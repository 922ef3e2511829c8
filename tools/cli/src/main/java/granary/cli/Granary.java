package granary.cli;

import granary.cli.operate.AmendCommand;
import granary.cli.operate.CeremonyCommand;
import granary.cli.operate.CharterCommand;
import granary.cli.operate.DownCommand;
import granary.cli.operate.GatewayCommand;
import granary.cli.operate.InspectCommand;
import granary.cli.operate.NodeCommand;
import granary.cli.operate.RecoveryCommand;
import granary.cli.operate.StatusCommand;
import granary.cli.operate.UpCommand;
import granary.cli.operate.UpgradeCommand;
import granary.cli.pay.PayCommand;
import granary.cli.pay.PaymentCommand;
import granary.cli.prove.AuditCommand;
import granary.cli.prove.BalanceCommand;
import granary.cli.prove.EvidenceCommand;
import granary.cli.prove.FeedCommand;
import granary.cli.prove.FollowCommand;
import granary.cli.prove.ReceiptCommand;
import granary.cli.prove.StatementCommand;
import granary.cli.prove.VerifyCommand;
import granary.cli.settle.AccountCommand;
import granary.cli.settle.AssetCommand;
import granary.cli.settle.HoldCommand;
import granary.cli.settle.KeyCommand;
import granary.cli.settle.NettingCommand;
import granary.cli.settle.RouteCommand;
import granary.cli.settle.TradeCommand;
import granary.cli.settle.TransferCommand;
import granary.cli.terminal.BaseCommand;
import granary.cli.terminal.CommandExtension;
import granary.cli.terminal.CommonOptions;
import granary.cli.terminal.ExitCode;
import granary.cli.terminal.Resumable;
import granary.client.trade.TradeException;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.SignerUnavailableException;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.OtherProtocolException;
import granary.protocol.genesis.ReleaseTooOldException;
import granary.protocol.port.DiskDamagedException;
import granary.runtime.NodeProcess;
import granary.runtime.SetupException;
import granary.runtime.monitor.Release;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.TypeConversionException;
import picocli.CommandLine.UnmatchedArgumentException;

/** The entry point of the {@code granary} command, which lists the subcommands and maps their errors to exit codes. */
@Command(
        name = "granary",
        description = "A settlement record in three layers, none of which believes another.",
        synopsisSubcommandLabel = "COMMAND",
        footer = "%nStart with: granary up")
public final class Granary extends BaseCommand {
    private static final List<Class<?>> COMMANDS = List.of(
            UpCommand.class,
            DownCommand.class,
            StatusCommand.class,
            InspectCommand.class,
            NodeCommand.class,
            GatewayCommand.class,
            CeremonyCommand.class,
            CharterCommand.class,
            RecoveryCommand.class,
            AmendCommand.class,
            UpgradeCommand.class,
            TransferCommand.class,
            BalanceCommand.class,
            KeyCommand.class,
            AssetCommand.class,
            AccountCommand.class,
            HoldCommand.class,
            TradeCommand.class,
            RouteCommand.class,
            NettingCommand.class,
            StatementCommand.class,
            FeedCommand.class,
            FollowCommand.class,
            PayCommand.class,
            PaymentCommand.class,
            ReceiptCommand.class,
            VerifyCommand.class,
            AuditCommand.class,
            EvidenceCommand.class,
            CompletionCommand.class,
            CommandLine.HelpCommand.class);

    /** These need every other command, or are added to by an extension. */
    private static final Set<String> OF_THE_WHOLE = Set.of("help", "completion", "node");

    private static final int HELP_COLUMNS = 100;
    private static final int UNDECODED = 0xfffd;

    @Option(names = "--version", versionHelp = true, description = "Show this release's version.")
    boolean version;

    private Granary() {}

    public static void main(String[] args) {
        try {
            String name = args.length == 0 ? "" : args[0];
            Preloading.startFor(name);
            System.exit(commandLineFor(name).execute(args));
        } catch (Error fault) {
            // The JVM would end with 1, which says that the ledger has refused the payment for good.
            fault.printStackTrace();
            System.exit(ExitCode.UNKNOWN);
        }
    }

    static CommandLine commandLine() {
        CommandLine commands = with(COMMANDS);
        ServiceLoader.load(CommandExtension.class)
                .forEach(extension -> extension.addTo(commands, Granary::commandLine));
        return configured(commands);
    }

    /** Reading the options of all commands takes longer than most commands do, so this reads only the named one's. */
    static CommandLine commandLineFor(String name) {
        return COMMANDS.stream()
                .filter(command -> !OF_THE_WHOLE.contains(name)
                        && command.getAnnotation(Command.class).name().equals(name))
                .findFirst()
                .map(command -> configured(with(List.of(command))))
                .orElseGet(Granary::commandLine);
    }

    private static CommandLine with(List<Class<?>> subcommands) {
        var commands = new CommandLine(new Granary());
        commands.getCommandSpec().version(Release.VERSION);
        subcommands.forEach(commands::addSubcommand);
        return commands;
    }

    private static CommandLine configured(CommandLine commands) {
        listOptionsAsDeclared(commands);
        return commands.setCaseInsensitiveEnumValuesAllowed(true)
                // Otherwise a reference that starts with @ would be replaced by the file of that name.
                .setExpandAtFiles(false)
                .setUsageHelpWidth(HELP_COLUMNS)
                .registerConverter(NodeId.class, Granary::node)
                .setExecutionStrategy(Granary::run)
                .setParameterExceptionHandler(Granary::badUsage)
                .setExecutionExceptionHandler(Granary::failed);
    }

    private static int run(ParseResult parsed) {
        // A request for help need not have the arguments by which a command knows an earlier try.
        if (CommandLine.printHelpIfRequested(parsed)) {
            return ExitCode.DONE;
        }
        CommandSpec command = parsed.asCommandLineList().getLast().getCommandSpec();
        // The JVM puts this character in the place of every byte that it cannot decode.
        if (parsed.originalArgs().stream().anyMatch(word -> word.indexOf(UNDECODED) >= 0)) {
            throw new CommandLine.ParameterException(
                    command.commandLine(),
                    "an argument is not in this locale's encoding. Use UTF-8, and set LC_ALL=C.UTF-8");
        }
        CommonOptions.of(command)
                .ifPresent(common -> common.sending()
                        .earlierTryMayHaveSent(resumables(command)
                                .anyMatch(it -> it.mayResume(common.dir()) || it.mayResumeUnrecorded(common.dir()))));
        int exitCode = truthful(new CommandLine.RunLast().execute(parsed), command);
        if (exitCode == ExitCode.DONE && command.userObject() instanceof UpCommand) {
            CommandTraining.runUnlessCached();
        }
        return exitCode;
    }

    private static Stream<Resumable> resumables(CommandSpec command) {
        return Stream.concat(Stream.of(command), command.mixins().values().stream())
                .map(CommandSpec::userObject)
                .filter(Resumable.class::isInstance)
                .map(Resumable.class::cast);
    }

    /** Reads what it can of a line that has a mistake, since that may be a retry of one that had none. */
    private static boolean isMistypedRetry(String[] args) {
        CommandLine lenient = commandLine();
        overlookMistakes(lenient);
        CommandSpec command =
                lenient.parseArgs(args).asCommandLineList().getLast().getCommandSpec();
        return command.positionalParameters().stream().allMatch(given -> given.getValue() != null)
                && CommonOptions.of(command)
                        .filter(common -> resumables(command).anyMatch(it -> it.mayResume(common.dir())))
                        .isPresent();
    }

    private static void overlookMistakes(CommandLine command) {
        command.getCommandSpec().parser().collectErrors(true);
        command.getSubcommands().values().forEach(Granary::overlookMistakes);
    }

    /** Every command ends here, however it ends, so none can say that nothing was sent once something may have been. */
    private static int truthful(int exitCode, CommandSpec command) {
        int told = CommonOptions.of(command)
                .map(common -> common.sending().truthful(exitCode))
                .orElse(exitCode);
        if (told != exitCode) {
            command.commandLine()
                    .getErr()
                    .println(
                            "granary: this try or an earlier one may have sent some or all of it, so do not pay by"
                                    + " other means. Put right what is wrong, and run this again, with --id if it printed one.");
        }
        return told;
    }

    /** Keeps the options in their declared order, so that a command's own come before those that it shares. */
    private static void listOptionsAsDeclared(CommandLine command) {
        command.getCommandSpec()
                .usageMessage()
                .sortOptions(false)
                .sortSynopsis(false)
                .longOptionsMaxWidth(24);
        command.getSubcommands().values().forEach(Granary::listOptionsAsDeclared);
    }

    private static NodeId node(String text) {
        try {
            return NodeId.parse(text);
        } catch (MalformedException e) {
            throw new TypeConversionException(e.getMessage());
        }
    }

    private static int badUsage(ParameterException problem, String[] args) {
        CommandLine command = problem.getCommandLine();
        if (args.length == 0
                || (args[args.length - 1].equals(command.getCommandName())
                        && !command.getSubcommands().isEmpty())) {
            command.usage(command.getErr());
        } else {
            command.getErr().println("granary: " + inPlainWords(String.valueOf(problem.getMessage())));
            UnmatchedArgumentException.printSuggestions(problem, command.getErr());
            command.getErr().println("See: ./" + command.getCommandSpec().qualifiedName() + " --help");
        }
        if (isMistypedRetry(args)) {
            CommonOptions.of(command.getCommandSpec())
                    .ifPresent(common -> common.sending().earlierTryMayHaveSent(true));
        }
        return truthful(ExitCode.BAD_INPUT, command.getCommandSpec());
    }

    /** Rewords picocli's messages, which speak of Java's types, and quote arguments that may hold a password. */
    private static String inPlainWords(String complaint) {
        return complaint
                .replaceAll("(?is)(postgres(?:ql)?:|password=).*", "$1...")
                .replaceFirst("('[+-]?[0-9]+') is not (a long|an int)$", "$1 is too large")
                .replaceFirst("is not (a long|an int)$", "is not a whole number")
                .replaceFirst("is not a double$", "is not a number");
    }

    /** Reports a foreseen error in one sentence. Any other gets a stack trace, and its outcome counts as unknown. */
    private static int failed(Exception problem, CommandLine command, ParseResult parsed) {
        if (problem.getCause() instanceof ReleaseTooOldException tooOld) {
            return failed(tooOld, command, parsed);
        }
        // An old journal reads some of its files only when it needs them, and an earlier try may have paid.
        boolean ofDisk = problem instanceof DiskDamagedException;
        if (!(ofDisk
                || problem instanceof SetupException
                || problem instanceof MalformedException
                || problem instanceof ReleaseTooOldException
                || problem instanceof TradeException
                || problem instanceof SignerUnavailableException)) {
            problem.printStackTrace(command.getErr());
            return ExitCode.UNKNOWN;
        }
        String error = ofDisk
                ? "data in this command's folder is damaged: %s. If it is a journal of release 0.2, restore any copy of it, or move it away"
                        .formatted(problem.getMessage())
                : String.valueOf(problem.getMessage());
        command.getErr().println("granary: " + error);
        var shown = new TreeMap<>(Map.of("error", error));
        // A key may fail in the middle of a file of payments, or in the retry of one that was sent before.
        boolean unanswered = problem instanceof SignerUnavailableException;
        if (unanswered) {
            shown.put("reason", "signer-unavailable");
        }
        if (problem instanceof ReleaseTooOldException) {
            shown.put("reason", "release-too-old");
        }
        if (problem instanceof TradeException objection) {
            shown.put("reason", objection.reason().toString());
            unanswered = objection.reason() == TradeException.Reason.UNANSWERED;
        }
        CommonOptions.of(command.getCommandSpec())
                .filter(CommonOptions::json)
                .ifPresent(common -> common.print(shown, ""));
        if ((problem instanceof OtherProtocolException || problem instanceof ReleaseTooOldException)
                && Set.of("run", "follow").contains(command.getCommandName())) {
            // The units of these services do not start again after this code.
            return NodeProcess.UNREADABLE_DATA;
        }
        return truthful(unanswered || ofDisk ? ExitCode.UNKNOWN : ExitCode.BAD_INPUT, command.getCommandSpec());
    }
}
