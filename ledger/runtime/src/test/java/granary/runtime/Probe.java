package granary.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.Peer;
import granary.protocol.message.Message;
import granary.protocol.message.NodeStatus;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.port.NodeMachine;
import granary.protocol.port.Writes;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A machine that notes what happens to it, and does on its own thread whatever a test asks. */
public final class Probe implements NodeMachine {
    public record Received(Peer sender, Message message) {}

    public final Host host;
    public final Disk disk;
    public final BlockingQueue<Received> received = new LinkedBlockingQueue<>();
    public final BlockingQueue<Peer> connected = new LinkedBlockingQueue<>();
    public final BlockingQueue<Peer> disconnected = new LinkedBlockingQueue<>();
    public volatile Consumer<Received> onReceive = received::add;
    private final Consumer<Probe> started;

    Probe(Host host, Disk disk, Consumer<Probe> started) {
        this.host = host;
        this.disk = disk;
        this.started = started;
    }

    public static <T> T next(BlockingQueue<T> queue) {
        try {
            T next = queue.poll(Loopback.TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
            assertThat(next).as("the next event").isNotNull();
            return next;
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    public void run(Runnable event) {
        host.workers().run(() -> event, Runnable::run);
    }

    public <T> T ask(Supplier<T> question) {
        var answer = new LinkedBlockingQueue<T>();
        run(() -> answer.add(question.get()));
        return next(answer);
    }

    public void send(Peer to, Message message) {
        ask(() -> {
            host.network().send(to, message);
            return message;
        });
    }

    public void sync(Writes writes) {
        var durable = new LinkedBlockingQueue<Writes>();
        run(() -> disk.sync(writes, () -> durable.add(writes)));
        next(durable);
    }

    public Received nextReceived() {
        return next(received);
    }

    public Peer nextConnected() {
        return next(connected);
    }

    @Override
    public void start() {
        started.accept(this);
    }

    @Override
    public void receive(Peer sender, Message message) {
        onReceive.accept(new Received(sender, message));
    }

    @Override
    public void connected(Peer peer) {
        connected.add(peer);
    }

    @Override
    public void disconnected(Peer peer) {
        disconnected.add(peer);
    }

    @Override
    public NodeStatus status() {
        return NodeStatus.verifiedAt(7);
    }
}
