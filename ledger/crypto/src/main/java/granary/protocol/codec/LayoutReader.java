package granary.protocol.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/**
 * Decodes the canonical binary encoding from untrusted bytes. It throws only {@link MalformedException}, and checks
 * every length against the bytes that remain.
 */
public final class LayoutReader {
    private static final VarHandle SHORTS = MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private final byte[] bytes;
    private final int end;
    private int position;

    public LayoutReader(byte[] bytes) {
        this(bytes, 0, bytes.length);
    }

    /** Reads a part of an array in place. */
    public LayoutReader(byte[] bytes, int offset, int length) {
        this.bytes = bytes;
        position = Objects.checkFromIndexSize(offset, length, bytes.length);
        end = offset + length;
    }

    /** Reads one value that must fill the bytes exactly. */
    public static <T> T decode(byte[] bytes, Function<LayoutReader, T> read) {
        return new LayoutReader(bytes).readWhole(read);
    }

    /** Reads one value that must fill the remaining bytes exactly. */
    public <T> T readWhole(Function<LayoutReader, T> read) {
        T value = read.apply(this);
        MalformedException.require(remaining() == 0, "bytes are left over");
        return value;
    }

    public int u8() {
        return Byte.toUnsignedInt(bytes[skip(Byte.BYTES)]);
    }

    /** Returns the next byte, and leaves it to be read. */
    public int peek() {
        need(Byte.BYTES);
        return Byte.toUnsignedInt(bytes[position]);
    }

    public boolean flag() {
        int value = u8();
        MalformedException.require(value <= 1, "a flag is 0 or 1");
        return value == 1;
    }

    public int u16() {
        return Short.toUnsignedInt((short) SHORTS.get(bytes, skip(Short.BYTES)));
    }

    public int i32() {
        return (int) INTS.get(bytes, skip(Integer.BYTES));
    }

    public long i64() {
        return (long) LONGS.get(bytes, skip(Long.BYTES));
    }

    public byte[] raw(int length) {
        int start = skip(length);
        return Arrays.copyOfRange(bytes, start, start + length);
    }

    public byte[] sized() {
        return raw(i32());
    }

    public String text() {
        byte[] encoded = sized();
        var text = new String(encoded, StandardCharsets.UTF_8);
        MalformedException.require(
                Arrays.equals(text.getBytes(StandardCharsets.UTF_8), encoded), "a text is not UTF-8");
        return text;
    }

    /** Every value takes at least one byte, which bounds what a false count can make us allocate. */
    public <T> List<T> each(int count, Function<LayoutReader, T> read) {
        need(count);
        if (count == 1) {
            return List.of(read.apply(this));
        }
        var values = new ArrayList<T>(Math.min(count, 1024));
        for (int i = 0; i < count; i++) {
            values.add(read.apply(this));
        }
        return List.copyOf(values);
    }

    /** Passes over some bytes, and returns where in the array they start. */
    public int skip(int length) {
        need(length);
        int start = position;
        position += length;
        return start;
    }

    /** Returns the offset in the whole array, even if only a part of it is being read. */
    public int position() {
        return position;
    }

    public int remaining() {
        return end - position;
    }

    /** The optimising compiler inlines no method of an exception's class, so {@link MalformedException#require} would cost every field a call. */
    private void need(int length) {
        if (length < 0 || length > remaining()) {
            throw new MalformedException("the bytes end too early");
        }
    }
}
