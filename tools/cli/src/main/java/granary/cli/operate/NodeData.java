package granary.cli.operate;

import granary.cli.terminal.CommonOptions;
import granary.localnet.LocalNetwork;
import granary.member.node.NodeConfig;
import granary.protocol.genesis.NodeId;
import granary.runtime.NodeFiles;
import granary.runtime.SetupException;
import granary.runtime.disk.ReadOnlyDisk;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * The data that a user has named for a command that only reads it.
 *
 * @param files the node's other files, which data that was moved aside or backed up lacks
 */
record NodeData(Path database, Optional<NodeFiles> files) {
    static final String NAMING =
            "A node's folder, its node.toml or its data; or, in a local network, a node such as execution:2.";

    static NodeData named(String target, CommonOptions common) {
        Path named = pathOf(target, common);
        Path config = Files.isRegularFile(named) ? named : named.resolve("node.toml");
        Optional<NodeFiles> files =
                Files.notExists(config) ? Optional.empty() : Optional.of(NodeConfig.pathsIn(config));
        Path folder = files.map(NodeFiles::dataDir).orElse(named);
        Path database = ReadOnlyDisk.databaseIn(folder);
        if (database == null) {
            throw new SetupException(
                    folder + " holds no node's data. A node that starts on it will know that it has lost its disk");
        }
        return new NodeData(database, files);
    }

    private static Path pathOf(String target, CommonOptions common) {
        if (Files.exists(Path.of(target)) || !target.matches("[a-z]+:[0-9]+")) {
            return Path.of(target).toAbsolutePath().normalize();
        }
        NodeId node = NodeId.parse(target);
        try (LocalNetwork network = LocalNetwork.openUnchanged(common.dir())) {
            network.requireHosted(node);
            return network.configFile(node);
        }
    }
}
