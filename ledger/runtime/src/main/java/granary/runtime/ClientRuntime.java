package granary.runtime;

import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.port.Host;
import granary.protocol.port.Machine;
import granary.runtime.link.Transport;
import io.netty.channel.EventLoopGroup;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The event loops and worker threads on which any number of clients run. They do not keep the process alive. The
 * clients of one member tell each other of new epochs. The runtime is safe to share between threads.
 */
public final class ClientRuntime implements AutoCloseable {
    private final EventLoopGroup loops;
    private final WorkerPools pools;
    private final Set<HostedClient<?>> clients;
    private final AtomicBoolean closed;
    private final ClientHooks hooks;

    public ClientRuntime(int threads) {
        loops = Transport.eventLoops("client", threads);
        pools = WorkerPools.forClients(threads);
        clients = ConcurrentHashMap.newKeySet();
        closed = new AtomicBoolean();
        hooks = ClientHooks.NONE;
        SignatureWarmUp.start();
    }

    private ClientRuntime(ClientRuntime shared, ClientHooks hooks) {
        loops = shared.loops;
        pools = shared.pools;
        clients = shared.clients;
        closed = shared.closed;
        this.hooks = hooks;
    }

    /** Returns a view of this runtime whose clients have these hooks. Closing either closes both. */
    public ClientRuntime with(ClientHooks hooks) {
        return new ClientRuntime(this, hooks);
    }

    /**
     * Starts a machine that keeps links to the chosen nodes. The factory runs on the machine's thread.
     *
     * @param clientKey the key that genesis pins for a member's clients
     */
    public <M extends Machine> HostedClient<M> host(
            Epoch epoch, Signer clientKey, Predicate<NodeId> dialed, Function<Host, M> factory) {
        return host(DirectorySource.of(epoch), clientKey, dialed, factory);
    }

    /** Does as the other form, from a directory. The machine begins in that directory's epoch, and is taken into each later one. */
    public <M extends Machine> HostedClient<M> host(
            DirectorySource source, Signer clientKey, Predicate<NodeId> dialed, Function<Host, M> factory) {
        var client = new HostedClient<M>(loops.next(), pools, source, clientKey, hooks);
        clients.add(client);
        var _ = client.ended().whenComplete((_, _) -> clients.remove(client));
        client.begin(dialed, factory, () -> clients.forEach(other -> other.learnFrom(client)));
        clients.forEach(client::learnFrom);
        if (closed.get()) {
            client.close();
        }
        return client;
    }

    /** Closes the runtime and all its clients, including any that are made later. */
    @Override
    public void close() {
        closed.set(true);
        clients.forEach(HostedClient::close);
        loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).addListener(_ -> pools.close());
    }
}
