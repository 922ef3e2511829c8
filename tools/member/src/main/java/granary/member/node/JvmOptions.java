package granary.member.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.OperatingSystemMXBean;
import granary.protocol.crypto.Sha256Core;
import granary.protocol.curve.VectorSupport;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.Layer;
import granary.protocol.membership.Directory;
import granary.runtime.NativeLibraries;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Chooses the heap, collector and compiler options of a node's JVM, for a machine of its own or a shared one. */
public final class JvmOptions {
    public static final Map<String, String> ENVIRONMENT = Map.of("MALLOC_ARENA_MAX", "4");

    /** This environment variable gives more flags for every node's JVM, separated by spaces. */
    private static final String EXTRA_FLAGS = "GRANARY_NODE_JAVA_OPTS";

    private static final List<String> COMMON_FLAGS = List.of(
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            VectorSupport.EXPORT_FLAG,
            Sha256Core.OPEN_FLAG,
            "-XX:+ExitOnOutOfMemoryError",
            // The JVM's counters let jstat watch a node. They are off because they live in a mapped file, and a busy
            // disk can stall a collection that updates them. Turn them on in GRANARY_NODE_JAVA_OPTS to study a node.
            // The stall was not measured, and has no journal entry.
            "-XX:-UsePerfData",
            "-XX:+UseTransparentHugePages",
            // Netty passes the link's key through a key store that has no password and never leaves memory.
            "-Dkeystore.pkcs12.keyPbeIterationCount=1",
            // Where BoringSSL does not load, the JDK's TLS parses a stranger's certificate before we can refuse its
            // length.
            "-Djdk.tls.maxHandshakeMessageSize=4096",
            // Netty's flight-recorder events and its leak detection help to find a lost buffer. They are off because
            // they cost time on every message. Neither was measured alone: three of Netty's switches and its pooled
            // allocator together took a small message from 89 to 80 microseconds. Turn them on in
            // GRANARY_NODE_JAVA_OPTS if direct memory grows. See journal/link-cost.md.
            "-Dio.netty.jfr.enabled=false",
            "-Dio.netty.leakDetection.level=disabled");

    private static final List<String> VECTOR_FLAGS = List.of(
            "-D" + VectorSupport.LOAD_PROPERTY + "=true",
            // Only Field uses vectors, at fixed places in arrays of one length. With AVX-512, testing those places took
            // a seventh of a signature's time. The tests run without this. See journal/executor-stages.md.
            "-Djdk.incubator.vector.VECTOR_ACCESS_OOB_CHECK=0",
            // Each copy of a vector kernel that is inlined into a caller costs the compiler a tenth of a second.
            "-XX:CompileCommand=quiet",
            "-XX:CompileCommand=dontinline,granary.protocol.curve.Field::*");

    /** The code that does arithmetic in bulk, which is all that a frugal node's optimising compiler takes. */
    private static final List<String> KERNELS = List.of(
            "sun/security/provider/SHA*.*",
            "sun/security/provider/DigestBase.*",
            "com/sun/crypto/provider/*.*",
            "granary/protocol/crypto/Sha256*.*",
            "granary/protocol/curve/Field.*",
            "granary/protocol/curve/VectorLane.*",
            "granary/protocol/curve/Scalar.*",
            "granary/protocol/curve/PippengerBuckets.*",
            "granary/protocol/curve/Weights.digits",
            "granary/protocol/curve/Addends.load",
            "granary/protocol/curve/WeightedSum.saveSnapshotsAt",
            "granary/protocol/erasure/*.*");

    /** The training run is short, so it compiles whatever it has called a few times. */
    private static final List<String> TRAINING_COMPILER_FLAGS = List.of(
            "-XX:Tier0InvokeNotifyFreqLog=4",
            "-XX:Tier3InvocationThreshold=30",
            "-XX:Tier3MinInvocationThreshold=20",
            "-XX:Tier3CompileThreshold=300");

