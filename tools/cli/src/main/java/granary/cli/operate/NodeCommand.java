package granary.cli.operate;

import granary.cli.terminal.BaseCommand;
import picocli.CommandLine.Command;

/** The {@code node} command groups the subcommands that create, start, stop, run, move or fence a single node. */
@Command(
        name = "node",
        description = "Make, start, stop, run, move or fence a single node.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            NodeStartCommand.class,
            NodeStopCommand.class,
            NodeFolderCommands.Create.class,
            NodeFolderCommands.Replace.class,
            NodeFolderCommands.Join.class,
            NodeMoveCommand.class,
            NodeRunCommand.class,
            NodeFenceCommand.class
        })
public final class NodeCommand extends BaseCommand {}
