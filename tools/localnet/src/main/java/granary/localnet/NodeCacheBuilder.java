package granary.localnet;

import granary.member.node.ClassPath;
import granary.member.node.JvmOptions;
import granary.member.node.NodeCache;
import granary.member.node.UnsignedJars;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Makes the {@link NodeCache}, for a release or for a large local network. */
public final class NodeCacheBuilder {
    private NodeCacheBuilder() {}

    /** The only argument is the folder for the JVM's files. It is filled too, so that a release can be read-only. */
    public static void main(String[] args) throws IOException {
        makeIfMissing(ClassPath.ofNode(), JvmOptions.preparedIn(Path.of(args[0])));
    }

    static void makeIfMissing(ClassPath ofNode, JvmOptions options) throws IOException {
        Path cache = NodeCache.of(ofNode).file();
        if (Files.notExists(cache) && Files.isWritable(cache.getParent())) {
            UnsignedJars.make(ofNode);
        }
        new ClassCache(UnsignedJars.in(ofNode), cache, ClassCacheTraining.class, "nodes")
                .makeIfMissing(options.ofCache(), JvmOptions.whileTraining());
    }
}
