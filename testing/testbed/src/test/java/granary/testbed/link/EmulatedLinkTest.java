package granary.testbed.link;

import static org.assertj.core.api.Assertions.assertThat;

import granary.localnet.LocalNetwork;
import granary.localnet.NetworkPlan;
import granary.protocol.codec.Bytes;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ClientMessage.Submit;
import granary.protocol.message.Message;
import granary.runtime.NodeFiles;
import granary.runtime.link.LinkListener;
import granary.runtime.link.Links;
import granary.runtime.link.Transport;
import granary.runtime.monitor.MetricsRegistry;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The runtime's own links, with TLS and real sockets. A busy machine only makes things later, so no test bounds a time from above. */
@Timeout(60)
class EmulatedLinkTest {
    private static final int MESSAGE_BYTES = 50_000;

    /** 50 ms for each message. */
    private static final LinkConditions SLOW = LinkConditions.parse("0:8");

    private final List<End> ends = new ArrayList<>();
    private LocalNetwork network;
    private End hub;
    private End first;
    private End second;

    private record Arrival(Peer sender, long number, long nanos) {}

    @BeforeEach
    void connect(@TempDir Path dir) throws IOException, InterruptedException {
        network = LocalNetwork.create(dir, new NetworkPlan(NetworkPlan.Size.SMALL, 1, 1, NetworkPlan.Signing.SHARED));
        hub = new End(0);
        first = new End(1);
        second = new End(2);
        hub.connections.acquire(2);
        first.connections.acquire();
        second.connections.acquire();
    }

    @AfterEach
    void close() {
        ends.forEach(End::close);
        network.close();
    }

    @Test
    void onlyWhatTheNodeSendsIsHeldAndNothingOvertakesWhenTheDelayEnds() throws InterruptedException {
        hub.set(LinkConditions.PERFECT.delayedBy(1000));
        long startNanos = System.nanoTime();
        hub.send(first, 1);
        hub.awaitFlush();
        first.send(hub, 1);
        hub.arrivals.take();
        assertThat(first.arrivals).isEmpty();

        hub.set(LinkConditions.PERFECT);
        hub.send(first, 1);

        List<Arrival> arrivals = first.take(2);
        assertThat(arrivals).extracting(Arrival::number).containsExactly(0L, 1L);
        assertThat(millisBetween(startNanos, arrivals.getFirst())).isGreaterThanOrEqualTo(1000);
    }

    @Test
    void whatANodeSendsSharesOneRateFairly() throws InterruptedException {
        hub.set(SLOW);
        long startNanos = System.nanoTime();
        hub.onLoop(() -> {
            hub.send(first, 20);
            hub.send(second, 10);
        });

        List<Arrival> toFirst = first.take(20);
        Arrival lastToSecond = second.take(10).getLast();
        assertThat(millisBetween(startNanos, toFirst.getLast())).isGreaterThanOrEqualTo(30 * 50);
        assertThat(millisBetween(startNanos, lastToSecond)).isGreaterThanOrEqualTo(19 * 50);
        assertThat(lastToSecond.nanos()).isLessThan(toFirst.getLast().nanos());
    }

    @Test
    void whatANodeReceivesSharesOneRateFairly() throws InterruptedException {
        hub.set(SLOW);
        long startNanos = System.nanoTime();
        first.send(hub, 20);
        second.send(hub, 5);

        Arrival last = hub.take(25).getLast();
        assertThat(millisBetween(startNanos, last)).isGreaterThanOrEqualTo(25 * 50);
        assertThat(last.sender()).isEqualTo(first.self);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSlowLinkAtEitherEndFillsTheSendersOutbox(boolean atSender) throws InterruptedException {
        End slow = atSender ? hub : first;
        slow.set(SLOW);
        hub.send(first, 70);

        List<Arrival> arrivals = first.take(10);
        long unsentBytes =
                hub.loops.submit(hub.links::unsentBytes).syncUninterruptibly().getNow();
        long arrivedBytes = (10L + first.arrivals.size()) * MESSAGE_BYTES;
        assertThat(70 * MESSAGE_BYTES - unsentBytes - arrivedBytes)
                .as("bytes on their way")
                .isLessThan(1 << 20);

        slow.set(LinkConditions.PERFECT);
        arrivals.addAll(first.take(60));
        assertThat(arrivals)
                .extracting(Arrival::number)
                .isEqualTo(LongStream.range(0, 70).boxed().toList());
    }

    private static long millisBetween(long startNanos, Arrival arrival) {
        return (arrival.nanos() - startNanos) / 1_000_000;
    }

    /** A storage node's links and nothing else. All but the first dial the first. */
    private final class End implements LinkListener {
        final NodeId self;
        final EventLoopGroup loops = Transport.eventLoops("end", 1);
        final Links links;
        final Semaphore connections = new Semaphore(0);
        final BlockingQueue<Arrival> arrivals = new LinkedBlockingQueue<>();
        private long sent;

        End(int index) throws IOException {
            self = NodeId.storage(index);
            Path dataDir = network.dataDir(self);
            set(LinkConditions.PERFECT);
            var signer = NodeFiles.signer(dataDir.resolveSibling("key"));
            links = new Links(
                    loops.next(),
                    network.genesis(),
                    signer,
                    Runnable::run,
                    LinkFile.hookFor(dataDir),
                    new MetricsRegistry(),
                    this);
            ends.add(this);
            links.listen(
                    self,
                    new InetSocketAddress(
                            network.genesis().seat(self).host(),
                            network.genesis().seat(self).port()));
            onLoop(() -> links.open(node -> index > 0 && node.equals(NodeId.storage(0))));
        }

        void set(LinkConditions conditions) {
            LinkFile.write(network.dataDir(self), conditions);
        }

        void onLoop(Runnable step) {
            loops.execute(step);
        }

        void send(End to, int messages) {
            onLoop(() -> {
                for (int i = 0; i < messages; i++) {
                    byte[] numbered =
                            ByteBuffer.allocate(MESSAGE_BYTES).putLong(sent++).array();
                    links.send(to.self, new Submit(List.of(Bytes.wrap(numbered))));
                }
            });
        }

        /** Sending is one task on the loop, and it queues the flush as a second. */
        void awaitFlush() {
            loops.submit(() -> {}).syncUninterruptibly();
            loops.submit(() -> {}).syncUninterruptibly();
        }

        List<Arrival> take(int messages) throws InterruptedException {
            var taken = new ArrayList<Arrival>();
            while (taken.size() < messages) {
                taken.add(arrivals.take());
            }
            return taken;
        }

        void close() {
            onLoop(links::close);
            loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        }

        @Override
        public void connected(Peer peer) {
            connections.release();
        }

        @Override
        public void disconnected(Peer peer) {}

        @Override
        public void received(Peer sender, Message message) {
            long number = ByteBuffer.wrap(
                            ((Submit) message).transactions().getFirst().array())
                    .getLong();
            arrivals.add(new Arrival(sender, number, System.nanoTime()));
        }
    }
}
