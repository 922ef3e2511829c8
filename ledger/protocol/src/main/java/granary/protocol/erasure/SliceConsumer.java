package granary.protocol.erasure;

/**
 * Receives erasure-coded pieces a slice at a time, while the slice is still in the processor's cache. Each piece's
 * slices come in order.
 */
public interface SliceConsumer {
    /** The first {@code length} bytes of the array belong at that offset of the piece. The array is used again. */
    void take(int piece, int offset, byte[] slice, int length);
}