    /**
     * Ordering and storage nodes run much code a few hundred times a second. Optimising all of it in 91 JVMs costs more
     * than it saves for minutes on end, so they settle for the quick C1 compiler, and reach it early.
     */
    private static final List<String> FRUGAL_COMPILER_FLAGS = List.of(
            "-XX:+UnlockDiagnosticVMOptions",
            // Otherwise a method that the cache's training run met and did not compile waits a hundred times as long.
            "-XX:Tier0ProfileDelayFactor=1",
            // Lower thresholds compile what only a start needs, and higher ones leave the rarer steps interpreted.
            "-XX:Tier0InvokeNotifyFreqLog=6",
            "-XX:Tier3InvocationThreshold=120",
            "-XX:Tier3MinInvocationThreshold=60",
            "-XX:Tier3CompileThreshold=1200",
            "-XX:Tier3InvokeNotifyFreqLog=6",
            "-XX:Tier4InvocationThreshold=100",
            "-XX:Tier4MinInvocationThreshold=60",
            "-XX:Tier4CompileThreshold=1000",
            "-XX:Tier4BackEdgeThreshold=15000");

    /** A method that follows the {@link NodeCache} stays with the quick compiler, which suits only a frugal node. */
    private static final List<String> FULL_COMPILER_FLAGS =
            List.of("-XX:+UnlockDiagnosticVMOptions", "-XX:-AOTReplayTraining");

    /** These halve the time that an executor's compiler takes, and its code is no slower. See journal/flat-ledger.md. */
    private static final List<String> MODEST_INLINING_FLAGS =
            List.of("-XX:InlineSmallCode=1000", "-XX:FreqInlineSize=100");

    private final List<String> nativeFlags;
    private final Path compilerDirectives;
    private final long machineMib;

    private JvmOptions(List<String> nativeFlags, Path compilerDirectives, long machineMib) {
        this.machineMib = machineMib;
        this.nativeFlags = nativeFlags;
        this.compilerDirectives = compilerDirectives;
    }

    /** Puts the files that the options name in the folder. If they are there already, it may be read-only. */
    public static JvmOptions preparedIn(Path folder) throws IOException {
        return preparedIn(
                folder,
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20);
    }

    /** Does the same for a machine or container with this much memory. */
    public static JvmOptions preparedIn(Path folder, long machineMib) throws IOException {
        Path directives = Files.createDirectories(folder).resolve("compiler.json");
        writeCompilerDirectives(directives);
        return new JvmOptions(NativeLibraries.unpack(folder), directives, machineMib);
    }

