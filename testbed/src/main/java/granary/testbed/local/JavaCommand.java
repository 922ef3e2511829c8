package granary.testbed.local;

import granary.member.node.JvmOptions;
import granary.member.node.NodeConfig;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.NodeId;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** How to start a node's JVM, on a machine that it has to itself or shares with up to 103 others. */
final class JavaCommand {
    private static final Path SETSID = Path.of("/usr/bin/setsid");

    private final Layout layout;
    private final int accounts;
    private final JvmOptions options;

    JavaCommand(Layout layout, Genesis genesis) throws IOException {
        this.layout = layout;
        accounts = genesis.accounts().count();
        options = JvmOptions.preparedIn(layout.jvmFiles());
    }

    ProcessBuilder of(NodeId node, Launcher launcher) {
        var words = new ArrayList<String>();
        // In a session of its own, the node does not hear the terminal's Ctrl-C or hang-up. A test's nodes end with
        // the test, and stay in its session: Linux shares a busy machine equally between sessions, which would leave
        // all the clients of a benchmark together with the share of one node.
        if ((launcher == Launcher.PRODUCTION || layout.isTrial()) && Files.isExecutable(SETSID)) {
            words.add(SETSID.toString());
        }
        words.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        boolean alone =
                layout.isTrial() && !NodeConfig.read(layout.config(node)).sharedMachine();
        words.addAll(
                alone ? options.onOwnMachine(node.layer(), accounts) : options.onSharedMachine(node.layer(), accounts));
        words.addAll(layout.isTrial() ? launcher.program(layout.config(node)) : launcher.program(layout.files(node)));
        var builder = new ProcessBuilder(words)
                .directory(layout.home(node).toFile())
                .redirectInput(new File("/dev/null"))
                .redirectErrorStream(true)
                .redirectOutput(
                        ProcessBuilder.Redirect.appendTo(layout.log(node).toFile()));
        // Not on the command line, where it would hide from ps which node this is.
        builder.environment().put("CLASSPATH", classPath());
        builder.environment().putAll(JvmOptions.ENVIRONMENT);
        return builder;
    }

    private static String classPath() {
        return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
                .filter(entry -> !entry.isEmpty())
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(Collectors.joining(File.pathSeparator));
    }
}
