package granary.protocol.codec;

/** A value with a fixed layout. Its class has a static {@code read(Reader)} that undoes {@link #write}. */
public interface Encodable {
    void write(Writer out);

    default byte[] encode() {
        return new Writer().put(this).toArray();
    }
}
