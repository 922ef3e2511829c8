package granary.protocol.rows;

import granary.protocol.crypto.Hash;
import granary.protocol.port.ImmutableFiles;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** Assigns the rows of some tables to one kind of numbered files. It never changes, so tasks may use it. */
public interface RowLayout {
    String kind();

    /** Tells this node's files from any that were copied from where the same rows would be false. */
    Hash label();

    /** The first bytes of the tables' keys, in rising order. */
    List<Integer> tables();

    /** Returns the file of a key, or of the start of one. Within a table it never falls as keys rise. */
    long numberOf(byte[] key);

    /** Returns the lowest key that the file could have in that table. */
    byte[] firstKey(int table, long number);

    /** Whether the readers draw no conclusion from a row's absence. Otherwise a lost row throws {@link LostRowsException}. */
    default boolean readsLossAsAbsence() {
        return false;
    }

    default ImmutableFiles.Name nameOf(long number) {
        return new ImmutableFiles.Name(kind(), number);
    }

    /** Returns one of the eight-byte numbers that follow a key's table, or zero if the key ends before it. */
    static long numberIn(byte[] key, int index) {
        int offset = 1 + index * Long.BYTES;
        return ByteBuffer.wrap(Arrays.copyOf(key, offset + Long.BYTES)).getLong(offset);
    }
}
