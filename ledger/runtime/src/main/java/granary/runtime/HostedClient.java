package granary.runtime;

import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.ReleaseTooOldException;
import granary.protocol.membership.ClientMembership;
import granary.protocol.membership.Directory;
import granary.protocol.membership.Roster;
import granary.protocol.message.Message;
import granary.protocol.port.Host;
import granary.protocol.port.Machine;
import granary.runtime.link.LinkListener;
import granary.runtime.link.Links;
import granary.runtime.link.OtherReleases;
import granary.runtime.monitor.MetricsRegistry;
import io.netty.channel.EventLoop;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A client's state machine, running on a {@link ClientRuntime}. It is safe to share between threads. */
public final class HostedClient<M extends Machine> implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(HostedClient.class);

    private final EventLoop loop;
    private final ClientHooks hooks;
    private final Incarnation incarnation;
    private final Links links;
    private final DirectorySource source;
    private final PublicKey clientKey;
    private final DirectoryStore store;
    private final MetricsRegistry metrics = new MetricsRegistry();
    private final CompletableFuture<Void> ended = new CompletableFuture<>();
    private final AtomicBoolean ending = new AtomicBoolean();
    private @Nullable M machine;
    /** The membership machine, which holds the machine itself or a hook's wrapper of it. */
    private @Nullable ClientMembership outermost;

    HostedClient(EventLoop loop, WorkerPools pools, DirectorySource source, Signer clientKey, ClientHooks hooks) {
        this.loop = loop;
        this.hooks = hooks;
        this.source = source;
        this.clientKey = clientKey.publicKey();
        incarnation = new Incarnation(loop, pools, this::end);
        var roster = Roster.ofClient(source.directory(), clientKey.publicKey());
        links = new Links(loop, roster, clientKey, pools.handshakes(), hooks.connections(), metrics, new Listener());
        store = new DirectoryStore(source.file(), roster, links);
    }

    /**
     * Runs the event on the machine's thread, after those posted before it. The event is dropped if the machine has
     * ended.
     */
    public void post(Consumer<M> event) {
        incarnation.execute(() -> event.accept(Objects.requireNonNull(machine)));
    }

    public SortedMap<String, Long> metrics() {
        return metrics.snapshot();
    }

    /** The newest directory that the client has stored. */
    public Directory directory() {
        return links.roster().directory();
    }

    public OtherReleases otherReleases() {
        return links.otherReleases();
    }

    public Optional<String> refusal() {
        return links.refusal();
    }

    public boolean isRefusedBy(NodeId node) {
        return links.isRefusedBy(node);
    }

    public boolean isKeyRefused() {
        return links.isKeyRefused();
    }

    /** Completes on the machine's thread after its last event: exceptionally if it, or one of its tasks, threw. */
    public CompletableFuture<Void> ended() {
        return ended;
    }

    /** Ends the client without waiting for it to stop. */
    @Override
    public void close() {
        end(null);
    }

    /** A client that dials only one layer would never hear of an epoch that replaced all of it while the links were down. */
    void learnFrom(HostedClient<?> other) {
        if (other.clientKey.equals(clientKey)) {
            offer(other::directory);
        }
    }

    void offer(Supplier<Directory> verified) {
        incarnation.execute(() -> {
            if (outermost != null) {
                outermost.offer(verified.get());
            }
        });
    }

    void begin(Predicate<NodeId> dialed, Function<Host, M> factory, Runnable learnt) {
        incarnation.execute(() -> {
            Epoch epoch = source.directory().epoch();
            outermost = new ClientMembership(
                    incarnation.host(links, metrics, epoch),
                    store.openFor(incarnation, learnt),
                    clientKey,
                    inner -> hooks.wrap(inner, host -> {
                        machine = factory.apply(host);
                        return machine;
                    }));
            outermost.start();
            links.open(dialed, source.contacts());
        });
    }

    /** The process belongs to the member's application, so a broken client ends only itself. */
    private void end(@Nullable Throwable failure) {
        incarnation.end();
        if (!ending.compareAndSet(false, true)) {
            return;
        }
        try {
            loop.execute(() -> finish(failure));
        } catch (RejectedExecutionException runtimeClosed) {
            ended.complete(null);
        }
    }

    private void finish(@Nullable Throwable failure) {
        links.close();
        if (failure == null) {
            ended.complete(null);
        } else if (failure instanceof ReleaseTooOldException) {
            LOG.error("a client stops, because {}", failure.getMessage());
            ended.completeExceptionally(failure);
        } else {
            LOG.error(
                    "a client stops, because it can no longer trust its own state. Keep this log for a report, and restart the program",
                    failure);
            ended.completeExceptionally(failure);
        }
    }

    private void tell(Consumer<Machine> event) {
        incarnation.attempt(() -> event.accept(Objects.requireNonNull(outermost)));
    }

    private final class Listener implements LinkListener {
        @Override
        public void connected(Peer peer) {
            tell(client -> client.connected(peer));
        }

        @Override
        public void disconnected(Peer peer) {
            tell(client -> client.disconnected(peer));
        }

        @Override
        public void received(Peer sender, Message message) {
            tell(client -> Incarnation.deliver(client, sender, message));
        }
    }
}
