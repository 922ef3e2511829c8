package granary.cli;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "node",
        description = "Start, stop, run or fence a single node.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            NodeStartCommand.class,
            NodeStopCommand.class,
            NodeLieCommand.class,
            NodeRunCommand.class,
            NodeFenceCommand.class
        })
final class NodeCommand {
    @Mixin
    CommonOptions common;
}
