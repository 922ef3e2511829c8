package granary.protocol.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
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

    private static final VarHandle SHORTS = MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private byte[] buffer;
    private int position;

    public LayoutWriter() {
        this(128);
    }

    public LayoutWriter(int expectedBytes) {
        buffer = new byte[expectedBytes];
    }

    public LayoutWriter u8(int value) {
        if (value >>> 8 != 0) {
            throw new MalformedException("a number does not fit in one byte");
        }
        int at = take(Byte.BYTES);
        buffer[at] = (byte) value;
        return this;
    }

    public LayoutWriter flag(boolean value) {
        return u8(value ? 1 : 0);
    }

    public LayoutWriter u16(int value) {
        if (value >>> 16 != 0) {
            throw new MalformedException("a number does not fit in two bytes");
        }
        int at = take(Short.BYTES);
        SHORTS.set(buffer, at, (short) value);
        return this;
    }

    public LayoutWriter i32(int value) {
        int at = take(Integer.BYTES);
        INTS.set(buffer, at, value);
        return this;
    }

    public LayoutWriter i64(long value) {
        int at = take(Long.BYTES);
        LONGS.set(buffer, at, value);
        return this;
    }

    public LayoutWriter raw(byte[] bytes) {
        int at = take(bytes.length);
        System.arraycopy(bytes, 0, buffer, at, bytes.length);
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

    public int length() {
        return position;
    }

    /** A buffer that is exactly full is returned as it is, since any further write would replace it. */
    public byte[] toArray() {
        return position == buffer.length ? buffer : Arrays.copyOf(buffer, position);
    }

    /** Returns where the next so many bytes go. It may replace the buffer. */
    private int take(int bytes) {
        if (buffer.length - position < bytes) {
            grow(bytes);
        }
        int at = position;
        position += bytes;
        return at;
    }

    private void grow(int bytes) {
        buffer = Arrays.copyOf(buffer, Math.max(2 * buffer.length, position + bytes + TRAILER_BYTES));
    }
}
