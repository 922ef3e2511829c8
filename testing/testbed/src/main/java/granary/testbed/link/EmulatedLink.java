package granary.testbed.link;

import granary.runtime.link.ConnectionHook;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The link of one node or member. It has no thread, and runs on the one event loop that all its connections use. */
public final class EmulatedLink implements ConnectionHook {
    /** The link wakes its loop at most once in this time, and takes that much work in advance. */
    private static final long TICK_NANOS = 1_000_000;

    /** Left to itself, Linux lets a loopback connection hold many megabytes, which would hide a slow receiver. */
    private static final int SOCKET_BUFFER_BYTES = 128 << 10;

    private final Supplier<LinkConditions> source;
    private final LinkDirection egress = new LinkDirection();
    private final LinkDirection ingress = new LinkDirection();

    /** In the order of sending, so that nothing overtakes when the delay falls. */
    private final Queue<InFlight> inFlight = new ArrayDeque<>();

    private final Set<EmulatedConnection> changed = new LinkedHashSet<>();
    private final ByteBuffer outgoing = ByteBuffer.allocateDirect(LinkDirection.TURN_BYTES);
    private LinkConditions conditions = LinkConditions.PERFECT;
    private boolean advancing;
    private @Nullable Future<?> timer;
    private long timerNanos = Long.MAX_VALUE;

    private record InFlight(EmulatedConnection connection, ByteBuf bytes, long dueNanos) {}

    /** The source is asked very often, on the event loop. */
    public EmulatedLink(Supplier<LinkConditions> source) {
        this.source = source;
    }

    @Override
    public void opened(Channel channel) {
        channel.config().setOption(ChannelOption.SO_SNDBUF, SOCKET_BUFFER_BYTES);
        channel.config().setOption(ChannelOption.SO_RCVBUF, SOCKET_BUFFER_BYTES);
        channel.pipeline().addFirst(new EmulatedConnection(this, channel, egress, ingress));
    }

    void hold(EmulatedConnection connection, ByteBuf bytes, long sentNanos) {
        inFlight.add(new InFlight(connection, bytes, sentNanos + 1000L * conditions.delayMicros()));
    }

    /** Carries these bytes inwards if their turn has come, so that they need not be queued. */
    boolean receivesAtOnce(int bytes) {
        return ingress.carryIfFreeBy(System.nanoTime() + TICK_NANOS, bytes, source.get());
    }

    /** The copy lasts until the next call. */
    ByteBuffer inNativeMemory(ByteBuf turn) {
        turn.getBytes(turn.readerIndex(), outgoing.clear().limit(turn.readableBytes()));
        return outgoing.flip();
    }

    /** Has the connection {@link EmulatedConnection#settle} before the present or the next advance ends. */
    void changed(EmulatedConnection connection) {
        changed.add(connection);
    }

    /** Does all that is due. The layers above may write meanwhile, and so call this again from inside it. */
    void advance(EventLoop loop) {
        if (advancing) {
            return;
        }
        advancing = true;
        try {
            conditions = source.get();
            long nowNanos = System.nanoTime();
            egress.carryUntil(nowNanos + TICK_NANOS, conditions);
            while (!inFlight.isEmpty() && inFlight.element().dueNanos() <= nowNanos) {
                InFlight due = inFlight.remove();
                due.connection().writeToSocket(due.bytes());
            }
            ingress.carryUntil(nowNanos + TICK_NANOS, conditions);
            // A connection that a writer changes again waits for the next advance, so that none can keep the thread.
            EmulatedConnection[] settling = changed.toArray(EmulatedConnection[]::new);
            changed.clear();
            for (EmulatedConnection connection : settling) {
                connection.settle();
            }
        } finally {
            advancing = false;
        }
        setTimer(loop);
    }

    private void setTimer(EventLoop loop) {
        long dueNanos = Math.min(
                Math.min(nextTurnNanos(egress), nextTurnNanos(ingress)),
                inFlight.isEmpty() ? Long.MAX_VALUE : inFlight.element().dueNanos());
        if (!changed.isEmpty()) {
            wakeAt(System.nanoTime(), loop);
        } else if (dueNanos != Long.MAX_VALUE) {
            wakeAt(Math.ceilDiv(dueNanos, TICK_NANOS) * TICK_NANOS, loop);
        }
    }

    private void wakeAt(long nanos, EventLoop loop) {
        if (nanos >= timerNanos || loop.isShuttingDown()) {
            return;
        }
        if (timer != null) {
            timer.cancel(false);
        }
        timerNanos = nanos;
        Runnable wake = () -> {
            timer = null;
            timerNanos = Long.MAX_VALUE;
            advance(loop);
        };
        timer = loop.schedule(wake, nanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    }

    private static long nextTurnNanos(LinkDirection queue) {
        return queue.isEmpty() ? Long.MAX_VALUE : queue.freeNanos() - TICK_NANOS;
    }
}
