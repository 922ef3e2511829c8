package granary.runtime.link;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import org.jspecify.annotations.Nullable;

/** Gives one socket the buffers that it reads into: its own during the handshake, which keeps them, and then its loop's. */
final class ReadBuffers extends DefaultMaxMessagesRecvByteBufAllocator {
    private static final int READS_PER_TURN = 4;

    /** A read takes this much until one has filled it, so an idle stranger holds little. */
    private static final int HANDSHAKE_READ_BYTES = 2 << 10;

    private @Nullable LoopBuffers shared;

    ReadBuffers() {
        super(READS_PER_TURN);
    }

    void use(LoopBuffers buffers) {
        shared = buffers;
    }

    @Override
    public ExtendedHandle newHandle() {
        return new MaxMessageHandle() {
            @Override
            public int guess() {
                return shared == null && lastBytesRead() < HANDSHAKE_READ_BYTES
                        ? HANDSHAKE_READ_BYTES
                        : LoopBuffers.READ_BYTES;
            }

            @Override
            public ByteBuf allocate(ByteBufAllocator pool) {
                return shared == null ? super.allocate(pool) : shared.forReading(pool);
            }
        };
    }
}
