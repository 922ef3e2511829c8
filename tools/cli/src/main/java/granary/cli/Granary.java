package granary.cli;

import granary.cli.ending.ExitRule;
import granary.cli.ending.ThisTry;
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
import granary.cli.settle.ClearingCommand;
import granary.cli.settle.HoldCommand;
import granary.cli.settle.KeyCommand;
import granary.cli.settle.NettingCommand;
import granary.cli.settle.ReturnCommand;
import granary.cli.settle.RouteCommand;
import granary.cli.settle.TradeCommand;
import granary.cli.settle.TransferCommand;
import granary.cli.terminal.BaseCommand;
import granary.cli.terminal.CommandExtension;
import granary.cli.terminal.ExitCode;
import granary.protocol.codec.MalformedException;
import granary.protocol.genesis.NodeId;
import granary.runtime.monitor.Release;
import java.util.List;
import java.util.Locale;
import java.util.ServiceLoader;
import java.util.Set;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.TypeConversionException;

/** The entry point of the {@code granary} command, which lists the subcommands and maps their errors to exit codes. */
@Command(
        name = "granary",
        description = "A settlement record in three layers, none of which believes another.",
        synopsisSubcommandLabel = "COMMAND",
        footer = "%nStart with: granary up")
public final class Granary extends BaseCommand {

    /** These need every other command, or are added to by an extension. */
    private static final Set<String> OF_THE_WHOLE = Set.of("help", "completion", "node");

    private static final int HELP_COLUMNS = 100;
    private static final int UNDECODED = 0xfffd;

    @Option(names = "--version", versionHelp = true, description = "Show this release's version.")
    boolean version;

    private Granary() {}

    public static void main(String[] args) {
        Runtime runtime = Runtime.getRuntime();
        try {
            // Ending needs this class, and a JVM that is out of memory may be unable to load it.
            Class.forName("java.lang.Shutdown");
            // Digits and capitals must be the same on every machine, in names of files above all.
            Locale.setDefault(Locale.ROOT);
            String name = args.length == 0 ? "" : args[0];
            Preloading.startFor(name);
            System.exit(commandLineFor(name).execute(args));
        } catch (ClassNotFoundException | RuntimeException | Error fault) {

            fault.printStackTrace();
            if (List.of(args).contains("--json")) {
                System.out.println("{\"error\":\"Java failed\",\"retry\":\"same\"}");
            }
            runtime.exit(ExitCode.UNKNOWN);
        } finally {
            // The JVM would end with 1, which says that the ledger has refused the payment for good.
            runtime.halt(ExitCode.UNKNOWN);
        }
    }

    /** This is no constant, since a failure to load those before {@link #main} would end with 1. */
    private static List<Class<?>> subcommands() {
        return List.of(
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
                ReturnCommand.class,
                HoldCommand.class,
                TradeCommand.class,
                ClearingCommand.class,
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
    }

    static CommandLine commandLine() {
        CommandLine commands = with(subcommands());
        ServiceLoader.load(CommandExtension.class)
                .forEach(extension -> extension.addTo(commands, Granary::commandLine));
        return configured(commands);
    }

    /** Reading the options of all commands takes longer than most commands do, so this reads only the named one's. */
    static CommandLine commandLineFor(String name) {
        return subcommands().stream()
                .filter(command -> !OF_THE_WHOLE.contains(name)
                        && command.getAnnotation(Command.class).name().equals(name))
                .findFirst()
                .map(command -> configured(with(List.of(command))))
                .orElseGet(Granary::commandLine);
    }

    private static CommandLine with(List<Class<?>> subcommands) {
        CommandLine commands = new CommandLine(new Granary()) {
            @Override
            public int execute(String... args) {
                return ThisTry.run(() -> super.execute(args));
            }
        };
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
                .setParameterExceptionHandler((problem, args) -> ExitRule.misread(problem, legiblePartOf(args)))
                .setExecutionExceptionHandler((problem, command, _) -> ExitRule.threw(problem, command))
                // Whatever escapes those two would end with 1 or 2.
                .setExitCodeExceptionMapper(_ -> ExitCode.UNKNOWN);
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
        int exitCode = ExitRule.returned(new CommandLine.RunLast().execute(parsed), command.commandLine());
        if (exitCode == ExitCode.DONE && command.userObject() instanceof UpCommand) {
            CommandTraining.runUnlessCached();
        }
        return exitCode;
    }

    /** Reads what it can of a line that has a mistake, since that may be a retry of one that had none. */
    private static ParseResult legiblePartOf(String[] args) {
        CommandLine lenient = commandLine();
        overlookMistakes(lenient);
        return lenient.parseArgs(args);
    }

    private static void overlookMistakes(CommandLine command) {
        command.getCommandSpec().parser().collectErrors(true);
        command.getSubcommands().values().forEach(Granary::overlookMistakes);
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
}
