package granary.member.node;

import granary.protocol.codec.MalformedException;
import granary.protocol.genesis.Layer;
import granary.protocol.port.Identity;
import granary.runtime.SetupException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs before a node does, since a JVM cannot change its own options: prints the node's command, a word to a line. */
public final class NodeLaunch {
    private NodeLaunch() {}

    /** Takes the folder for the JVM's files, and the configuration file. With the folder alone, it only fills that. */
    public static void main(String[] args) {
        try {
            JvmOptions options = JvmOptions.preparedIn(Path.of(args[0]));
            if (args.length > 1) {
                command(options, Path.of(args[1]).toAbsolutePath()).forEach(System.out::println);
            }
        } catch (IOException e) {
            ProductionNode.giveUp("cannot prepare " + args[0] + ": " + e);
        } catch (SetupException | MalformedException e) {
            ProductionNode.giveUp(String.valueOf(e.getMessage()));
        }
    }

    private static List<String> command(JvmOptions options, Path configFile) {
        NodeConfig config = NodeConfig.read(configFile);
        Identity identity = config.files().identity();
        Layer layer = identity.self().layer();

        var words = new ArrayList<String>();
        JvmOptions.ENVIRONMENT.forEach((name, value) -> words.add(name + "=" + value));
        words.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        words.addAll(
                config.sharedMachine()
                        ? options.onSharedMachine(layer, identity.genesis())
                        : options.onOwnMachine(layer, identity.genesis()));
        words.add(ProductionNode.class.getName());
        words.add(configFile.toString());
        return words;
    }
}
