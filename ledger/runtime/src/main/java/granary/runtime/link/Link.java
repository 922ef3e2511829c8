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
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * One connection to an authenticated peer. Once the peer has used its time slice on the event loop, its remaining input
 * waits, and its socket is soon no longer read. That backpressure keeps a flood in the sender's own queue.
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

    /** Pausing a socket and resuming it take two system calls, so a few small messages may wait without that. */
    private static final int PAUSE_BYTES = 8 << 10;

    /** Roughly what the smallest buffer of waiting input takes. */
    private static final int LEAST_UNREAD_BYTES = 256;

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
    private @Nullable ByteBuf justRead;
    private int unreadBytes;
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

    /** Queues a message's frame. Returns false if it was dropped. */
    boolean offer(byte[] frame) {
        return offer(frame, true);
    }

    void signal(LinkSignal signal) {
        if (hasSignals) {
            var _ = offer(signal.frame(), signal != LinkSignal.ALIVE);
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
        justRead = null;
        unread.forEach(this::release);
        unread.clear();
        reader.clear();
        sendQueue.clear();
        quota.disconnected();
        abort(channel);
        links.closed(this);
    }

    /** Netty's handler is still at work when a connection becomes a link, so it is replaced only in the loop's next round. */
    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        Runnable takeOver = () -> {
            if (!closed && channel.isActive()) {
                sendQueue.open(TlsRecords.takeOver(context.pipeline()));
            }
        };
        var _ = channel.eventLoop().schedule(takeOver, 0, TimeUnit.NANOSECONDS);
    }

    /** The buffer is the loop's, so whatever is not delivered at once is copied. */
    @Override
    public void channelRead(ChannelHandlerContext context, Object decrypted) {
        var bytes = (ByteBuf) decrypted;
        liveness.heard();
        if (!hasHeard) {
            hasHeard = true;
            links.refusals().remove(key);
        }
        try {
            if (!closed && !resting && unread.isEmpty() && bytes.isReadable()) {
                justRead = bytes;
                turns.offer(this);
            }
            if (!closed && bytes.isReadable()) {
                keep(bytes);
            }
            links.makeRoomIfDue();
        } finally {
            justRead = null;
            bytes.release();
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
        if (!(cause instanceof IOException) || cause instanceof SSLException) {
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
            channel.config().setAutoRead(false);
            var _ = channel.eventLoop().schedule(this::endRest, millis, TimeUnit.MILLISECONDS);
        }
    }

    /** Whether input is waiting for a turn. */
    boolean hasUnread() {
        return !resting && (justRead != null || !unread.isEmpty());
    }

    void resumeReading() {
        channel.config().setAutoRead(!resting);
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

    private boolean offer(byte[] frame, boolean needsAnswer) {
        boolean isFirst = sendQueue.isEmpty();
        if (!sendQueue.offer(frame)) {
            return false;
        }
        liveness.sent(needsAnswer);
        if (isFirst) {
            links.flushSoon(sendQueue);
        }
        return true;
    }

    /**
     * Once the peer has hung up, Netty reads its socket to the end even while the link waits for its turn. So what waits
     * here is charged to the peer, and the limit on all peers together is applied before the next socket is read.
     */
    private void keep(ByteBuf bytes) {
        int capacity = Math.max(bytes.readableBytes(), LEAST_UNREAD_BYTES);
        if (!quota.tryHold(capacity)) {
            drop("it has too much in transit");
            return;
        }
        unread.add(channel.alloc().directBuffer(capacity, capacity).writeBytes(bytes));
        unreadBytes += capacity;
        if (unreadBytes >= PAUSE_BYTES) {
            channel.config().setAutoRead(false);
        }
    }

    private void endRest() {
        resting = false;
        if (!closed) {
            turns.offer(this);
        }
    }

    private void deliverNext() {
        ByteBuf bytes = justRead != null ? justRead : unread.element();
        byte[] frame;
        try {
            frame = reader.next(bytes);
        } catch (MalformedException e) {
            drop(String.valueOf(e.getMessage()));
            return;
        }
        if (!bytes.isReadable()) {
            if (justRead != null) {
                justRead = null;
            } else {
                release(unread.remove());
            }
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
            links.received(this, frame);
        } else {
            links.signalled(this, signal);
        }
    }

    private void drop(String reason) {
        links.warn(LinkFailure.DROPPED_LINKS, () -> "dropped the link to " + peer + ": " + reason);
        close();
    }

    private void release(ByteBuf bytes) {
        unreadBytes -= bytes.capacity();
        quota.release(bytes.capacity());
        bytes.release();
    }
}
