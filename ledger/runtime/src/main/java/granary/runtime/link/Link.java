package granary.runtime.link;

import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.Peer;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.security.cert.Certificate;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * One connection to an authenticated peer. Once the peer has used its time slice on the event loop, its remaining input
 * waits and its socket is not read. That backpressure keeps a flood in the sender's own queue.
 */
final class Link extends ChannelInboundHandlerAdapter {
    /** How a connection came about. */
    enum Origin {
        ACCEPTED,
        /** This end dialed it, as the one that keeps this link up. */
        DIALED,
        /** This end dialed it only because the other, which should have, has not. */
        INTRODUCTION,
        /** This end dialed an address without knowing who would answer. Anybody there could be relaying it, so it is kept only briefly. */
        CHANCE
    }

    private final Links links;
    private final PublicKey key;
    private final Origin origin;
    private final long openedNanos = System.nanoTime();
    private final Channel channel;
    private final PeerQuota quota;
    private final LinkScheduler turns;
    private final FrameReader reader;
    private final SendQueue sendQueue;
    private final Queue<ByteBuf> unread = new ArrayDeque<>();
    private final LinkLiveness liveness = new LinkLiveness();
    private final boolean hasSignals;
    private final Certificate certificate;
    private long heardNanos = openedNanos;
    private Peer peer;
    private boolean hasHeard;
    private boolean resting;
    private boolean closed;

    Link(
            Links links,
            PublicKey key,
            Peer peer,
            Origin origin,
            Channel channel,
            PeerQuota quota,
            LinkScheduler turns,
            int maxFrameBytes) {
        this.links = links;
        this.key = key;
        this.peer = peer;
        this.origin = origin;
        this.channel = channel;
        this.quota = quota;
        this.turns = turns;
        reader = new FrameReader(maxFrameBytes, quota);
        sendQueue = new SendQueue(channel, quota);
        hasSignals = links.tls().hasSignals(channel.pipeline().get(SslHandler.class));
        certificate = Tls.peerCertificateOf(channel);
        quota.connected();
    }

    /** Closes the socket without TLS's close_notify, which would wait for a peer that may not be reading. */
    static void abort(Channel channel) {
        ChannelHandlerContext tls = channel.pipeline().firstContext();
        var _ = tls == null ? channel.close() : tls.close();
    }

    /**
     * Closes a client's connection, and tells it that its member has too many. TLS's close_notify says so, since no link ends
     * with one otherwise, and a client of release 0.4 takes it for any other end.
     */
    static void closeForWantOfRoom(Channel channel) {
        var _ = channel.pipeline().get(SslHandler.class).closeOutbound().addListener(_ -> abort(channel));
        var _ = abortAfter(channel, Duration.ofSeconds(1));
    }

    /** Returns what calls this off. */
    static Runnable abortAfter(Channel channel, Duration delay) {
        Future<?> due = channel.eventLoop().schedule(() -> abort(channel), delay.toMillis(), TimeUnit.MILLISECONDS);
        channel.closeFuture().addListener(_ -> due.cancel(false));
        return () -> due.cancel(false);
    }

    Peer peer() {
        return peer;
    }

    PublicKey key() {
        return key;
    }

    Origin origin() {
        return origin;
    }

    Certificate certificate() {
        return certificate;
    }

    /** Whether the peer knows {@link LinkSignal}s. If not, only TCP tells whether the link lives. */
    boolean hasSignals() {
        return hasSignals;
    }

    long unansweredMillis() {
        return liveness.unansweredMillis();
    }

    /** Queues a message's frame, which the caller flushes. Returns false if it was dropped. */
    boolean offer(byte[] frame) {
        boolean queued = sendQueue.offer(frame);
        if (queued) {
            liveness.sent(true);
        }
        return queued;
    }

    void signal(LinkSignal signal) {
        if (hasSignals && sendQueue.offer(signal.frame())) {
            liveness.sent(signal != LinkSignal.ALIVE);
            sendQueue.flush();
        }
    }

    /** Has the peer show that it lives, unless it owes an answer already. */
    void ping() {
        if (!liveness.isAwaiting()) {
            signal(LinkSignal.PING);
        }
    }

