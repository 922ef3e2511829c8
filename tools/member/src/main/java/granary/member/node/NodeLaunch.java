package granary.member.node;

import granary.protocol.genesis.Layer;
import granary.protocol.membership.Directory;
import granary.protocol.port.NodeIdentity;
import granary.runtime.SetupException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Replaces the command's process by a node's JVM with the right options. Those depend on the node's layer, which only
 * its key tells, and a JVM cannot change its own options. The new JVM keeps the process id, and so gets the signals.
 */
public final class NodeLaunch {
    /** The system property that names the folder for the files that a node's JVM options refer to. */
    private static final String JVM_FILES = "granary.jvm.files";

    private NodeLaunch() {}

    /** Replaces this process, or throws a {@link SetupException} that names every mistake in the configuration. */
    public static void becomeNode(Path configFile) {
        NodeConfig config = NodeConfig.read(configFile);
        Directory directory = config.files().directory().directory();
        NodeIdentity identity = config.files().identityIn(directory);
        Layer layer = identity.self().layer();
        JvmOptions options = preparedOptions();
        ClassPath classPath = ClassPath.ofNode();

        var words = new ArrayList<>(List.of("/usr/bin/env", "CLASSPATH=" + UnsignedJars.in(classPath)));
        JvmOptions.ENVIRONMENT.forEach((name, value) -> words.add(name + "=" + value));
        words.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        words.addAll(NodeCache.of(classPath).flags());
        words.addAll(
                config.sharedMachine()
                        ? options.onSharedMachine(layer, directory)
                        : options.onOwnMachine(layer, directory));
        words.add(ProductionNode.class.getName());
        words.add(configFile.toString());
        Execv.replaceThisProcess(words);
    }

    private static JvmOptions preparedOptions() {
        String named = System.getProperty(JVM_FILES);
        Path folder = named == null ? ClassPath.product().entries().getFirst().resolveSibling("jvm") : Path.of(named);
        try {
            return JvmOptions.preparedIn(folder);
        } catch (IOException e) {
            throw new SetupException("cannot prepare " + folder + ": " + e, e);
        }
    }
}
