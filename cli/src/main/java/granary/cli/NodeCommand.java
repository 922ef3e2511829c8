package granary.cli;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "node",
        description = "Make, start, stop, run or fence a single node.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            NodeStartCommand.class,
            NodeStopCommand.class,
            NodeLieCommand.class,
            NodeFolderCommands.Create.class,
            NodeFolderCommands.Replace.class,
            NodeRunCommand.class,
            NodeFenceCommand.class
        })
final class NodeCommand {
    @Mixin
    CommonOptions common;
}
