package granary.testbed.bench.measure;

import granary.localnet.LocalNetwork;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.OperatorMessage;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Follows what each process uses, by asking it. The CPU time of one on this machine comes from the operating system. */
public final class UsageMeter {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);
    private static final String CPU = "cpu_millis";

    private final LocalNetwork network;
    private final Supplier<Map<String, Long>> clientMetrics;
    private final Map<NodeId, Gauges> nodes = new LinkedHashMap<>();
    private final Gauges clients = new Gauges(Usage.CLIENT, Usage.CLIENT);
    private final List<Usage.Moment> timeline = new ArrayList<>();
    private final LongAccumulator height = new LongAccumulator(Math::max, 0);
    private final ViewCount views = new ViewCount();
    private final ClockOffsets offsets = new ClockOffsets();
    private long firstHeight;
    private long firstViews;

    private record Gauges(
            String name, String layer, CounterTotals cpu, CounterTotals metrics, LongAccumulator maxRssBytes) {
        Gauges(String name, String layer) {
            this(name, layer, new CounterTotals(), new CounterTotals(), new LongAccumulator(Math::max, 0));
        }

        void readCpu(ProcessHandle process) {
            process.info()
                    .totalCpuDuration()
                    .ifPresent(time -> cpu.observe(process.pid(), Map.of(CPU, time.toMillis())));
        }
    }

    public UsageMeter(LocalNetwork network, Supplier<Map<String, Long>> clientMetrics) {
        this.network = network;
        this.clientMetrics = clientMetrics;
        for (NodeId node : network.epoch().nodes()) {
            nodes.put(node, new Gauges(node.toString(), node.layer().toString()));
        }
    }

    /** Takes the readings from which all else is counted. CPU comes last, because a dead node delays the others. */
    public void begin() {
        askAll(Optional.empty()).join();
        readAllCpu();
        all().forEach(gauges -> {
            gauges.cpu().begin();
            gauges.metrics().begin();
        });
        firstHeight = height.get();
        firstViews = views.total();
        timeline.add(moment(0));
    }

    /** Asks the nodes what a sample asks, and waits for nothing. */
    public void rehearse() {
        var _ = askAll(Optional.empty());
    }

    /** For one thread at a time, about once a second. */
    public void sample(RunClock clock) {
        readAllCpu();
        long micros = clock.micros();
        askAll(Optional.of(clock))
                .completeOnTimeout(null, 500, TimeUnit.MILLISECONDS)
                .join();
        timeline.add(moment(micros));
    }

    /** Also for just before a kill, since a dead process's CPU time cannot be read. */
    public void readCpu(NodeId node) {
        network.process(node).ifPresent(gaugesOf(node)::readCpu);
    }

    /** How much one figure has grown in all processes together, as of the last sample. For any thread. */
    public long growth(String figure) {
        return all().mapToLong(gauges -> gauges.metrics().growth(figure)).sum();
    }

    /** The greatest height that any node has reported. */
    public long height() {
        return height.get();
    }

    public List<ClockOffsets.Offset> offsets() {
        return offsets.all();
    }

    public Usage soFar(RunClock clock) {
        readAllCpu();
        long micros = clock.micros();
        List<Long> cpuMillis = all().map(gauges -> gauges.cpu().growth(CPU)).toList();
        askAll(Optional.of(clock)).join();
        Map<Gauges, Long> diskBytes = new HashMap<>();
        network.hosted()
                .forEach(node -> diskBytes.put(
                        gaugesOf(node), bytesIn(network.dataDir(node).toFile())));
        var parties = new ArrayList<Usage.Party>();
        all().forEach(gauges -> parties.add(new Usage.Party(
                gauges.name(),
                gauges.layer(),
                cpuMillis.get(parties.size()),
                gauges.maxRssBytes().get(),
                diskBytes.getOrDefault(gauges, 0L),
                gauges.metrics().growth())));
        return new Usage(
                micros / 1e6, parties, List.copyOf(timeline), height.get() - firstHeight, views.total() - firstViews);
    }

    private CompletableFuture<Void> askAll(Optional<RunClock> clock) {
        clients.metrics().observe(0, clientMetrics.get());
        clients.maxRssBytes().accumulate(ownMaxRssBytes());
        return CompletableFuture.allOf(nodes.keySet().stream()
                .filter(network::mayBeRunning)
                .map(node -> ask(node, clock)
                        // A node that is silent now counts on, and says the rest when it answers again.
                        .exceptionally(_ -> null))
                .toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<Void> ask(NodeId node, Optional<RunClock> clock) {
        long askedMicros = clock.map(RunClock::micros).orElse(0L);
        return network.operator().status(node, TIMEOUT).thenAccept(status -> {
            long pid = status.metrics().getOrDefault("process.pid", 0L);
            Long nodeMicros = status.metrics().get("process.clock_micros");
            if (clock.isPresent() && nodeMicros != null) {
                offsets.observe(node, pid, askedMicros, nodeMicros, clock.get().micros());
            }
            observe(node, pid, status);
        });
    }

    private void observe(NodeId node, long pid, OperatorMessage.Status status) {
        Gauges gauges = gaugesOf(node);
        gauges.metrics().observe(pid, status.metrics());
        if (network.isElsewhere(node)) {
            gauges.cpu().observe(pid, Map.of(CPU, gauges.metrics().latest("process.cpu_millis")));
        }
        gauges.maxRssBytes().accumulate(gauges.metrics().latest("process.max_rss_bytes"));
        height.accumulate(status.status().height());
        views.observe(gauges.metrics().latest("view"));
    }

    private void readAllCpu() {
        nodes.keySet().forEach(this::readCpu);
        clients.readCpu(ProcessHandle.current());
    }

    private Usage.Moment moment(long micros) {
        return new Usage.Moment(
                micros / 1e6,
                sums(gauges -> gauges.cpu().growth(CPU)),
                sums(gauges -> gauges.metrics().growth("sent_bytes")),
                Usage.LAYERS.stream()
                        .map(layer -> of(layer)
                                .mapToLong(gauges -> gauges.maxRssBytes().get())
                                .max()
                                .orElse(0))
                        .toList());
    }

    private List<Long> sums(ToLongFunction<Gauges> measure) {
        return Usage.LAYERS.stream()
                .map(layer -> of(layer).mapToLong(measure).sum())
                .toList();
    }

    private Stream<Gauges> of(String layer) {
        return all().filter(gauges -> gauges.layer().equals(layer));
    }

    private Stream<Gauges> all() {
        return Stream.concat(nodes.values().stream(), Stream.of(clients));
    }

    private Gauges gaugesOf(NodeId node) {
        return Objects.requireNonNull(nodes.get(node));
    }

    /** A running node deletes files meanwhile, and those count as empty. */
    private static long bytesIn(File path) {
        File[] entries = path.listFiles();
        return entries == null
                ? path.length()
                : Stream.of(entries).mapToLong(UsageMeter::bytesIn).sum();
    }

    private static long ownMaxRssBytes() {
        try (Stream<String> lines = Files.lines(Path.of("/proc/self/status"))) {
            return lines.filter(line -> line.startsWith("VmHWM:"))
                    .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
                    .sum();
        } catch (IOException e) {
            // Not Linux. The heap is most of it.
            return Runtime.getRuntime().totalMemory();
        }
    }
}
