package granary.testbed.fuzz;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/** One small change to some bytes. Any numbers make an edit, and it applies to bytes of any length. */
record Edit(int kind, int position, long word) {
    static final int BYTES = 1 + Short.BYTES + Long.BYTES;

    private static final long[] EDGES = {0, -1, Long.MAX_VALUE, Long.MIN_VALUE, 1, 1L << 32, 0x7fff_ffffL << 32};

    static Edit read(ByteBuffer in) {
        return new Edit(Byte.toUnsignedInt(in.get()), Short.toUnsignedInt(in.getShort()), in.getLong());
    }

    static Edit draw(RandomGenerator random) {
        int position = random.nextInt(random.nextBoolean() ? 64 : 1 << 16);
        return new Edit(
                random.nextInt(256),
                position,
                random.nextBoolean() ? EDGES[random.nextInt(EDGES.length)] : random.nextLong());
    }

    ByteBuffer writeTo(ByteBuffer out) {
        return out.put((byte) kind).putShort((short) position).putLong(word);
    }

    byte[] applyTo(byte[] original) {
        byte[] payload = ByteBuffer.allocate(Long.BYTES).putLong(word).array();
        if (original.length == 0) {
            return payload;
        }
        byte[] bytes = original.clone();
        int at = position % bytes.length;
        int room = bytes.length - at;
        switch (kind % 8) {
            case 0 -> bytes[at]++;
            case 1 -> bytes[at]--;
            case 2 -> bytes[at] ^= (byte) (1 << (word & 7));
            case 3 -> bytes[at] = payload[0];
            case 4 -> System.arraycopy(payload, 0, bytes, at, Math.min(Integer.BYTES, room));
            case 5 -> System.arraycopy(payload, 0, bytes, at, Math.min(Long.BYTES, room));
            case 6 -> bytes = Arrays.copyOf(bytes, at);
            default ->
                bytes = ByteBuffer.allocate(bytes.length + 1)
                        .put(bytes, 0, at)
                        .put(payload[0])
                        .put(bytes, at, room)
                        .array();
        }
        return bytes;
    }
}
