package granary.testbed.bounds;

import granary.localnet.LocalNetwork;
import granary.localnet.NodeReport;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Keeps the highest value that each metric has had in each layer. It is safe to share between threads. */
final class NodeSampler {
    private static final int PAGE_TIMEOUT_MILLIS = 2000;
    private static final List<String> SHOWN = List.of(
            "ids_in_window", "register_records", "lag_blocks", "pool", "unordered_weight", "view", "sealed_height");

    private final LocalNetwork network;
    private final List<NodeId> nodes;
    private final Map<Layer, SortedMap<String, Long>> peaks = new ConcurrentSkipListMap<>();

    NodeSampler(LocalNetwork network, List<NodeId> nodes) {
        this.network = network;
        this.nodes = nodes;
    }

    long highest(Layer layer, String metric) {
        return peaks.getOrDefault(layer, new TreeMap<>()).getOrDefault(metric, 0L);
    }

    void report() {
        peaks.forEach((layer, figures) -> System.out.println("Highest figures in " + layer + ": " + figures));
    }

    void keepSampling() {
        for (int round = 0; ; round++) {
            var now = new TreeMap<String, Long>();
            for (NodeReport report : network.status(nodes, Duration.ofSeconds(2))) {
                SortedMap<String, Long> highest =
                        peaks.computeIfAbsent(report.node().layer(), _ -> new ConcurrentSkipListMap<>());
                highest.merge("link_queue_bytes", unsentBytes(report), Math::max);
                report.metrics().forEach((name, value) -> {
                    highest.merge(name, value, Math::max);
                    if (SHOWN.contains(name)) {
                        now.merge(name, value, Math::max);
                    }
                });
            }
            if (round % 10 == 0) {
                System.err.println(Instant.now() + " " + now);
            }
            LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
        }
    }

    /** Only the page of metrics has this figure. */
    private long unsentBytes(NodeReport report) {
        String name = "granary_link_queue_bytes ";
        Optional<String> url = report.metricsUrl();
        if (url.isEmpty()) {
            return 0;
        }
        try (InputStream page = open(url.get())) {
            return new String(page.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> line.startsWith(name))
                    .mapToLong(line -> (long) Double.parseDouble(line.substring(name.length())))
                    .sum();
        } catch (IOException unanswered) {
            return 0;
        }
    }

    /** A node that is paused accepts the connection and never answers. */
    private static InputStream open(String url) throws IOException {
        URLConnection connection = URI.create(url).toURL().openConnection();
        connection.setConnectTimeout(PAGE_TIMEOUT_MILLIS);
        connection.setReadTimeout(PAGE_TIMEOUT_MILLIS);
        return connection.getInputStream();
    }
}
