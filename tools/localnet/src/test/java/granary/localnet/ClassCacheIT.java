package granary.localnet;

import static org.assertj.core.api.Assertions.assertThat;

import granary.member.node.ClassPath;
import granary.member.node.JvmOptions;
import granary.protocol.genesis.Layer;
import granary.runtime.DirectorySource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A training run that fails only costs a warning and slower starts, so no other test would notice it. */
class ClassCacheIT {
    @Test
    void theTrainingRunLeavesACache(@TempDir Path folder) throws IOException {
        var jars = new ArrayList<>(ClassPath.ofNode().entries());
        jars.removeIf(Files::isDirectory);
        // The cache is put beside the first jar.
        jars.set(0, Files.copy(jars.getFirst(), folder.resolve("first.jar")));
        var words = new ArrayList<>(
                List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString()));
        var plan = new NetworkPlan(NetworkPlan.Size.SMALL, 1000, 1_000_000, NetworkPlan.Signing.SHARED);
        try (var network = LocalNetwork.create(folder.resolve("network"), plan)) {
            words.addAll(JvmOptions.preparedIn(folder)
                    .onSharedMachine(
                            Layer.STORAGE, DirectorySource.of(network.genesis()).directory()));
        }
        var java = new ProcessBuilder(words).directory(folder.toFile()).redirectErrorStream(true);
        java.environment().put("CLASSPATH", new ClassPath(jars).toString());
        var cache = new ClassCache(jars);

        cache.makeIfMissing(java);

        assertThat(cache.flags()).as("the options that name the cache").isNotEmpty();
    }
}
