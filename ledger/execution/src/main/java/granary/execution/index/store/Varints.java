package granary.execution.index.store;

import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.MalformedException;
import java.nio.ByteBuffer;

/**
 * Reads and writes variable-length integers, with seven bits to a byte, for the index's own disk. Nothing that is
 * hashed or sent uses them.
 */
final class Varints {
    static final int MAX_BYTES = 10;

    private Varints() {}

    static void write(ByteBuffer out, long number) {
        long rest = number;
        for (; rest >>> 7 != 0; rest >>>= 7) {
            out.put((byte) ((rest & 0x7f) | 0x80));
        }
        out.put((byte) rest);
    }

    static long read(LayoutReader in) {
        long number = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            int next = in.u8();
            number |= (long) (next & 0x7f) << shift;
            if (next < 0x80) {
                return number;
            }
        }
        throw new MalformedException("a number is too long");
    }

    static int readInt(LayoutReader in) {
        return (int) read(in);
    }

    /** Uses zigzag encoding, which keeps small negative numbers short too. */
    static void writeSigned(ByteBuffer out, long number) {
        write(out, (number << 1) ^ (number >> 63));
    }

    static long readSigned(LayoutReader in) {
        long folded = read(in);
        return (folded >>> 1) ^ -(folded & 1);
    }
}
