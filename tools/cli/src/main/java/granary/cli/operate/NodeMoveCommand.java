package granary.cli.operate;

import granary.cli.terminal.BaseCommand;
import granary.cli.terminal.ExitCode;
import granary.files.settings.HostAndPort;
import granary.member.charter.NodeMove;
import granary.member.node.NodeConfig;
import granary.protocol.membership.Directory;
import granary.protocol.port.NodeIdentity;
import granary.runtime.DirectoryFile;
import granary.runtime.NodeFiles;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code node move} command signs a node's new address, which needs no amendment. */
@Command(
        name = "move",
        description =
                "Give a node a new address. At its next start it listens there, and tells its peers, which need no restart.")
final class NodeMoveCommand extends BaseCommand implements Callable<Integer> {
    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The node's TOML file.")
    Path config;

    @Option(
            names = "--address",
            required = true,
            paramLabel = "HOST:PORT",
            description = "Where the others will reach it.")
    String address;

    @Override
    public Integer call() {
        HostAndPort place = HostAndPort.parse(address);
        NodeConfig settings = NodeConfig.read(config);
        NodeFiles files = settings.files();
        Directory known = files.directory().directory();
        NodeIdentity node = files.identityIn(known);
        // A running node rewrites its own copy of the directory, and reads this one only as it starts.
        DirectoryFile.write(DirectoryFile.beside(files.genesisFile()), NodeMove.to(place, node.signer(), known));
        common.print(
                new TreeMap<>(Map.of("node", node.self().toString(), "address", place.toString())),
                "%s is at %s from its next start.%s"
                        .formatted(
                                node.self(),
                                place,
                                settings.listen()
                                        .map(" It still listens on %s, as its configuration says."::formatted)
                                        .orElse("")));
        return ExitCode.DONE;
    }
}
