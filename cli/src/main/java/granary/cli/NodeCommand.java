package granary.cli;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "node",
        description = "Start or run a single node.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {NodeStartCommand.class, NodeRunCommand.class})
final class NodeCommand {
    @Mixin
    CommonOptions common;
}
