package granary.testbed.link;

import granary.runtime.link.SocketWriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * One connection on an {@link EmulatedLink}. To the layers above it is a TCP socket: a write completes once the send buffer has
 * room for it, and that room comes back only as fast as both links and the receiver take the bytes.
 */
final class EmulatedConnection extends ChannelDuplexHandler {
    /** What may wait for its turn in each direction, before the writer or the socket has to wait as well. */
    private static final int QUEUE_BYTES = 64 << 10;

    /** About what Linux's largest send buffer, of 4 MiB, lets a connection have under way. */
    private static final int WINDOW_BYTES = 2 << 20;

    private final EmulatedLink link;
    private final Channel channel;
    private final SocketWriter socket;
    private final LinkDirection.ConnectionQueue unsent;
    private final LinkDirection.ConnectionQueue undelivered;
    private final Queue<ChannelPromise> writes = new ArrayDeque<>();
    private @Nullable ChannelHandlerContext context;
    private int inFlightBytes;
    /** What the real socket has not yet taken, because the receiver is slow. */
    private int blockedBytes;

    private boolean unflushed;
    private boolean delivered;

    EmulatedConnection(EmulatedLink link, Channel channel, LinkDirection egress, LinkDirection ingress) {
        this.link = link;
        this.channel = channel;
        socket = new SocketWriter(channel);
        unsent = egress.new ConnectionQueue(this::send);
        undelivered = ingress.new ConnectionQueue((bytes, _) -> deliver(bytes));
    }

    @Override
    public void handlerAdded(ChannelHandlerContext added) {
        context = added;
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        var bytes = (ByteBuf) message;
        if (!channel.isActive()) {
            var _ = context.write(bytes, promise);
            return;
        }
        if (bytes.isReadable()) {
            unsent.add(onHeap(bytes));
        } else {
            bytes.release();
        }
        writes.add(promise);
    }

    @Override
    public void flush(ChannelHandlerContext context) {
        link.changed(this);
        link.advance(channel.eventLoop());
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        var bytes = (ByteBuf) message;
        if (link.receivesAtOnce(bytes.readableBytes())) {
            context.fireChannelRead(bytes);
            context.fireChannelReadComplete();
            return;
        }
        undelivered.add(onHeap(bytes));
        if (undelivered.bytes() > QUEUE_BYTES) {
            channel.config().setAutoRead(false);
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (undelivered.bytes() > 0) {
            link.advance(channel.eventLoop());
        }
    }

    /** The runtime turns reading on again whenever it has used up what was delivered, so nothing here needs to. */
    @Override
    public void read(ChannelHandlerContext context) {
        if (undelivered.bytes() > QUEUE_BYTES) {
            channel.config().setAutoRead(false);
        } else {
            context.read();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        unsent.clear();
        undelivered.clear();
        while (!writes.isEmpty()) {
            writes.remove().tryFailure(new ClosedChannelException());
        }
        context.fireChannelInactive();
    }

    void writeToSocket(ByteBuf bytes) {
        inFlightBytes -= bytes.readableBytes();
        link.changed(this);
        if (blockedBytes == 0) {
            ByteBuffer direct = link.inNativeMemory(bytes);
            socket.writeSome(direct);
            bytes.skipBytes(direct.position());
        }
        int length = bytes.readableBytes();
        if (length == 0) {
            bytes.release();
            return;
        }
        blockedBytes += length;
        unflushed = true;
        context().write(bytes).addListener(write -> {
            blockedBytes -= length;
            if (!write.isSuccess()) {
                var _ = context().close();
            } else if (!writes.isEmpty()) {
                flush(context());
            }
        });
    }

    /** Tells the socket and the layers above, once, of all that has moved in one advance of the link. */
    void settle() {
        if (unflushed) {
            unflushed = false;
            context().flush();
        }
        if (delivered) {
            delivered = false;
            context().fireChannelReadComplete();
        }
        if (unsent.bytes() <= QUEUE_BYTES && inFlightBytes <= WINDOW_BYTES && blockedBytes <= QUEUE_BYTES) {
            // A completed write may lead to the next at once, which has to be judged afresh.
            for (int completed = writes.size(); completed > 0 && !writes.isEmpty(); completed--) {
                writes.remove().trySuccess();
            }
        }
    }

    private void send(ByteBuf bytes, long sentNanos) {
        inFlightBytes += bytes.readableBytes();
        link.hold(this, bytes, sentNanos);
        link.changed(this);
    }

    private void deliver(ByteBuf bytes) {
        delivered = true;
        link.changed(this);
        context().fireChannelRead(bytes);
    }

    /** A native buffer has 16 KB or more however little it holds, and a long delay would keep thousands. */
    private static ByteBuf onHeap(ByteBuf bytes) {
        if (!bytes.isDirect()) {
            return bytes;
        }
        ByteBuf copy = Unpooled.wrappedBuffer(ByteBufUtil.getBytes(bytes));
        bytes.release();
        return copy;
    }

    private ChannelHandlerContext context() {
        return Objects.requireNonNull(context);
    }
}
