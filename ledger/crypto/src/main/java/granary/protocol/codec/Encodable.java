package granary.protocol.codec;

/**
 * A value with one canonical binary encoding, its fixed layout. Its class has a static {@code read(LayoutReader)} that
 * undoes {@link #write}.
 */
public interface Encodable {
    void write(LayoutWriter out);

    default byte[] encode() {
        return new LayoutWriter().put(this).toArray();
    }
}
