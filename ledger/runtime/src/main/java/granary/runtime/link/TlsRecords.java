package granary.runtime.link;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.ChannelPromise;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.nio.ByteBuffer;
import java.util.Objects;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Passes a proven connection's bytes through its TLS engine, in the {@link LoopBuffers}. It takes the place of Netty's
 * {@link SslHandler}, which has run the handshake, and so has met all that a stranger can send. The engine still parses and
 * checks every record. See journal/link-records.md.
 */
final class TlsRecords extends ChannelDuplexHandler {
    /** A peer that asks for new keys, and does not read the answers, loses its link when this many wait. */
    private static final int MAX_UNSENT_ANSWERS = 16;

    private static final ByteBuffer NOTHING = ByteBuffer.allocateDirect(0);

    private final SSLEngine engine;
    private final LoopBuffers buffers = LoopBuffers.ofThisLoop();
    private @Nullable ChannelHandlerContext context;

    /** Null if a {@link ConnectionHook}'s handler lies between this one and the socket. */
    private @Nullable SocketWriter socket;

    /** The start of a record. The JDK's engine takes only whole ones, and refuses one that is too long by its header. */
    private byte @Nullable [] unfinished;

    private int unsentWrites;
    private int unsentAnswers;

    private TlsRecords(SSLEngine engine) {
        this.engine = engine;
    }

    /** The pipeline's {@link SslHandler} must have finished its handshake, and must not be among the callers. */
    static TlsRecords takeOver(ChannelPipeline pipeline) {
        SslHandler handshaker = pipeline.get(SslHandler.class);
        var records = new TlsRecords(ReferenceCountUtil.retain(handshaker.engine()));
        if (handshaker.equals(pipeline.first())) {
            records.socket = new SocketWriter(pipeline.channel());
        }
        if (pipeline.channel().config().getRecvByteBufAllocator() instanceof ReadBuffers reads) {
            reads.use(records.buffers);
        }
        pipeline.addAfter(pipeline.context(handshaker).name(), null, records);
        // Nothing may overtake what the handshake has written.
        var _ = records.queue(Unpooled.EMPTY_BUFFER);
        // This passes on what it has read and not decrypted.
        pipeline.remove(handshaker);
        records.context().flush();
        return records;
    }

    /** Returns the buffer to fill for {@link #send}. */
    ByteBuffer emptyBuffer() {
        return buffers.forFrames();
    }

    /** Returns null if the socket took it all at once. */
    @Nullable
    ChannelFuture send(ByteBuffer plain) throws SSLException {
        ByteBuffer encrypted = encrypt(plain);
        if (socket != null && unsentWrites == 0) {
            socket.writeSome(encrypted);
            if (!encrypted.hasRemaining()) {
                return null;
            }
        }
        ChannelFuture written = queue(copyOf(encrypted));
        context().flush();
        return written;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext added) {
        context = added;
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext removed) {
        ReferenceCountUtil.release(engine);
    }

    /** Links use {@link #send}. But whatever is written to the channel must not leave in the clear. */
    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) throws SSLException {
        var plain = (ByteBuf) message;
        try {
            while (plain.isReadable()) {
                ByteBuf part = plain.readSlice(Math.min(plain.readableBytes(), LoopBuffers.WRITE_BYTES));
                var _ = queue(copyOf(encrypt(part.nioBuffer())));
            }
            var _ = context.write(Unpooled.EMPTY_BUFFER, promise);
        } finally {
            plain.release();
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws SSLException {
        var read = (ByteBuf) message;
        try {
            ByteBuffer encrypted = read.internalNioBuffer(read.readerIndex(), read.readableBytes());
            if (unfinished != null) {
                encrypted = ByteBuffer.allocate(unfinished.length + encrypted.remaining())
                        .put(unfinished)
                        .put(encrypted)
                        .flip();
                unfinished = null;
            }
            while (encrypted.hasRemaining()
                    && unfinished == null
                    && context.channel().isActive()) {
                decryptSome(context, encrypted);
            }
        } finally {
            read.release();
        }
        if (unsentAnswers > 0) {
            context.flush();
        }
    }

    /** Each call uses some of the bytes, answers the peer or throws, and passes on at most one buffer. */
    private void decryptSome(ChannelHandlerContext context, ByteBuffer encrypted) throws SSLException {
        ByteBuf plain = buffers.forDecrypting(context.alloc());
        try {
            // With this little at a time, the engine never has more to give than there is room for.
            int end = encrypted.limit();
            encrypted.limit(Math.min(end, encrypted.position() + LoopBuffers.READ_BYTES));
            boolean isLastPart = encrypted.limit() == end;
            SSLEngineResult result = engine.unwrap(encrypted, plain.internalNioBuffer(0, plain.capacity()));
            encrypted.limit(end);
            if (result.bytesProduced() > 0) {
                context.fireChannelRead(plain.retain().writerIndex(result.bytesProduced()));
            }
            if (result.getStatus() == Status.CLOSED) {
                encrypted.position(end);
                context.fireUserEventTriggered(SslCloseCompletionEvent.SUCCESS);
            } else if (result.getHandshakeStatus() == HandshakeStatus.NEED_WRAP) {
                answer();
            } else if (result.getStatus() == Status.BUFFER_UNDERFLOW && isLastPart) {
                unfinished = arrayOf(encrypted);
            } else if (result.bytesConsumed() == 0) {
                throw new SSLException("the engine takes no more");
            }
        } finally {
            plain.release();
        }
    }

    private void answer() throws SSLException {
        if (++unsentAnswers > MAX_UNSENT_ANSWERS) {
            throw new SSLException("the peer does not read what it asks for");
        }
        queue(copyOf(encrypt(NOTHING))).addListener(_ -> unsentAnswers--);
    }

    private ByteBuffer encrypt(ByteBuffer plain) throws SSLException {
        ByteBuffer encrypted = buffers.forEncrypting();
        do {
            SSLEngineResult result = engine.wrap(plain, encrypted);
            if (result.getStatus() != Status.OK || (result.bytesProduced() == 0 && plain.hasRemaining())) {
                throw new SSLException("the engine gives no more");
            }
        } while (plain.hasRemaining());
        return encrypted.flip();
    }

    private ChannelFuture queue(ByteBuf encrypted) {
        unsentWrites++;
        return context().write(encrypted).addListener(_ -> unsentWrites--);
    }

    private ChannelHandlerContext context() {
        return Objects.requireNonNull(context);
    }

    private static ByteBuf copyOf(ByteBuffer bytes) {
        return Unpooled.wrappedBuffer(arrayOf(bytes));
    }

    private static byte[] arrayOf(ByteBuffer bytes) {
        var array = new byte[bytes.remaining()];
        bytes.get(array);
        return array;
    }
}
