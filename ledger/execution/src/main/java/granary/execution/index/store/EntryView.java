package granary.execution.index.store;

import granary.protocol.crypto.Hash;
import granary.protocol.state.Entry;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Reads the fields of a packed {@link Entry} in place. Making an object of each entry doubled the cost of indexing it. */
@SuppressWarnings("ByteBufferBackingArray") // The buffer is always a whole array of its own.
record EntryView(ByteBuffer packed, int start) {
    static final int KEY_BYTES = 3 * Long.BYTES + Hash.BYTES;

    private static final int ACCOUNT = Hash.BYTES;
    private static final int MEMBER = ACCOUNT + Long.BYTES;
    private static final int SEQUENCE = MEMBER + Short.BYTES;
    private static final int HEIGHT = SEQUENCE + Long.BYTES;
    private static final int TIME = HEIGHT + Long.BYTES;
    private static final int POSITION = TIME + Long.BYTES;
    private static final int KEY = POSITION + Integer.BYTES;
    private static final int STEP_AND_KIND = KEY + KEY_BYTES;
    private static final int COUNTERPARTY = STEP_AND_KIND + Short.BYTES;
    private static final int AMOUNT = COUNTERPARTY + Long.BYTES;
    private static final int HELD_AMOUNT = AMOUNT + Long.BYTES;
    private static final int BALANCE = HELD_AMOUNT + Long.BYTES;
    private static final int HELD = BALANCE + Long.BYTES;
    private static final int REFERENCE = HELD + Long.BYTES;

    /** Returns a view of the entry after this one, which need not exist unless it is read. */
    EntryView next() {
        return new EntryView(packed, end());
    }

    long account() {
        return packed.getLong(start + ACCOUNT);
    }

    int member() {
        return Short.toUnsignedInt(packed.getShort(start + MEMBER));
    }

    long sequence() {
        return packed.getLong(start + SEQUENCE);
    }

    long timeMillis() {
        return packed.getLong(start + TIME);
    }

    int position() {
        return packed.getInt(start + POSITION);
    }

    short stepAndKind() {
        return packed.getShort(start + STEP_AND_KIND);
    }

    long counterparty() {
        return packed.getLong(start + COUNTERPARTY);
    }

    long amount() {
        return packed.getLong(start + AMOUNT);
    }

    long heldAmount() {
        return packed.getLong(start + HELD_AMOUNT);
    }

    long balance() {
        return packed.getLong(start + BALANCE);
    }

    long held() {
        return packed.getLong(start + HELD);
    }

    boolean hasTransactionOf(EntryView other) {
        byte[] bytes = packed.array();
        return Arrays.equals(
                        bytes,
                        start + POSITION,
                        start + STEP_AND_KIND,
                        bytes,
                        other.start + POSITION,
                        other.start + STEP_AND_KIND)
                && Arrays.equals(bytes, start + REFERENCE, end(), bytes, other.start + REFERENCE, other.end());
    }

    void copyPreviousTo(ByteBuffer out) {
        out.put(packed.array(), start, Hash.BYTES);
    }

    void copyKeyTo(ByteBuffer out) {
        out.put(packed.array(), start + KEY, KEY_BYTES);
    }

    /** Copies the reference together with its length. */
    void copyReferenceTo(ByteBuffer out) {
        out.put(packed.array(), start + REFERENCE, end() - start - REFERENCE);
    }

    private int end() {
        return start + REFERENCE + 1 + Byte.toUnsignedInt(packed.get(start + REFERENCE));
    }
}
