package granary.execution.chain;

import granary.protocol.codec.LayoutReader;
import granary.protocol.mark.StampRange;
import granary.protocol.port.Disk;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.salvage.SalvageRule;
import java.nio.ByteBuffer;
import java.util.OptionalLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The block log's tables on an executor's disk, each identified by the first byte of its keys. */
public enum LogTable {
    STAMPS(StampRange.TABLE),
    STATE(21),
    /** Final blocks, by height. */
    BLOCKS(SalvageRule.LOG_BLOCKS_TABLE),
    /** The finalizations of those blocks that came with one of their own, by height. */
    FINALIZATIONS(SalvageRule.LOG_FINALIZATIONS_TABLE),
    /** What the node has promised in its last recovery. */
    PROMISE(24),
    /** The members' stop behind that promise. */
    STOP(25),
    /** The height through which the log keeps no blocks, if that is not zero. */
    FLOOR(26);

    private final byte tag;

    LogTable(int tag) {
        this.tag = (byte) tag;
    }

    public byte[] key() {
        return new byte[] {tag};
    }

    public byte[] key(long height) {
        return ByteBuffer.allocate(1 + Long.BYTES).put(tag).putLong(height).array();
    }

    <T> @Nullable T get(Disk disk, long height, Function<LayoutReader, T> read) {
        byte[] stored = disk.get(key(height));
        return stored == null ? null : UnreadableDataException.decodeStored(stored, read);
    }

    public static long floorOn(Disk disk) {
        byte[] stored = disk.get(FLOOR.key());
        return stored == null ? 0 : UnreadableDataException.decodeStored(stored, LayoutReader::i64);
    }

    OptionalLong firstHeightFrom(Disk disk, long height) {
        return disk.scan(key(height), key(Long.MAX_VALUE), 1).stream()
                .mapToLong(entry -> ByteBuffer.wrap(entry.key().array()).getLong(1))
                .findFirst();
    }
}
