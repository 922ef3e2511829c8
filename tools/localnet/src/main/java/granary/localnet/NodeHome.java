package granary.localnet;

import granary.execution.index.IndexMode;
import granary.member.node.NodeConfig;
import granary.protocol.genesis.NodeId;
import granary.runtime.DirectoryFile;
import granary.runtime.NodeFiles;
import granary.runtime.disk.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** The folder of one node of a local network. While a seat changes hands, its two nodes have a folder each. */
public record NodeHome(NodeId seat, Path dir, Path genesisFile) {
    public NodeFiles files() {
        return new NodeFiles(genesisFile, dir.resolve("key"), dir.resolve("data"));
    }

    public Path log() {
        return dir.resolve("log");
    }

    Path config() {
        return dir.resolve("node.toml");
    }

    PidFile pidFile() {
        return new PidFile(dir.resolve("pid"));
    }

    Path directoryFile() {
        return DirectoryFile.beside(files().keyFile());
    }

    /** Writes the configuration file, with relative paths so that the network's folder can be moved. */
    void configure(boolean sharedMachine, IndexMode indexing) throws IOException {
        NodeFiles files = files();
        var relative = new NodeFiles(
                dir.relativize(genesisFile), dir.relativize(files.keyFile()), dir.relativize(files.dataDir()));
        var settings = new NodeConfig(relative, Optional.empty(), Optional.empty(), sharedMachine, indexing);
        Folders.sync(Files.writeString(config(), settings.toToml()));
    }
}
