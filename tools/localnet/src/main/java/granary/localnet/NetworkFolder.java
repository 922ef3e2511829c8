package granary.localnet;

import granary.execution.index.IndexMode;
import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.NodeId;
import granary.runtime.NodeFiles;
import granary.runtime.SetupException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The paths of the files in a local network's folder, and the lock on that folder. */
public record NetworkFolder(Path dir) {
    private static final Pattern HOME_NAME =
            Pattern.compile("(ordering|storage|execution)-(\\d{1,3})(?:\\.\\p{XDigit}{12})?");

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

    Path jvmFiles() {
        return dir.resolve("jvm");
    }

    Path nodes() {
        return dir.resolve("nodes");
    }

    public Path home(NodeId node) {
        return nodes().resolve(node.layer() + "-" + node.index());
    }

    NodeHome founder(NodeId seat) {
        return new NodeHome(seat, home(seat), genesis());
    }

    /** A node that a charter seats has the start of its key in its folder's name. */
    NodeHome successor(NodeId seat, PublicKey key) {
        return new NodeHome(seat, nodes().resolve("%s-%d.%.12s".formatted(seat.layer(), seat.index(), key)), genesis());
    }

    /** Lists every node's folder, without reading genesis or any directory. */
    List<NodeHome> homes() {
        return Stream.ofNullable(nodes().toFile().list())
                .flatMap(Stream::of)
                .sorted()
                .map(HOME_NAME::matcher)
                .filter(Matcher::matches)
                .map(name -> new NodeHome(
                        NodeId.parse(name.group(1) + ":" + name.group(2)), nodes().resolve(name.group()), genesis()))
                .sorted(Comparator.comparing(NodeHome::seat))
                .toList();
    }

    /** Writes the configuration of a founding node. */
    public void configure(NodeId node, boolean sharedMachine, IndexMode indexing) throws IOException {
        founder(node).configure(sharedMachine, indexing);
    }

    public NodeFiles files(NodeId node) {
        return founder(node).files();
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
