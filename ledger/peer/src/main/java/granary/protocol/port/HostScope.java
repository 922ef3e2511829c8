package granary.protocol.port;

import granary.protocol.genesis.Peer;
import granary.protocol.message.Message;
import java.util.Collection;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Gives a host to a part of a machine that ends before the machine does, as at the end of an epoch. Once the scope is
 * closed, that part's timers and tasks report nothing, and whatever it sends is dropped. A disk's callbacks still come.
 */
public final class HostScope {
    private final Host outer;
    private final Host scoped;
    private boolean closed;

    public HostScope(Host outer) {
        this.outer = outer;
        var ports = new Ports();
        scoped = new Host(ports, ports, ports, outer.monitor(), outer.random(), outer.membership());
    }

    public Host host() {
        return scoped;
    }

    public void close() {
        closed = true;
    }

    private void ifOpen(Runnable action) {
        if (!closed) {
            action.run();
        }
    }

    private final class Ports implements Clock, Network, Workers {
        @Override
        public long wallMillis() {
            return outer.clock().wallMillis();
        }

        @Override
        public long steadyMillis() {
            return outer.clock().steadyMillis();
        }

        @Override
        public Clock.Timer after(long delayMillis, Runnable event) {
            return outer.clock().after(delayMillis, () -> ifOpen(event));
        }

        @Override
        public void send(Peer to, Message message) {
            ifOpen(() -> outer.network().send(to, message));
        }

        @Override
        public void sendToAll(Collection<? extends Peer> peers, Message message) {
            ifOpen(() -> outer.network().sendToAll(peers, message));
        }

        @Override
        public boolean isConnected(Peer peer) {
            return outer.network().isConnected(peer);
        }

        @Override
        public boolean isDrained(Peer peer) {
            return outer.network().isDrained(peer);
        }

        @Override
        public boolean hasRoom(Peer peer) {
            return outer.network().hasRoom(peer);
        }

        @Override
        public void unwanted(Peer sender) {
            outer.network().unwanted(sender);
        }

        @Override
        public <T> void run(Supplier<T> task, Consumer<T> done) {
            outer.workers().run(task, result -> ifOpen(() -> done.accept(result)));
        }

        @Override
        public <T> void runBriefly(Supplier<T> task, Consumer<T> done) {
            outer.workers().runBriefly(task, result -> ifOpen(() -> done.accept(result)));
        }

        @Override
        public Parallel parallel() {
            return outer.workers().parallel();
        }

        @Override
        public boolean isCrowded() {
            return outer.workers().isCrowded();
        }

        @Override
        public <T> void runInBackground(Supplier<T> task, Consumer<T> done) {
            outer.workers().runInBackground(task, result -> ifOpen(() -> done.accept(result)));
        }
    }
}
