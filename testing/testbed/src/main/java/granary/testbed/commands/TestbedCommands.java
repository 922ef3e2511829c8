package granary.testbed.commands;

import granary.cli.terminal.CommandExtension;
import java.util.Objects;
import java.util.function.Supplier;
import picocli.CommandLine;

/** Adds the commands that a checkout has and a release lacks. */
public final class TestbedCommands implements CommandExtension {
    @Override
    public void addTo(CommandLine granary, Supplier<CommandLine> fresh) {
        granary.addSubcommand(new DemoCommand(fresh))
                .addSubcommand(SimCommand.class)
                .addSubcommand(BenchCommand.class)
                .addSubcommand(MergeCommand.class)
                .addSubcommand(TrialCommand.class)
                .addSubcommand(CheckCommand.class)
                .addSubcommand(CampaignCommand.class)
                .addSubcommand(RefillCommand.class);
        Objects.requireNonNull(granary.getSubcommands().get("node")).addSubcommand(NodeLieCommand.class);
        granary.getCommandSpec()
                .usageMessage()
                .footer(
                        "",
                        "Start with: ./granary demo",
                        "Run the tests with: ./granary test",
                        "Run a program that uses the client with: ./granary java FILE.java");
    }
}
