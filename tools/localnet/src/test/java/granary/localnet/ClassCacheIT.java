package granary.localnet;

import static org.assertj.core.api.Assertions.assertThat;

import granary.member.node.ClassPath;
import granary.member.node.JvmOptions;
import granary.member.node.NodeCache;
import granary.member.node.UnsignedJars;
import granary.protocol.curve.VectorSupport;
import granary.protocol.genesis.Layer;
import granary.protocol.membership.Directory;
import granary.runtime.DirectorySource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cache that is not made, or that a node's JVM refuses, only costs slower starts, so no other test would notice it. */
class ClassCacheIT {
    static final class UsesVectors {
        private UsesVectors() {}

        static void main() throws ClassNotFoundException {
            var _ = VectorSupport.areWide();
            Class.forName("jdk.incubator.vector.LongVector");
            if (Class.forName("org.bouncycastle.math.ec.rfc8032.Ed25519").getSigners() != null) {
                throw new IllegalStateException("a signed library cannot be in the cache");
            }
        }
    }

    @Test
    void everyKindOfNodeTakesTheCacheAndStillHasTheVectorApi(@TempDir Path folder) throws IOException {
        var jars = new ArrayList<>(ClassPath.ofNode().entries());
        jars.removeIf(Files::isDirectory);
        // The cache is put beside the first jar.
        jars.set(0, Files.copy(jars.getFirst(), folder.resolve("first.jar")));
        var classPath = new ClassPath(jars);
        JvmOptions options = JvmOptions.preparedIn(folder);

        NodeCacheBuilder.makeIfMissing(classPath, options);

        List<String> cacheFlags = NodeCache.of(classPath).flags();
        assertThat(cacheFlags).as("the options that name the cache").isNotEmpty();
        Directory directory = smallDirectory(folder.resolve("network"));
        var withTests = new ArrayList<>(UnsignedJars.in(classPath).entries());
        withTests.addAll(
                ClassPath.whole().entries().stream().filter(Files::isDirectory).toList());
        for (Layer layer : List.of(Layer.STORAGE, Layer.EXECUTION)) {
            for (List<String> flags :
                    List.of(options.onSharedMachine(layer, directory), options.onOwnMachine(layer, directory))) {
                var words = new ArrayList<>(cacheFlags);
                words.addAll(flags);
                // In this mode a JVM that cannot use the cache does not start.
                words.addAll(List.of("-XX:AOTMode=on", UsesVectors.class.getName()));
                Process java = JavaCommand.java(List.of(), new ClassPath(withTests), words)
                        .start();
                String output = String.join("\n", java.inputReader().readAllLines());
                assertThat(java.onExit().join().exitValue()).as(output).isZero();
            }
        }
    }

    private static Directory smallDirectory(Path folder) {
        var plan = new NetworkPlan(NetworkPlan.Size.SMALL, 1000, 1_000_000, NetworkPlan.Signing.SHARED);
        try (var network = LocalNetwork.create(folder, plan)) {
            return DirectorySource.of(network.genesis()).directory();
        }
    }
}
