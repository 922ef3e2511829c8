package granary.localnet;

import granary.execution.index.IndexMode;
import granary.member.node.NodeConfig;
import granary.protocol.genesis.NodeId;
import granary.runtime.NodeFiles;
import granary.runtime.SetupException;
import granary.runtime.disk.Folders;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import java.util.stream.Stream;

/** The paths of the files in a local network's folder, and the lock on that folder. */
public record NetworkFolder(Path dir) {
    public NetworkFolder {
        dir = dir.toAbsolutePath().normalize();
    }

    public Path genesis() {
        return dir.resolve("genesis.json");
    }

    public Path plan() {
        return dir.resolve("plan.json");
    }

    public Path secret() {
        return dir.resolve("secret");
    }

    /** This file exists for as long as the network is being created. No node has run while it is there. */
    Path unfinished() {
        return dir.resolve("granary-up-has-not-finished");
    }

    /** A trial's host that runs nodes has this key, with which its owner asks for their status. */
    public Path clientKey() {
        return dir.resolve("client.key");
    }

    /** Only a trial's folders have this file. It names the program that the host's nodes run. */
    public Path programFile() {
        return dir.resolve("launcher");
    }

    /** This file marks a local network whose nodes can be made Byzantine. */
    Path liars() {
        return dir.resolve("liars");
    }

    boolean admitsLiars() {
        return Files.exists(liars());
    }

    boolean isTrial() {
        return Files.exists(programFile());
    }

    Path config(NodeId node) {
        return home(node).resolve("node.toml");
    }

    Path jvmFiles() {
        return dir.resolve("jvm");
    }

    Path nodes() {
        return dir.resolve("nodes");
    }

    public Path home(NodeId node) {
        return nodes().resolve(node.layer() + "-" + node.index());
    }

    Path log(NodeId node) {
        return home(node).resolve("log");
    }

    Path pid(NodeId node) {
        return home(node).resolve("pid");
    }

    /** Writes a node's configuration file, with relative paths so that the folder can be moved. */
    public void configure(NodeId node, boolean sharedMachine, IndexMode indexing) throws IOException {
        Path home = home(node);
        NodeFiles files = files(node);
        var relative = new NodeFiles(
                home.relativize(files.genesisFile()),
                home.relativize(files.keyFile()),
                home.relativize(files.dataDir()));
        var settings = new NodeConfig(relative, Optional.empty(), Optional.empty(), sharedMachine, indexing);
        Folders.sync(Files.writeString(config(node), settings.toToml()));
    }

    public NodeFiles files(NodeId node) {
        return new NodeFiles(genesis(), home(node).resolve("key"), home(node).resolve("data"));
    }

    /** Even a part of a network counts, since it must not be overwritten. */
    boolean holdsNetwork() {
        return Files.notExists(unfinished())
                && Stream.of(genesis(), plan(), secret(), nodes()).anyMatch(Files::exists);
    }

    interface Step<T> {
        T take() throws IOException;
    }

    /** Takes the step under the folder's lock, so that two commands never both create the network or start a node. */
    <T> T exclusively(Step<T> step) {
        synchronized (NetworkFolder.class) {
            try (var file = FileChannel.open(dir.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                    var _ = file.lock()) {
                return step.take();
            } catch (IOException e) {
                throw new SetupException("cannot work in " + dir + ": " + e, e);
            }
        }
    }
}
