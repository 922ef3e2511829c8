package granary.protocol.codec;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Reads a fixed layout from untrusted bytes. It throws only {@link MalformedException}, and believes no length. */
public final class Reader {
    private final ByteBuffer buffer;

    public Reader(byte[] bytes) {
        buffer = ByteBuffer.wrap(bytes);
    }

    /** Reads one value that must fill the bytes exactly. */
    public static <T> T decode(byte[] bytes, Function<Reader, T> read) {
        var in = new Reader(bytes);
        T value = read.apply(in);
        MalformedException.require(in.remaining() == 0, "bytes are left over");
        return value;
    }

    public int u8() {
        return Byte.toUnsignedInt(need(1).get());
    }

    public int u16() {
        return Short.toUnsignedInt(need(2).getShort());
    }

    public int i32() {
        return need(4).getInt();
    }

    public long i64() {
        return need(8).getLong();
    }

    public byte[] raw(int length) {
        ByteBuffer source = need(length);
        var bytes = new byte[length];
        source.get(bytes);
        return bytes;
    }

    public byte[] sized() {
        return raw(i32());
    }

    /** Every value takes at least one byte, which bounds what a false count can make us allocate. */
    public <T> List<T> each(int count, Function<Reader, T> read) {
        need(count);
        var values = new ArrayList<T>(Math.min(count, 1024));
        for (int i = 0; i < count; i++) {
            values.add(read.apply(this));
        }
        return List.copyOf(values);
    }

    public int position() {
        return buffer.position();
    }

    public int remaining() {
        return buffer.remaining();
    }

    private ByteBuffer need(int bytes) {
        MalformedException.require(bytes >= 0 && bytes <= buffer.remaining(), "the bytes end too early");
        return buffer;
    }
}
