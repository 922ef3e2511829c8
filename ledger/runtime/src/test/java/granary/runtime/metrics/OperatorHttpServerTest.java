package granary.runtime.metrics;

import static granary.runtime.Loopback.await;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.NodeStatus;
import granary.protocol.message.OperatorMessage;
import granary.protocol.port.Monitor;
import granary.protocol.verify.Fault;
import granary.runtime.Loopback;
import granary.runtime.NodeHost;
import granary.runtime.Probe;
import granary.runtime.disk.DiskFailedException;
import granary.testkit.Slow;
import io.netty.bootstrap.ServerBootstrap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

@Timeout(180)
@Slow
class OperatorHttpServerTest {
    private static final NodeId NODE = NodeId.storage(0);
    private static final InetAddress HERE = InetAddress.getLoopbackAddress();

    private final CompletableFuture<Void> thaw = new CompletableFuture<>();
    private Loopback net;
    private int port;

    @BeforeEach
    void create(@TempDir Path dir) {
        net = new Loopback(dir);
        // No test here starts that node, so its port is free.
        port = net.genesis.seat(NodeId.execution(3)).port();
    }

    @AfterEach
    void close() {
        thaw.complete(null);
        net.close();
    }

    @Test
    void metricsAppearUnderPrometheusNames() {
        Monitor monitor = serve(net.start(NODE)).nextIncarnation().host.monitor();
        IntStream.rangeClosed(1, 100).forEach(millis -> monitor.time("dispersal", millis));
        monitor.gauge("pieces_owed", 4);
        monitor.count("not.listed", 2);
        monitor.blame(NodeId.storage(2), Fault.BAD_PIECE);
        monitor.blame(new ClientId(1, 77), Fault.OVER_QUOTA);
        net.status(NODE);

        assertThat(get("/metrics").lines())
                .contains(
                        "granary_height 7.0",
                        "granary_intact_height 7.0",
                        "granary_pieces_owed 4.0",
                        "granary_batches_cut_total 0.0",
                        "granary_not_listed_total 2.0",
                        "granary_blames_total{fault=\"bad-piece\",peer=\"storage:2\"} 1.0",
                        "granary_blames_total{fault=\"over-quota\",peer=\"member:1\"} 1.0",
                        "granary_stage_duration_seconds_bucket{stage=\"dispersal\",le=\"0.025\"} 25",
                        "granary_stage_duration_seconds_sum{stage=\"dispersal\"} 5.05")
                .anyMatch(line -> line.startsWith("granary_received_bytes_total{kind=\"StatusRequest\"}"));
        assertThat(get("/ready"))
                .startsWith("HTTP/1.1 200")
                .endsWith("storage:0 is ready at height 7, and intact through that block\n");
        assertThat(get("/other")).startsWith("HTTP/1.1 404");
    }

    @Test
    void peersCannotMultiplyTheSeriesWithoutEnd() {
        Monitor monitor = serve(net.start(NODE)).nextIncarnation().host.monitor();
        IntStream.range(0, 5_000).forEach(member -> monitor.blame(new ClientId(member, 1), Fault.MALFORMED));

        assertThat(get("/metrics").lines().filter(line -> line.startsWith("granary_blames_total")))
                .hasSize(513)
                .contains("granary_blames_total{fault=\"malformed\",peer=\"others\"} 4488.0");
    }

    @Test
    void aStuckMainLoopIsToldAndSoIsItsRecovery() {
        freeze(serve(net.start(NODE)).nextIncarnation());

        assertThat(get("/health")).startsWith("HTTP/1.1 503").contains("its main loop has not answered");
        assertThat(get("/ready")).startsWith("HTTP/1.1 503");
        assertThat(get("/metrics").lines()).contains("granary_loop_responsive 0.0", "granary_healthy 0.0");
        thaw.complete(null);
        await(() -> get("/health").startsWith("HTTP/1.1 200"));
    }

    @Test
    void aDiskThatIsOutOfOrderIsTold() {
        serve(net.start(NODE, net.dataDir(NODE), _ -> {
            throw new DiskFailedException("No space left on device");
        }));

        assertThat(get("/health")).startsWith("HTTP/1.1 503").contains("is halted", "No space left");
        assertThat(get("/metrics").lines()).contains("granary_state{state=\"halted\"} 1.0");
    }

