package granary.runtime.link;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;

/**
 * Bounds what is read from a peer that has not yet proved who it is, and so has no quota. While a step of the handshake
 * waits for its thread, TLS keeps all that it is given. The socket is paused and not closed, because an honest dialer
 * finishes its handshake first, and sends at once.
 */
final class UnprovenInputLimit extends ChannelDuplexHandler {
    /** An honest peer's whole handshake has under 4 KiB. */
    private static final int PAUSE_BYTES = 16 << 10;
    /** The read that brings on the pause has at most 64 KiB. Only the socket of a peer that has hung up is read further. */
    private static final int MAX_BYTES = PAUSE_BYTES + (64 << 10);

    private long readBytes;

    @Override
    public void channelRead(ChannelHandlerContext context, Object encrypted) {
        var bytes = (ByteBuf) encrypted;
        readBytes += bytes.readableBytes();
        if (readBytes > MAX_BYTES) {
            bytes.release();
            Link.abort(context.channel());
            return;
        }
        if (readBytes >= PAUSE_BYTES) {
            context.channel().config().setAutoRead(false);
        }
        context.fireChannelRead(bytes);
    }

    /** During a handshake, TLS asks for more even from a socket that is paused. */
    @Override
    public void read(ChannelHandlerContext context) {
        if (readBytes < PAUSE_BYTES) {
            context.read();
        }
    }
}
