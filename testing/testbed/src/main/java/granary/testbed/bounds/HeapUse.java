package granary.testbed.bounds;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Asks a node's JVM how much of its heap is live. That stops the node for a full collection. */
final class HeapUse {
    private static final Pattern LIVE = Pattern.compile("Total\\s+\\d+\\s+(\\d+)");
    private static final Pattern LIMIT = Pattern.compile("MaxHeapSize=(\\d+)");

    private HeapUse() {}

    static String of(ProcessHandle node) throws IOException {
        return "(process %d) has %s MiB live, of %s"
                .formatted(node.pid(), mebibytes(node, "GC.class_histogram", LIVE), mebibytes(node, "VM.flags", LIMIT));
    }

    private static String mebibytes(ProcessHandle node, String command, Pattern bytes) throws IOException {
        String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
        Process asking = new ProcessBuilder(jcmd, Long.toString(node.pid()), command)
                .redirectErrorStream(true)
                .start();
        Matcher found = bytes.matcher(new String(asking.getInputStream().readAllBytes(), StandardCharsets.UTF_8));
        return found.find() ? "%,d".formatted(Long.parseLong(found.group(1)) >> 20) : "unknown";
    }
}
