package granary.testbed.link;

import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.ObjLongConsumer;

/** One direction of a link. The connections that have bytes waiting take turns at its rate, a few packets at a time. */
final class LinkDirection {
    /** About one TLS record, of which a receiver can use nothing until it has the whole. */
    static final int TURN_BYTES = 17 << 10;

    private final Queue<ConnectionQueue> waiting = new ArrayDeque<>();

    /** When the link will have carried all that has had its turn. */
    private long freeNanos = System.nanoTime();

    /** The bytes that one connection has waiting. */
    final class ConnectionQueue {
        private final ObjLongConsumer<ByteBuf> carried;
        private final Queue<ByteBuf> buffers = new ArrayDeque<>();
        private int bytes;
        private boolean inLine;

        /** The consumer is given each buffer, with the time at which the link has carried its last byte. */
        ConnectionQueue(ObjLongConsumer<ByteBuf> carried) {
            this.carried = carried;
        }

        int bytes() {
            return bytes;
        }

        void add(ByteBuf buffer) {
            if (waiting.isEmpty()) {
                // A link cannot save up the time that it stood idle.
                freeNanos = Math.max(freeNanos, System.nanoTime());
            }
            buffers.add(buffer);
            bytes += buffer.readableBytes();
            if (!inLine) {
                inLine = true;
                waiting.add(this);
            }
        }

        void clear() {
            buffers.forEach(ByteBuf::release);
            buffers.clear();
            bytes = 0;
        }
    }

    boolean isEmpty() {
        return waiting.isEmpty();
    }

    long freeNanos() {
        return freeNanos;
    }

    /** Gives these bytes their turn, if one is enough, nothing waits, and it would begin by then. */
    boolean carryIfFreeBy(long nanos, int bytes, LinkConditions conditions) {
        if (bytes > TURN_BYTES || !waiting.isEmpty() || freeNanos > nanos) {
            return false;
        }
        freeNanos = Math.max(freeNanos, System.nanoTime()) + conditions.nanosToCarry(bytes);
        return true;
    }

    /** Gives every turn that begins by then, so the rate is kept even if the call comes late. */
    void carryUntil(long nanos, LinkConditions conditions) {
        while (!waiting.isEmpty() && freeNanos <= nanos) {
            // The queue keeps its place during its turn, so that what a consumer adds does not find the link idle.
            ConnectionQueue queue = waiting.element();
            int left = Math.min(queue.bytes, TURN_BYTES);
            freeNanos += conditions.nanosToCarry(left);
            while (left > 0 && !queue.buffers.isEmpty()) {
                ByteBuf first = queue.buffers.element();
                ByteBuf taken = first.readableBytes() <= left ? queue.buffers.remove() : first.readRetainedSlice(left);
                left -= taken.readableBytes();
                queue.bytes -= taken.readableBytes();
                queue.carried.accept(taken, freeNanos);
            }
            waiting.remove();
            queue.inLine = queue.bytes > 0;
            if (queue.inLine) {
                waiting.add(queue);
            }
        }
    }
}
