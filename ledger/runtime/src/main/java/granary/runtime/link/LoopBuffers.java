package granary.runtime.link;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;

/**
 * The native memory through which all the links of one event loop pass their bytes. A message is nearly always used up
 * before the next is touched, and taking four buffers from a pool for each cost more than encrypting it.
 */
final class LoopBuffers {
    static final int READ_BYTES = 64 << 10;
    static final int WRITE_BYTES = 128 << 10;

    /** An engine wants room for one record more than it is given, since it may hold the start of one. */
    private static final int SPARE_BYTES = 40 << 10;

    private static final ThreadLocal<LoopBuffers> OF_THREAD = ThreadLocal.withInitial(LoopBuffers::new);

    private final ByteBuf read = Unpooled.wrappedBuffer(ByteBuffer.allocateDirect(READ_BYTES));
    private final ByteBuf decrypted = Unpooled.wrappedBuffer(ByteBuffer.allocateDirect(READ_BYTES + SPARE_BYTES));
    private final ByteBuffer unsent = ByteBuffer.allocateDirect(WRITE_BYTES);
    private final ByteBuffer encrypted = ByteBuffer.allocateDirect(WRITE_BYTES + SPARE_BYTES);

    private LoopBuffers() {}

    static LoopBuffers ofThisLoop() {
        return OF_THREAD.get();
    }

    /** The caller releases it. */
    ByteBuf forReading(ByteBufAllocator pool) {
        return lend(read, pool);
    }

    /** The caller releases it. */
    ByteBuf forDecrypting(ByteBufAllocator pool) {
        return lend(decrypted, pool);
    }

    /** The caller must be done with it before it calls anything that may send. */
    ByteBuffer forFrames() {
        return unsent.clear();
    }

    /** The caller must be done with it before it calls anything that may send. */
    ByteBuffer forEncrypting() {
        return encrypted.clear();
    }

    /** A buffer that a handler has kept is not lent again until it is released. */
    private static ByteBuf lend(ByteBuf own, ByteBufAllocator pool) {
        return own.refCnt() == 1 ? own.retain().clear() : pool.directBuffer(own.capacity(), own.capacity());
    }
}
