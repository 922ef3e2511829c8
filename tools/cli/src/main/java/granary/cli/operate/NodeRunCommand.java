package granary.cli.operate;

import granary.cli.terminal.BaseCommand;
import granary.member.node.NodeLaunch;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code node run} command runs one node in the foreground, from its TOML file. */
@Command(name = "run", description = "Be one node, in the foreground, until SIGTERM. Its key says which node it is.")
final class NodeRunCommand extends BaseCommand implements Runnable {

    @Option(
            names = "--config",
            required = true,
            paramLabel = "FILE",
            description = "The node's TOML file, such as deploy/node.toml.")
    Path config;

    @Override
    public void run() {
        NodeLaunch.becomeNode(config.toAbsolutePath());
    }
}
