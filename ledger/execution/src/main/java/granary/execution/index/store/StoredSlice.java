package granary.execution.index.store;

import granary.execution.ledger.history.EntryTree;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerklePath;
import granary.protocol.port.Writes;
import granary.protocol.state.PackedEntries;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The disk writes that store and index one {@link EntrySlice}, a consecutive part of a block's entries. It also has
 * each entry's account, which waits in memory to be written to the {@link AccountSegments}.
 */
public final class StoredSlice {
    /** The upper part of a slice's tree, which is stored apart from its pages. */
    record Hashes(MerklePath path, List<Hash> pageRoots) implements Encodable {
        static Hashes read(LayoutReader in) {
            return new Hashes(MerklePath.read(in), in.each(in.u8(), Hash::read));
        }

        @Override
        public void write(LayoutWriter out) {
            out.put(path).u8(pageRoots.size()).each(pageRoots);
        }
    }

    private final long height;
    private final int number;
    private final Writes writes = new Writes();
    private final long[] accounts;

    private StoredSlice(long height, int number, int entries) {
        this.height = height;
        this.number = number;
        accounts = new long[entries];
    }

    /** Makes a slice of a block that ran here, whose tree has the hashes already. */
    public static StoredSlice of(long height, int number, EntryTree block) {
        int first = number * EntrySlice.MAX_ENTRIES;
        List<Hash> roots = block.level(EntrySlice.PAGE_LEVEL);
        var hashes = new Hashes(
                block.pathFrom(EntrySlice.LEVEL, number),
                roots.subList(number * EntrySlice.PAGES, Math.min(roots.size(), (number + 1) * EntrySlice.PAGES)));
        return of(height, number, hashes, block.packed(), first);
    }

    /** The slice's entries begin with the one at index {@code first}. */
    static StoredSlice of(long height, int number, Hashes hashes, PackedEntries entries, int first) {
        int count = Math.min(EntrySlice.MAX_ENTRIES, entries.count() - first);
        var slice = new StoredSlice(height, number, count);
        slice.writes.put(IndexTable.SLICE.key(height, number), hashes.encode());
        var codec = new PageCodec();
        var runs = new FeedRun.Builder[0];
        var entry = new EntryView(ByteBuffer.wrap(entries.bytes().array()), entries.start(first));
        for (int index = 0; index < count; index++, entry = entry.next()) {
            int inBlock = number * EntrySlice.MAX_ENTRIES + index;
            if (index % EntrySlice.PAGE_ENTRIES == 0) {
                slice.writes.put(
                        IndexTable.PAGE.key(height, inBlock / EntrySlice.PAGE_ENTRIES),
                        codec.encode(entry, Math.min(EntrySlice.PAGE_ENTRIES, count - index)));
            }
            slice.accounts[index] = entry.account();
            int member = entry.member();
            if (member >= runs.length) {
                runs = Arrays.copyOf(runs, member + 1);
            }
            if (runs[member] == null) {
                runs[member] = new FeedRun.Builder(height, member, entry.sequence());
            }
            runs[member].add(inBlock);
        }
        Stream.of(runs).filter(Objects::nonNull).forEach(run -> run.putIn(slice.writes));
        return slice;
    }

    public long height() {
        return height;
    }

    int number() {
        return number;
    }

    public Writes writes() {
        return writes;
    }

    /** Copies this slice's accounts to their places among its block's. */
    void copyAccountsTo(long[] ofBlock) {
        System.arraycopy(accounts, 0, ofBlock, number * EntrySlice.MAX_ENTRIES, accounts.length);
    }
}