    public List<String> onSharedMachine(Layer layer, Directory directory) {
        var flags = new ArrayList<>(sharedMemoryFlags(layer, directory));
        if (layer == Layer.EXECUTION) {
            // A crowded machine is shared out by thread, and an executor catches up only once its code is compiled.
            flags.add("-XX:CICompilerCount=" + Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 2, 6));
            flags.addAll(FULL_COMPILER_FLAGS);
            flags.addAll(MODEST_INLINING_FLAGS);
        } else {
            flags.add("-XX:CICompilerCount=2");
            flags.addAll(FRUGAL_COMPILER_FLAGS);
            flags.add("-XX:CompilerDirectivesFile=" + compilerDirectives);
        }
        // By default the cache of classes is mapped at a random address, so every page is rewritten and none is shared.
        flags.add("-XX:ArchiveRelocationMode=0");
        return completed(flags);
    }

    /** Returns options sized for this machine's memory, or its container's. The JVM chooses its own thread counts. */
    public List<String> onOwnMachine(Layer layer, Directory directory) {
        var flags = new ArrayList<>(ownMemoryFlags(layer, directory));
        flags.addAll(FULL_COMPILER_FLAGS);
        return completed(flags);
    }

    /** Returns the options of the JVMs that train and assemble the {@link NodeCache}. */
    public List<String> ofCache() {
        return Stream.of(COMMON_FLAGS, List.of("-XX:+UseSerialGC", "-Xmx1g"), nativeFlags)
                .flatMap(List::stream)
                .toList();
    }

    /**
     * Returns the training run's further options. A frugal node compiles each method as that run did: once, and without
     * counters. The kernels are left out of it, so that they still reach the optimising compiler.
     */
    public static List<String> whileTraining() {
        var flags = new ArrayList<>(TRAINING_COMPILER_FLAGS);
        flags.addAll(List.of("-XX:TieredStopAtLevel=1", "-XX:CompileCommand=quiet"));
        KERNELS.forEach(kernel -> flags.add("-XX:CompileCommand=exclude," + kernel));
        return flags;
    }

    private List<String> completed(List<String> flags) {
        return Stream.of(COMMON_FLAGS, VECTOR_FLAGS, flags, nativeFlags, extraFlags())
                .flatMap(List::stream)
                .toList();
    }

    /**
     * The quotas of orderers and storage nodes grow with the capacity, and a pending amendment's counts too. Their heaps grow likewise
     * from these standard sizes, up to three quarters of the machine.
     */
    private List<String> serialHeap(
            Directory directory, int youngMib, int firstMib, int mostMib, String... otherFlags) {
        int next = directory
                .amendment()
                .map(pending -> pending.terms().capacity().perSecond())
                .orElse(0);
        int wanted = Math.max(next, directory.epoch().capacity().perSecond());
        int perSecond = Math.clamp(machineMib * 3 / 4 * Capacity.STANDARD_PER_SECOND / mostMib, 0, wanted);
        var flags = new ArrayList<>(List.of(
                "-XX:+UseSerialGC",
                "-Xms" + Capacity.scaled(firstMib, perSecond) + "m",
                "-Xmn" + Capacity.scaled(youngMib, perSecond) + "m",
                "-Xmx" + Capacity.scaled(mostMib, perSecond) + "m",
                "-XX:MaxDirectMemorySize=256m"));
        flags.addAll(List.of(otherFlags));
        return flags;
    }

    /** The file is replaced atomically, because another node may be reading it as it starts. */
    private static void writeCompilerDirectives(Path file) throws IOException {
        String directives = "[{match: [%s], c2: {Exclude: false}}, {match: \"*.*\", c2: {Exclude: true}}]\n"
                .formatted(KERNELS.stream().collect(Collectors.joining("\", \"", "\"", "\"")));
        if (Files.notExists(file) || !Arrays.equals(directives.getBytes(UTF_8), Files.readAllBytes(file))) {
            Path draft = Files.createTempFile(file.toAbsolutePath().getParent(), "compiler", ".draft");
            Files.move(Files.writeString(draft, directives), file, StandardCopyOption.ATOMIC_MOVE);
        }
    }

    private List<String> sharedMemoryFlags(Layer layer, Directory directory) {
        return switch (layer) {
            case ORDERING, STORAGE ->
                serialHeap(
                        directory,
                        32,
                        72,
                        // These cover what Byzantine peers can make a node hold: see journal/all-bounds.md.
                        layer == Layer.ORDERING ? 512 : 384,
                        "-XX:SurvivorRatio=4",
                        // Trimming gives back the memory that the compilers used during warm-up.
                        "-XX:TrimNativeHeapInterval=15000");
            case EXECUTION -> executorMemory(directory).onSharedMachine();
        };
    }

    private List<String> ownMemoryFlags(Layer layer, Directory directory) {
        return switch (layer) {
            case ORDERING, STORAGE -> serialHeap(directory, 96, 256, 1024);
            case EXECUTION -> executorMemory(directory).onOwnMachine();
        };
    }

    private ExecutorMemory executorMemory(Directory directory) {
        return new ExecutorMemory(directory, machineMib, Runtime.getRuntime().availableProcessors());
    }

    private static List<String> extraFlags() {
        return Stream.of(System.getenv().getOrDefault(EXTRA_FLAGS, "").split("\\s+", -1))
                .filter(word -> !word.isEmpty())
                .toList();
    }
}
