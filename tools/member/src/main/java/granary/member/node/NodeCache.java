package granary.member.node;

import java.nio.file.Path;
import java.util.List;

/**
 * The JVM's ahead-of-time cache for nodes, which lies beside the jars. It holds their classes, linked, and which methods
 * to compile. A release comes with one. A JVM that finds it stale runs without it. See journal/compile-once.md.
 */
public record NodeCache(Path file) {
    public static NodeCache of(ClassPath ofNode) {
        return new NodeCache(ofNode.entries().getFirst().resolveSibling("nodes-" + Runtime.version() + ".aot"));
    }

    /** There are none if the file is missing, or is the empty one that a failed training run leaves. */
    public List<String> flags() {
        if (file.toFile().length() == 0) {
            return List.of();
        }
        // By default the cache is mapped at a random address, so every page is rewritten and none is shared.
        return List.of(
                "-XX:AOTCache=" + file,
                "-Xlog:aot=off",
                "-XX:+UnlockDiagnosticVMOptions",
                "-XX:ArchiveRelocationMode=0");
    }
}