    @Test
    void aPeerThatIsFrozenOrHaltedKeepsItsLinkButDoesNotCountAsWorking() {
        Probe own = serve(net.start(NODE)).nextIncarnation();
        net.start(NodeId.storage(1)).nextIncarnation();
        Probe frozen = net.start(NodeId.storage(2)).nextIncarnation();
        net.start(NodeId.storage(3), net.dataDir(NodeId.storage(3)), _ -> {
            throw new DiskFailedException("Input/output error");
        });
        await(() -> own.ask(() -> Stream.of(1, 2, 3).map(NodeId::storage).allMatch(own.host.network()::isConnected)));
        freeze(frozen);
        net.client(0, NODE).send(NODE, new OperatorMessage.OwnState(NodeStatus.State.READY, true));

        await(() -> get("/metrics").contains("granary_layer_working_nodes{layer=\"storage\"} 2.0\n"));
        assertThat(get("/metrics").lines()).contains("granary_links{layer=\"storage\"} 3.0");
    }

    @Test
    void idleAndGarblingCallersKeepNobodyOut() throws IOException {
        serve(net.start(NODE)).nextIncarnation();
        var idlers = new ArrayList<Socket>();
        try {
            while (idlers.size() < 4 * OperatorHttpServer.MAX_CONNECTIONS) {
                idlers.add(new Socket(HERE, port));
                idlers.getLast().getOutputStream().write("GET /metr".getBytes(StandardCharsets.UTF_8));
            }
            assertThat(send("\0\1\2 nonsense\r\n\r\n")).startsWith("HTTP/1.1 400");
            assertThat(send("POST /metrics HTTP/1.1\r\n\r\n")).startsWith("HTTP/1.1 405");
            assertThat(get("/metrics")).startsWith("HTTP/1.1 200");
            assertThat(net.status(NODE).status().state()).isEqualTo(NodeStatus.State.READY);
        } finally {
            for (Socket idler : idlers) {
                idler.close();
            }
        }
    }

    @Test
    void aTakenPortStopsOnlyTheMetricsAndOnlyForAWhile() throws IOException {
        try (var _ = new ServerSocket(port, 1, HERE)) {
            net.start(NODE).host().serveOperator(new InetSocketAddress(HERE, port));
            await(() -> net.status(NODE).metrics().containsKey(OperatorHttpServer.PORT_METRIC));
            assertThat(net.metric(NODE, OperatorHttpServer.PORT_METRIC)).isZero();
        }
        await(() -> net.metric(NODE, OperatorHttpServer.PORT_METRIC) == port);
        assertThat(get("/health")).startsWith("HTTP/1.1 200");
    }

    /** A connection must arrive at just the wrong moment, so callers keep connecting while the node stops many times. */
    @Test
    void aNodeThatStopsUnderItsCallersLogsNoStackTrace() {
        var traces = new ConcurrentLinkedQueue<String>();
        var appender = new AppenderBase<ILoggingEvent>() {
            @Override
            protected void append(ILoggingEvent event) {
                if (event.getThrowableProxy() != null) {
                    traces.add(event.getFormattedMessage());
                }
            }
        };
        var logger = (Logger) LoggerFactory.getLogger(ServerBootstrap.class);
        appender.start();
        logger.addAppender(appender);
        try {
            for (int stop = 0; stop < 80 && traces.isEmpty(); stop++) {
                stopWhileCallersConnect();
            }
        } finally {
            logger.detachAppender(appender);
        }

        assertThat(traces).isEmpty();
    }

    private void stopWhileCallersConnect() {
        NodeHost host = net.start(NODE).host();
        host.serveOperator(new InetSocketAddress(HERE, port));
        var connections = new AtomicInteger();
        var stopped = new AtomicBoolean();
        try (var callers = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int caller = 0; caller < 4; caller++) {
                callers.execute(() -> {
                    while (!stopped.get()) {
                        connections.addAndGet(connectAndReset() ? 1 : 0);
                    }
                });
            }
            try {
                await(() -> connections.get() > 100);
                host.close();
            } finally {
                stopped.set(true);
            }
        }
    }

    /** A reset leaves no port waiting to be used again. */
    private boolean connectAndReset() {
        try (var socket = new Socket()) {
            socket.setSoLinger(true, 0);
            socket.connect(new InetSocketAddress(HERE, port), 100);
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private Loopback.Node serve(Loopback.Node node) {
        node.host().serveOperator(new InetSocketAddress(HERE, port));
        await(() -> net.metric(NODE, OperatorHttpServer.PORT_METRIC) == port);
        return node;
    }

    private void freeze(Probe probe) {
        var frozen = new CompletableFuture<Void>();
        probe.run(() -> {
            frozen.complete(null);
            thaw.join();
        });
        frozen.join();
    }

    private String get(String path) {
        return send("GET " + path + " HTTP/1.1\r\n\r\n");
    }

    private String send(String request) {
        try (var socket = new Socket(HERE, port)) {
            socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
            return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
