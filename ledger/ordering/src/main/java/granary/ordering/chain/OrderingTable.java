package granary.ordering.chain;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.mark.StampRange;
import granary.protocol.port.Disk;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.Writes;
import granary.protocol.salvage.SalvageRule;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The tables on an orderer's disk. A key is the table's tag and then a view or a height, by which keys sort. */
public enum OrderingTable {
    /** This record exists from when a loss of data is noticed until the fence replaces it. */
    LOSS(1),
    FENCE(2),
    /** The view through which this node's votes have been deleted. */
    WATERMARK(3),
    VOTES(4),
    CERTIFICATES(5),
    PENDING_BLOCKS(6),
    FINAL_BLOCKS(SalvageRule.CHAIN_BLOCKS_TABLE),
    FINALIZATIONS(SalvageRule.CHAIN_FINALIZATIONS_TABLE),
    GAPS(9),
    /** The length of a volume, if it is not the standard one, for whoever inspects the disk. */
    VOLUME_BLOCKS(14),
    /** The height that the scrubber's current pass has reached. */
    SCRUBBED(10),
    /** The view of each pending block that has left memory, by its digest. */
    PENDING_VIEWS(11),
    /** What the node has given the members for a recovery of this epoch. */
    NONCE(13),
    /** The stamps that the vote mark may hold, if this disk is the one that it vouches for. */
    STAMPS(StampRange.TABLE);

    /** How many certificates a starting orderer reads at once. */
    private static final int ENTRIES_PER_SCAN = 64;

    private final int tag;

    OrderingTable(int tag) {
        this.tag = tag;
    }

    /** The key of a table's only entry, which is also below every other key of the table. */
    public byte[] key() {
        return new byte[] {(byte) tag};
    }

    public byte[] key(long number) {
        return new LayoutWriter(9).u8(tag).i64(number).toArray();
    }

    public byte[] key(long number, Encodable name) {
        return new LayoutWriter(64).u8(tag).i64(number).put(name).toArray();
    }

    public Writes putNumber(Writes writes, long number) {
        return writes.put(key(), new LayoutWriter(8).i64(number).toArray());
    }

    /** Returns the table's one number, or zero if none was ever stored. */
    public long number(Disk disk) {
        byte[] stored = disk.get(key());
        return stored == null ? 0 : UnreadableDataException.decodeStored(stored, LayoutReader::i64);
    }

    <T> @Nullable T get(Disk disk, long number, Function<LayoutReader, T> read) {
        byte[] stored = disk.get(key(number));
        return stored == null ? null : UnreadableDataException.decodeStored(stored, read);
    }

    public <T> @Nullable T lastBelow(Disk disk, long number, Function<LayoutReader, T> read) {
        Disk.Entry entry = disk.last(key(), key(number));
        return entry == null ? null : entry.decode(read);
    }

    /** Returns the lowest number, from this one up, under which the table has an entry. */
    OptionalLong firstNumberFrom(Disk disk, long number) {
        return disk.scan(key(number), key(Long.MAX_VALUE), 1).stream()
                .mapToLong(entry ->
                        UnreadableDataException.decodeStored(entry.key().array(), OrderingTable::numberInKey))
                .findFirst();
    }

    private static long numberInKey(LayoutReader key) {
        var _ = key.u8();
        return key.i64();
    }

    /** Reads the whole table a few entries at a time, so that it need not fit in memory. */
    <T> void forEach(Disk disk, Function<LayoutReader, T> read, Consumer<T> action) {
        List<Disk.Entry> page = disk.scan(key(), key(Long.MAX_VALUE), ENTRIES_PER_SCAN);
        while (!page.isEmpty()) {
            page.forEach(entry -> action.accept(entry.decode(read)));
            page = disk.scan(page.getLast().nextKey(), key(Long.MAX_VALUE), ENTRIES_PER_SCAN);
        }
    }

    /** Reads the whole table, so it is only for a small one. */
    public <T> List<T> all(Disk disk, Function<LayoutReader, T> read) {
        return disk.scan(key(), key(Long.MAX_VALUE), Integer.MAX_VALUE).stream()
                .map(entry -> entry.decode(read))
                .toList();
    }
}
