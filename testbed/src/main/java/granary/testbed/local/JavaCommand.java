package granary.testbed.local;

import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.runtime.NativeLibraries;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** How to start a node's JVM, on a machine that it shares with up to 103 others. */
final class JavaCommand {
    /** More flags for every node's JVM, as a list of words. */
    private static final String EXTRA_FLAGS = "GRANARY_NODE_JAVA_OPTS";

    private static final Path SETSID = Path.of("/usr/bin/setsid");
    private static final List<String> COMMON_FLAGS = List.of(
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "--add-modules=jdk.incubator.vector",
            // Each copy of a vector kernel that is inlined into a caller costs the compiler a tenth of a second.
            "-XX:CompileCommand=quiet",
            "-XX:CompileCommand=dontinline,granary.protocol.curve.Field::*",
            "-XX:+ExitOnOutOfMemoryError",
            // The JVM's counters live in a mapped file, and a busy disk can stall a collection that updates them.
            "-XX:-UsePerfData",
            "-XX:CICompilerCount=2",
            "-XX:+UseTransparentHugePages",
            "-Dio.netty.leakDetection.level=disabled");

    /**
     * Ordering and storage nodes run much code a few hundred times a second. Optimising all of it in 91 JVMs costs more
     * than it saves for minutes on end, so they settle for the quick compiler, and soon.
     */
    private static final List<String> FRUGAL_COMPILER_FLAGS = List.of(
            "-XX:+UnlockDiagnosticVMOptions",
            "-XX:-DisplayVMOutput",
            "-XX:Tier4InvocationThreshold=600",
            "-XX:Tier4MinInvocationThreshold=200",
            "-XX:Tier4CompileThreshold=2000",
            "-XX:Tier4BackEdgeThreshold=15000");

    private final Layout layout;
    private final int accounts;
    private final List<String> nativeFlags;

    JavaCommand(Layout layout, Genesis genesis) throws IOException {
        this.layout = layout;
        accounts = genesis.accounts().count();
        nativeFlags = NativeLibraries.unpack(layout.nativeLibraries());
        writeCompilerDirectives();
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
        words.addAll(COMMON_FLAGS);
        words.addAll(memoryFlags(node.layer()));
        if (node.layer() != Layer.EXECUTION) {
            words.addAll(FRUGAL_COMPILER_FLAGS);
            words.add("-XX:CompilerDirectivesFile=" + layout.compilerDirectives());
        }
        words.addAll(nativeFlags);
        words.addAll(extraFlags());
        words.addAll(layout.isTrial() ? launcher.program(layout.config(node)) : launcher.program(layout.files(node)));
        var builder = new ProcessBuilder(words)
                .directory(layout.home(node).toFile())
                .redirectInput(new File("/dev/null"))
                .redirectErrorStream(true)
                .redirectOutput(
                        ProcessBuilder.Redirect.appendTo(layout.log(node).toFile()));
        // Not on the command line, where it would hide from ps which node this is.
        builder.environment().put("CLASSPATH", classPath());
        builder.environment().put("MALLOC_ARENA_MAX", "4");
        return builder;
    }

    /** In one step, because another node may be reading the file as it starts. */
    private void writeCompilerDirectives() throws IOException {
        Path draft = Files.createTempFile(layout.dir(), "compiler", ".draft");
        try (InputStream directives = JavaCommand.class.getResourceAsStream("kernels-only.json")) {
            Files.write(draft, directives.readAllBytes());
        }
        Files.move(draft, layout.compilerDirectives(), StandardCopyOption.ATOMIC_MOVE);
    }

    private List<String> memoryFlags(Layer layer) {
        return switch (layer) {
            case ORDERING, STORAGE ->
                List.of("-XX:+UseSerialGC", "-Xms64m", "-Xmn24m", "-Xmx256m", "-XX:MaxDirectMemorySize=64m");
            case EXECUTION ->
                List.of(
                        "-XX:+UseG1GC",
                        "-XX:ParallelGCThreads="
                                + Math.min(4, Runtime.getRuntime().availableProcessors()),
                        "-XX:ConcGCThreads=1",
                        "-Xmn" + (32 + accounts / 10_000) + "m",
                        "-Xms" + (64 + accounts / 2500) + "m",
                        "-Xmx" + (2000 + accounts / 5000) + "m");
        };
    }

    private static List<String> extraFlags() {
        return Stream.of(System.getenv().getOrDefault(EXTRA_FLAGS, "").split("\\s+", -1))
                .filter(word -> !word.isEmpty())
                .toList();
    }

    private static String classPath() {
        return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
                .filter(entry -> !entry.isEmpty())
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(Collectors.joining(File.pathSeparator));
    }
}
