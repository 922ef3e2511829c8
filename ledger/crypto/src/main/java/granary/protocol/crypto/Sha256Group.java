package granary.protocol.crypto;

import static granary.protocol.crypto.Sha256Core.BLOCK_BYTES;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Computes SHA-256 (FIPS 180-4) of several tagged inputs, a block of each in turn. Each of the processor's SHA instructions
 * waits for the one before it, and another input's fill that time. An instance is not thread-safe.
 */
final class Sha256Group {
    static final int MAX_INPUTS = 8;

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    /** An input's first block, with the tag, and its last two, with the padding, are copied. The others are read in place. */
    private static final int COPY_BYTES = 3 * BLOCK_BYTES;

    /** So long an input fits its copy whole, with the tag and the padding. */
    static final int MAX_SHORT_BYTES = COPY_BYTES - 2 - Long.BYTES;

    private static final byte[] PADDING = Arrays.copyOf(new byte[] {(byte) 0x80}, BLOCK_BYTES);

    private final Sha256Core[] cores = new Sha256Core[MAX_INPUTS];
    private final byte[] copies = new byte[MAX_INPUTS * COPY_BYTES];
    private final byte[][] sources = new byte[MAX_INPUTS][];
    private final int[] offsets = new int[MAX_INPUTS];
    private final int[] blocks = new int[MAX_INPUTS];
    private final int[] blocksInPlace = new int[MAX_INPUTS];
    private int count;
    private int mostBlocks;

    Sha256Group() {
        Arrays.setAll(cores, _ -> new Sha256Core());
    }

    void clear() {
        count = 0;
        mostBlocks = 0;
    }

    /** Takes an input, which must not change until it is hashed, and returns how many are waiting. */
    int add(byte tag, byte[] source, int offset, int length) {
        int start = count * COPY_BYTES;
        int inPlace = Math.max(0, (1 + length) / BLOCK_BYTES - 1);
        int copied = length - inPlace * BLOCK_BYTES;
        copies[start] = tag;
        if (inPlace == 0) {
            System.arraycopy(source, offset, copies, start + 1, length);
        } else {
            int last = 1 + copied - BLOCK_BYTES;
            System.arraycopy(source, offset, copies, start + 1, BLOCK_BYTES - 1);
            System.arraycopy(source, offset + length - last, copies, start + BLOCK_BYTES, last);
            sources[count] = source;
            offsets[count] = offset;
        }
        pad(start, copied, length);
        blocksInPlace[count] = inPlace;
        blocks[count] = inPlace + blocksOf(copied);
        mostBlocks = Math.max(mostBlocks, blocks[count]);
        cores[count].reset();
        return ++count;
    }

    /**
     * Hashes inputs of one length that lie back to back, as most do. They share their padding, which is written once. No
     * input may be waiting, and the length is at most {@link #MAX_SHORT_BYTES}.
     */
    void hashShort(byte tag, int inputs, byte[] source, int offset, int length, byte[] target, int targetOffset) {
        for (int input = 0; input < Math.min(inputs, MAX_INPUTS); input++) {
            copies[input * COPY_BYTES] = tag;
            pad(input * COPY_BYTES, length, length);
        }
        for (int done = 0; done < inputs; done += MAX_INPUTS) {
            int some = Math.min(MAX_INPUTS, inputs - done);
            for (int input = 0; input < some; input++) {
                System.arraycopy(source, offset + (done + input) * length, copies, input * COPY_BYTES + 1, length);
                cores[input].reset();
            }
            for (int at = 0; at < blocksOf(length) * BLOCK_BYTES; at += BLOCK_BYTES) {
                for (int input = 0; input < some; input++) {
                    cores[input].compress(copies, input * COPY_BYTES + at);
                }
            }
            for (int input = 0; input < some; input++) {
                cores[input].copyHashTo(target, targetOffset + (done + input) * Hash.BYTES);
            }
        }
    }

    /** Hashes the waiting inputs, and lays their hashes back to back. */
    @SuppressWarnings("NullAway")
    void hash(byte[] target, int targetOffset) {
        for (int block = 0; block < mostBlocks; block++) {
            for (int input = 0; input < count; input++) {
                if (block > 0 && block <= blocksInPlace[input]) {
                    cores[input].compress(sources[input], offsets[input] + block * BLOCK_BYTES - 1);
                } else if (block < blocks[input]) {
                    int copy = Math.max(0, block - blocksInPlace[input]);
                    cores[input].compress(copies, input * COPY_BYTES + copy * BLOCK_BYTES);
                }
            }
        }
        for (int input = 0; input < count; input++) {
            cores[input].copyHashTo(target, targetOffset + input * Hash.BYTES);
            // A thread's group would otherwise keep a whole batch alive.
            sources[input] = null;
        }
        clear();
    }

    /** Pads a copy that has so many bytes of an input of that length. */
    private void pad(int start, int copied, int length) {
        int lengthAt = blocksOf(copied) * BLOCK_BYTES - Long.BYTES;
        System.arraycopy(PADDING, 0, copies, start + 1 + copied, lengthAt - 1 - copied);
        LONGS.set(copies, start + lengthAt, (1L + length) * Byte.SIZE);
    }

    private static int blocksOf(int length) {
        return (1 + length + Long.BYTES) / BLOCK_BYTES + 1;
    }
}
