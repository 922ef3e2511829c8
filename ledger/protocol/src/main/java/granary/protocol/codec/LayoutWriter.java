package granary.protocol.codec;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/**
 * Writes the canonical binary encoding of values that are hashed, signed or stored. A number that does not fit its
 * field is malformed, never truncated.
 */
public final class LayoutWriter {
    /** Room for what follows a large field, such as a piece's path, which would otherwise double the buffer. */
    private static final int TRAILER_BYTES = 256;

    private ByteBuffer buffer;

    public LayoutWriter() {
        this(128);
    }

    public LayoutWriter(int expectedBytes) {
        buffer = ByteBuffer.allocate(expectedBytes);
    }

    public LayoutWriter u8(int value) {
        MalformedException.require(value >>> 8 == 0, "a number does not fit in one byte");
        room(1).put((byte) value);
        return this;
    }

    public LayoutWriter flag(boolean value) {
        return u8(value ? 1 : 0);
    }

    public LayoutWriter u16(int value) {
        MalformedException.require(value >>> 16 == 0, "a number does not fit in two bytes");
        room(2).putShort((short) value);
        return this;
    }

    public LayoutWriter i32(int value) {
        room(4).putInt(value);
        return this;
    }

    public LayoutWriter i64(long value) {
        room(8).putLong(value);
        return this;
    }

    public LayoutWriter raw(byte[] bytes) {
        room(bytes.length).put(bytes);
        return this;
    }

    /** Writes a four-byte length, and then the bytes. */
    public LayoutWriter sized(byte[] bytes) {
        return i32(bytes.length).raw(bytes);
    }

    public LayoutWriter text(String text) {
        return sized(text.getBytes(StandardCharsets.UTF_8));
    }

    public LayoutWriter put(Encodable value) {
        value.write(this);
        return this;
    }

    /** Writes values one after another, with no count: the caller has written it, or the reader knows it. */
    public LayoutWriter each(List<? extends Encodable> values) {
        for (Encodable value : values) {
            value.write(this);
        }
        return this;
    }

    public byte[] toArray() {
        return Arrays.copyOf(buffer.array(), buffer.position());
    }

    private ByteBuffer room(int bytes) {
        if (buffer.remaining() < bytes) {
            int capacity = Math.max(2 * buffer.capacity(), buffer.position() + bytes + TRAILER_BYTES);
            buffer = ByteBuffer.allocate(capacity).put(buffer.flip());
        }
        return buffer;
    }
}
