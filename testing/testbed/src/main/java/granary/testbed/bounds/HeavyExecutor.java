package granary.testbed.bounds;

import granary.protocol.crypto.Signer;
import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.Seat;
import granary.protocol.message.ClientMessage;
import granary.protocol.message.Message;
import granary.runtime.link.ConnectionHook;
import granary.runtime.link.LinkListener;
import granary.runtime.link.Links;
import granary.runtime.link.Transport;
import granary.runtime.monitor.MetricsRegistry;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntPredicate;

/**
 * A faulty executor that answers honest members' reads with whole frames that take twenty times their size once they
 * are decoded. Between reads it sends them such frames unasked, as fast as they take them.
 */
final class HeavyExecutor implements LinkListener {
    private static final long STEP_MILLIS = 200;

    private final EventLoop loop = Transport.eventLoops("heavy-executor", 1).next();
    private final Links links;
    private final IntPredicate isVictim;
    private final Set<Peer> victims = new LinkedHashSet<>();
    private final AtomicLong asked = new AtomicLong();
    private final AtomicLong unasked = new AtomicLong();

    HeavyExecutor(Genesis genesis, Signer key, IntPredicate isVictim) {
        this.isVictim = isVictim;
        links = new Links(loop, genesis, key, Runnable::run, ConnectionHook.NONE, new MetricsRegistry(), this);
    }

    /** Waits until the port is free, since the relay of handshakes has it first. */
    void listen(NodeId self, Seat seat) {
        while (!tryListen(self, seat)) {
            LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
        }
        loop.execute(() -> links.open(_ -> false));
        var _ = loop.scheduleWithFixedDelay(this::sendUnasked, 0, STEP_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Prints what it has sent, and returns whether that was anything. */
    boolean report() {
        System.out.printf("The faulty executor sent %,d heavy replies, and %,d unasked%n", asked.get(), unasked.get());
        return unasked.get() > 0;
    }

    @Override
    public void connected(Peer peer) {
        if (peer instanceof ClientId client && isVictim.test(client.member())) {
            victims.add(peer);
        }
    }

    @Override
    public void disconnected(Peer peer) {
        victims.remove(peer);
    }

    @Override
    public void received(Peer sender, Message message) {
        switch (message) {
            case ClientMessage.Lookup lookup -> answer(sender, lookup.request());
            case ClientMessage.Read read -> answer(sender, read.request());
            default -> {}
        }
    }

    private boolean tryListen(NodeId self, Seat seat) {
        try {
            links.listen(self, new InetSocketAddress(seat.host(), seat.port()));
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private void answer(Peer reader, long request) {
        if (victims.contains(reader) && links.hasRoom(reader)) {
            links.send(reader, HeavyJunk.found(request));
            asked.incrementAndGet();
        }
    }

    private void sendUnasked() {
        List<Peer> withRoom = victims.stream().filter(links::hasRoom).toList();
        links.sendToAll(withRoom, HeavyJunk.found(Long.MAX_VALUE));
        unasked.addAndGet(withRoom.size());
    }
}
