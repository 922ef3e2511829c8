package granary.localnet;

import granary.member.node.ClassPath;
import granary.member.node.JvmOptions;
import granary.member.node.NodeCache;
import granary.member.node.UnsignedJars;
import granary.protocol.genesis.Layer;
import granary.protocol.membership.Directory;
import granary.runtime.monitor.DefaultLogging;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Builds the command line that starts a node's JVM, on a machine of its own or a shared one. */
final class JavaCommand {
    private static final Path SETSID = Path.of("/usr/bin/setsid");

    /** Making the class cache takes about as long as a small network takes to start. */
    private static final int NODES_WORTH_A_CACHE = 32;

    /** A machine with this many nodes is full whenever several of them start at once. */
    private static final int NODES_THAT_CROWD = 32;

    private final NetworkFolder networkFolder;
    private final Directory directory;
    private final NodeProgram nodeProgram;
    private final ClassPath classPath;
    private final JvmOptions options;
    private final List<String> cacheFlags;

    JavaCommand(NetworkFolder networkFolder, Directory directory, NodeProgram nodeProgram) throws IOException {
        this.networkFolder = networkFolder;
        this.directory = directory;
        this.nodeProgram = nodeProgram;
        options = JvmOptions.preparedIn(networkFolder.jvmFiles());
        ClassPath ofNode = ClassPath.ofNode();
        if (directory.nodes().size() >= NODES_WORTH_A_CACHE) {
            NodeCacheBuilder.makeIfMissing(ofNode, options);
        }
        classPath = UnsignedJars.in(nodeProgram.classPath());
        cacheFlags = NodeCache.of(ofNode).flags();
    }

    ProcessBuilder of(NodeHome node) {
        // In a session of its own, the node does not hear the terminal's Ctrl-C or hang-up. A test's nodes end with
        // the test, and stay in its session: Linux shares a busy machine equally between sessions, which would leave
        // all the clients of a benchmark together with the share of one node.
        boolean detached =
                (nodeProgram == NodeProgram.PRODUCTION || networkFolder.isTrial() || networkFolder.admitsLiars())
                        && Files.isExecutable(SETSID);
        boolean alone = networkFolder.isTrial() && networkFolder.homes().size() == 1;
        var words = new ArrayList<>(cacheFlags);
        words.addAll(
                alone
                        ? options.onOwnMachine(node.seat().layer(), directory)
                        : options.onSharedMachine(node.seat().layer(), directory));
        words.addAll(List.of(nodeProgram.mainClass(), node.config().toString()));
        var wrapper = new ArrayList<String>(detached ? List.of(SETSID.toString()) : List.of());
        wrapper.addAll(priorityOf(node.seat().layer(), networkFolder.homes().size()));
        return loggingTo(node.log(), java(wrapper, classPath, words))
                .directory(node.dir().toFile());
    }

    /**
     * A full machine is shared out by thread. Executors have a third of the work and few of the threads, so the other
     * layers give way to them. See journal/executors-first.md.
     */
    static List<String> priorityOf(Layer layer, int nodesOnMachine) {
        return layer != Layer.EXECUTION && nodesOnMachine >= NODES_THAT_CROWD ? List.of("nice", "-n", "5") : List.of();
    }

    static ProcessBuilder loggingTo(Path log, ProcessBuilder program) {
        program.environment().put(DefaultLogging.FILE_VARIABLE, log.toString());
        return program.redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()));
    }

    /** Builds the command of a program that outlives the process that starts it. */
    static ProcessBuilder detached(List<String> arguments) {
        return java(
                Files.isExecutable(SETSID) ? List.of(SETSID.toString()) : List.of(), ClassPath.product(), arguments);
    }

    static ProcessBuilder java(List<String> wrapper, ClassPath classPath, List<String> arguments) {
        var words = new ArrayList<>(wrapper);
        words.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        words.addAll(arguments);
        var builder =
                new ProcessBuilder(words).redirectInput(new File("/dev/null")).redirectErrorStream(true);
        // The class path is not on the command line, where it would hide from ps which node this is.
        builder.environment().put("CLASSPATH", classPath.toString());
        builder.environment().putAll(JvmOptions.ENVIRONMENT);
        return builder;
    }
}
