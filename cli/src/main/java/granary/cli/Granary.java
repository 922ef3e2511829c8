package granary.cli;

import granary.protocol.codec.MalformedException;
import granary.protocol.genesis.NodeId;
import granary.runtime.SetupException;
import java.util.Map;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.TypeConversionException;

@Command(
        name = "granary",
        description = "A settlement record in three layers, none of which believes another.",
        synopsisSubcommandLabel = "COMMAND",
        footer = "%nStart with: ./granary up%nRun the tests with: ./granary test",
        subcommands = {
            UpCommand.class,
            DownCommand.class,
            StatusCommand.class,
            NodeCommand.class,
            GatewayCommand.class,
            CeremonyCommand.class,
            SimCommand.class,
            TransferCommand.class,
            BalanceCommand.class,
            VerifyCommand.class,
            AuditCommand.class,
            EvidenceCommand.class,
            BenchCommand.class,
            MergeCommand.class,
            TrialCommand.class,
            CheckCommand.class,
            CampaignCommand.class,
            RefillCommand.class,
            CommandLine.HelpCommand.class,
        })
public final class Granary {
    @Mixin
    CommonOptions common;

    private Granary() {}

    public static void main(String[] args) {
        System.exit(commandLine().execute(args));
    }

    static CommandLine commandLine() {
        return new CommandLine(new Granary())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .registerConverter(NodeId.class, Granary::node)
                .setParameterExceptionHandler(Granary::badUsage)
                .setExecutionExceptionHandler(Granary::failed);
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
        if (args.length == 0) {
            command.usage(command.getErr());
        } else {
            command.getErr().println("granary: " + problem.getMessage());
            command.getErr().println("See: ./" + command.getCommandSpec().qualifiedName() + " --help");
        }
        return ExitCode.BAD_INPUT;
    }

    /** A mistake of the user's gets a sentence. After one of ours, nobody can say what has happened. */
    private static int failed(Exception problem, CommandLine command, ParseResult parsed) {
        if (!(problem instanceof SetupException || problem instanceof MalformedException)) {
            problem.printStackTrace(command.getErr());
            return ExitCode.UNKNOWN;
        }
        command.getErr().println("granary: " + problem.getMessage());
        CommonOptions.of(command.getCommandSpec())
                .filter(CommonOptions::json)
                .ifPresent(common -> common.print(Map.of("error", String.valueOf(problem.getMessage())), ""));
        return ExitCode.BAD_INPUT;
    }
}
