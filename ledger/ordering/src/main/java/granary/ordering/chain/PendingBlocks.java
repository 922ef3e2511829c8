package granary.ordering.chain;

import granary.protocol.certificate.BatchHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Principal;
import granary.protocol.port.Disk;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.Writes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stores the blocks that may yet become final: a leader's first proposal in each view, and the blocks that were fetched
 * under a certificate. Each is written on arrival, so that it is on disk with any vote for it or for a descendant.
 *
 * <p>Only a finalization prunes them, and a leader chooses how large its block is. So memory holds only the last few.
 */
public final class PendingBlocks {
    /**
     * The blocks that are not final and stay in memory. The others are read from disk when they are needed. This is
     * more than the near views can have.
     */
    private static final int BLOCKS_IN_MEMORY = 64;

    /** What the rules need to know of an ancestor: its header, each lane's weight in it, and its batches. */
    public record Outline(
            BlockHeader header, Map<Principal, Integer> weights, List<Hash> batches, int certificateBytes) {
        public long height() {
            return header.height();
        }
    }

    private record Held(Hash digest, Block block) implements Encodable {
        static Held read(LayoutReader in) {
            Block block = Block.read(in);
            return new Held(block.digest(), block);
        }

        long view() {
            return viewOf(block.header());
        }

        /** Many views may vote on an opening block. It is filed just above its parent, and goes once the chain has passed that. */
        static long viewOf(BlockHeader header) {
            return header.isOpening() ? header.parentView() + 1 : header.view();
        }

        @Override
        public void write(LayoutWriter out) {
            block.write(out);
        }
    }

    private final Disk disk;
    private final ViewTable<Held> blocks;
    private final SequencedMap<Hash, Outline> outlines = new LinkedHashMap<>();

    PendingBlocks(Disk disk) {
        this.disk = disk;
        blocks = new ViewTable<>(
                disk,
                new ViewTable.Filing<>(OrderingTable.PENDING_BLOCKS, Held::read, Held::view, Held::digest),
                BLOCKS_IN_MEMORY,
                PendingBlocks::isOutOfRange);
    }

    /**
     * Earlier releases stored headers with numbers that no block may have, and those can never become final. The digest
     * in the key tells such a header from other data that cannot be decoded.
     */
    private static boolean isOutOfRange(Disk.Entry entry) {
        byte[] stored = entry.value().array();
        if (stored.length < Block.HEADER_BYTES) {
            return false;
        }
        try {
            var _ = BlockHeader.read(new LayoutReader(stored));
            return false;
        } catch (MalformedException _) {
            var in = new LayoutReader(stored);
            var header = new BlockHeader(in.i64(), in.i64(), in.i64(), Hash.read(in), in.i64(), Hash.read(in));
            return Arrays.equals(
                    entry.key().array(), OrderingTable.PENDING_BLOCKS.key(Held.viewOf(header), header.digest()));
        }
    }

    /** Finds a block on which that view votes. */
    public @Nullable Block get(long view, Hash digest) {
        Block filed = filedUnder(view, digest);
        if (filed != null) {
            return filed;
        }
        Block elsewhere = get(digest);
        return elsewhere != null && elsewhere.header().isOpening() ? elsewhere : null;
    }

    private @Nullable Block filedUnder(long view, Hash digest) {
        return among(blocks.in(view).stream(), digest);
    }

    /** Finds a block for a peer, which names no view. */
    public @Nullable Block get(Hash digest) {
        if (!needsDiskFor(digest)) {
            return among(blocks.recentFrom(0), digest);
        }
        byte[] view = disk.get(OrderingTable.PENDING_VIEWS.key(0, digest));
        return view == null ? null : filedUnder(UnreadableDataException.decodeStored(view, LayoutReader::i64), digest);
    }

    /** Whether {@link #get(Hash)} would have to read the disk. */
    public boolean needsDiskFor(Hash digest) {
        return blocks.hasOlder() && among(blocks.recentFrom(0), digest) == null;
    }

    @Nullable
    Outline outline(long view, Hash digest) {
        if (outlines.size() > BLOCKS_IN_MEMORY) {
            outlines.pollFirstEntry();
        }
        return outlines.computeIfAbsent(digest, _ -> {
            Block block = get(view, digest);
            return block == null
                    ? null
                    : new Outline(
                            block.header(),
                            block.batches().stream()
                                    .collect(Collectors.toMap(
                                            BatchHeader::disperser,
                                            BatchHeader::weight,
                                            Integer::sum,
                                            LinkedHashMap::new)),
                            block.batches().stream().map(BatchHeader::id).toList(),
                            block.certificate().bytes());
        });
    }

    /** Returns this block and its ancestors, lowest first, as far as they are here, are wanted, and fit in the bytes. */
    List<Block> downFrom(long topView, Hash top, Predicate<BlockHeader> wanted, int maxBytes) {
        var found = new ArrayList<Block>();
        int bytes = 0;
        for (Block block = get(topView, top);
                block != null && wanted.test(block.header()) && bytes < maxBytes;
                block = filedUnder(block.header().parentView(), block.header().parent())) {
            found.add(block);
            bytes += block.bytes();
        }
        return found.reversed();
    }

    public void hold(Block block) {
        var held = new Held(block.digest(), block);
        if (filedUnder(held.view(), held.digest()) == null) {
            var writes = new Writes();
            Runnable written = blocks.put(
                    held,
                    writes,
                    older -> writes.put(
                            OrderingTable.PENDING_VIEWS.key(0, older.digest()),
                            new LayoutWriter(Long.BYTES).i64(older.view()).toArray()));
            disk.write(writes, written);
        }
    }

    /**
     * Drops the blocks that the chain has passed. A block that may belong in a gap stays, because the peer that sent the
     * tip may be withholding the only other copy. Those that are on disk alone go together, once there is no gap.
     */
    void prune(FinalizedChain chain) {
        var writes = new Writes();
        long headView = chain.head().view();
        blocks.deleteRecent(
                held -> held.view() <= headView
                        && !chain.mayBeMissing(held.block().header()),
                writes);
        outlines.values().removeIf(outline -> outline.header().view() <= headView);
        if (chain.missingBlocks() == 0 && blocks.deleteOlderThrough(headView, writes)) {
            writes.deleteRange(OrderingTable.PENDING_VIEWS.key(), OrderingTable.PENDING_VIEWS.key(1));
        }
        disk.write(writes, () -> {});
    }

    private static @Nullable Block among(Stream<Held> candidates, Hash digest) {
        return candidates
                .filter(held -> held.digest().equals(digest))
                .map(Held::block)
                .findFirst()
                .orElse(null);
    }
}
