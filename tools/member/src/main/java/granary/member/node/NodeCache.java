package granary.member.node;

import java.nio.file.Path;
import java.util.List;

/**
 * The JVM's ahead-of-time cache for nodes, which lies beside the jars. It holds their classes, linked, and which methods
 * to compile. A release comes with one. Its name has the jars' checksum, since not every JVM notices that it is stale. See journal/compile-once.md.
 */
public record NodeCache(Path file) {
    public static NodeCache of(ClassPath ofNode) {
        return new NodeCache(ofNode.entries()
                .getFirst()
                .resolveSibling("nodes-" + Runtime.version() + "-" + JarChecksum.of(ofNode.entries()) + ".aot"));
    }

    /** There are none if the file is missing, or is the empty one that a failed training run leaves. */
    public List<String> flags() {
        return file.toFile().length() == 0 ? List.of() : List.of("-XX:AOTCache=" + file, "-Xlog:aot=off");
    }
}