    /** Call this every {@link LinkLiveness#CHECK_MILLIS}. */
    void checkLiveness() {
        if (!hasSignals || closed) {
            return;
        }
        switch (liveness.check(resting || !unread.isEmpty())) {
            case NOTHING -> {}
            case ANSWER -> signal(LinkSignal.ALIVE);
            case PING -> ping();
            case CLOSE -> {
                links.warn(
                        LinkFailure.DEAD_LINKS,
                        () -> "dropped the link to %s, which has not answered for %d s"
                                .formatted(peer, unansweredMillis() / 1000));
                close();
            }
        }
    }

    Duration age() {
        return Duration.ofNanos(System.nanoTime() - openedNanos);
    }

    /** The time since its last whole frame. Input that only waits for its turn does not count as silence. */
    Duration silence() {
        return unread.isEmpty() ? Duration.ofNanos(System.nanoTime() - heardNanos) : Duration.ZERO;
    }

    void rename(Peer name, int maxFrameBytes) {
        peer = name;
        reader.setMaxFrameBytes(maxFrameBytes);
    }

    void closeAfter(Duration delay) {
        var _ = abortAfter(channel, delay);
    }

    PeerQuota quota() {
        return quota;
    }

    SendQueue sendQueue() {
        return sendQueue;
    }

    void close() {
        if (closed) {
            return;
        }
        closed = true;
        unread.forEach(this::release);
        unread.clear();
        reader.clear();
        sendQueue.clear();
        quota.disconnected();
        abort(channel);
        links.closed(this);
    }

    /**
     * Once the peer has hung up, Netty reads its socket to the end even while the link waits for its turn. So what waits
     * here is charged to the peer, and the limit on all peers together is applied before the next socket is read.
     */
    @Override
    public void channelRead(ChannelHandlerContext context, Object decrypted) {
        var bytes = (ByteBuf) decrypted;
        liveness.heard();
        if (!hasHeard) {
            hasHeard = true;
            links.refusals().remove(key);
        }
        if (closed) {
            bytes.release();
        } else if (quota.tryHold(bytes.capacity())) {
            unread.add(bytes);
            links.makeRoomIfDue();
        } else {
            bytes.release();
            drop("it has too much in transit");
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (hasUnread()) {
            turns.offer(this);
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof SslCloseCompletionEvent closing && closing.isSuccess()) {
            links.refusals().add(key, Refusals.Reason.NO_ROOM);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        close();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        // A plain I/O error is normal when a peer is killed, so it is not logged.
        if (!(cause instanceof IOException)) {
            links.warn(
                    LinkFailure.DROPPED_LINKS,
                    () -> "dropped the link to " + peer + ": "
                            + cause.getClass().getSimpleName());
        }
        close();
    }

    /** Nothing is read or delivered for this long. */
    void rest(long millis) {
        if (millis > 0 && !resting) {
            resting = true;
            setReading(false);
            var _ = channel.eventLoop().schedule(this::endRest, millis, TimeUnit.MILLISECONDS);
        }
    }

    /** Whether input is waiting for a turn. */
    boolean hasUnread() {
        return !resting && !unread.isEmpty();
    }

    void setReading(boolean reading) {
        channel.config().setAutoRead(reading && !resting);
    }

    /** Delivers messages until none is unread or the deadline has passed. The last message may overrun the deadline. */
    void deliverUntil(long endNanos) {
        try {
            while (hasUnread()) {
                deliverNext();
                if (System.nanoTime() - endNanos >= 0) {
                    break;
                }
            }
        } catch (RuntimeException | Error e) {
            // Outside the pipeline, an exception would vanish and leave every link that waits for a turn unread.
            channel.pipeline().fireExceptionCaught(e);
        }
    }

    private void endRest() {
        resting = false;
        if (!closed) {
            turns.offer(this);
        }
    }

    private void deliverNext() {
        byte[] frame;
        try {
            frame = reader.next(unread.element());
        } catch (MalformedException e) {
            drop(String.valueOf(e.getMessage()));
            return;
        }
        if (!unread.element().isReadable()) {
            release(unread.remove());
        }
        LinkSignal signal = frame != null && hasSignals ? LinkSignal.in(frame) : null;
        if (signal != LinkSignal.ALIVE) {
            liveness.owe();
        }
        if (frame == null) {
            return;
        }
        heardNanos = System.nanoTime();
        if (signal == null) {
            links.received(peer, frame);
        } else {
            links.signalled(this, signal);
        }
    }

    private void drop(String reason) {
        links.warn(LinkFailure.DROPPED_LINKS, () -> "dropped the link to " + peer + ": " + reason);
        close();
    }

    private void release(ByteBuf bytes) {
        quota.release(bytes.capacity());
        bytes.release();
    }
}
