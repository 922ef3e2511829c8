package granary.protocol.salvage;

import granary.protocol.chain.Block;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;
import granary.protocol.port.Disk;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.Writes;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The blocks and finalizations of a damaged database, by height and digest. Some may be of a branch that was given up, so they
 * wait outside the chain until the block above a gap names one. Tasks may read them.
 */
public final class SalvagedBlocks {
    /** A gap is filled with about this much of salvaged blocks at a time. */
    private static final int RUN_BYTES = 1 << 20;

    private enum Part {
        BLOCK(0),
        FINALIZATION(1);

        final int tag;

        Part(int tag) {
            this.tag = tag;
        }
    }

    /**
     * Consecutive blocks, lowest first, of which there may be none.
     *
     * @param finalizations by height
     * @param removal must be written together with the blocks
     */
    public record Run(List<Block> blocks, SortedMap<Long, VoteCertificate> finalizations, Writes removal) {}

    private SalvagedBlocks() {}

    public static boolean areOn(Disk disk) {
        return !disk.scan(firstKeyAt(0), firstKeyAt(Long.MAX_VALUE), 1).isEmpty();
    }

    /** Follows the hashes down from the block of that height and digest, but not below the lowest height. */
    public static Run downFrom(Disk disk, long height, Hash digest, long lowestHeight) {
        var blocks = new ArrayList<Block>();
        var finalizations = new TreeMap<Long, VoteCertificate>();
        Hash wanted = digest;
        int bytes = 0;
        for (long next = height; next >= lowestHeight && bytes < RUN_BYTES; next--) {
            byte[] stored = disk.get(key(next, wanted, Part.BLOCK));
            if (stored == null) {
                break;
            }
            byte[] finalization = disk.get(key(next, wanted, Part.FINALIZATION));
            if (finalization != null) {
                finalizations.put(next, UnreadableDataException.decodeStored(finalization, VoteCertificate::read));
                bytes += finalization.length;
            }
            blocks.add(UnreadableDataException.decodeStored(stored, Block::read));
            wanted = blocks.getLast().header().parent();
            bytes += stored.length;
        }
        var removal = new Writes().deleteRange(firstKeyAt(height + 1 - blocks.size()), firstKeyAt(height + 1));
        return new Run(blocks.reversed(), finalizations, removal);
    }

    /** Returns the deletion of whatever is left at these heights, whose true blocks the node must have. */
    public static Writes removalOf(Disk disk, long firstHeight, long lastHeight) {
        byte[] from = firstKeyAt(firstHeight);
        byte[] until = firstKeyAt(lastHeight + 1);
        return disk.scan(from, until, 1).isEmpty() ? new Writes() : new Writes().deleteRange(from, until);
    }

    static byte[] prefix() {
        return new byte[] {0, 0x24};
    }

    static Disk.Entry ofBlock(Disk.Entry row) {
        Block block = LayoutReader.decode(row.value().array(), Block::read);
        return new Disk.Entry(Bytes.wrap(key(block.height(), block.digest(), Part.BLOCK)), row.value());
    }

    static Disk.Entry ofFinalization(Disk.Entry row) {
        long height = new LayoutReader(row.key().array(), 1, row.key().length() - 1).i64();
        Hash digest = LayoutReader.decode(row.value().array(), VoteCertificate::read)
                .vote()
                .block();
        return new Disk.Entry(Bytes.wrap(key(height, digest, Part.FINALIZATION)), row.value());
    }

    private static byte[] firstKeyAt(long height) {
        return new LayoutWriter().raw(prefix()).i64(height).toArray();
    }

    private static byte[] key(long height, Hash digest, Part part) {
        return new LayoutWriter()
                .raw(firstKeyAt(height))
                .put(digest)
                .u8(part.tag)
                .toArray();
    }
}
