package granary.ordering.chain;

import granary.protocol.certificate.BatchHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Principal;
import granary.protocol.port.Disk;
import granary.protocol.port.Writes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Stores the blocks that may yet become final: a leader's first proposal in each view, and the blocks that were fetched
 * under a certificate. Each is written on arrival, so that it is on disk with any vote for it or for a descendant.
 *
 * <p>Only a finalization prunes them, and a leader chooses how large its block is. So memory holds their headers, and
 * only the last few blocks themselves.
 */
public final class PendingBlocks {
    /** This is more than the near views can have. */
    private static final int BLOCKS_IN_MEMORY = 64;

    /** What the rules need to know of an ancestor: its header, each lane's weight in it, and its batches. */
    public record Outline(BlockHeader header, Map<Principal, Integer> weights, List<Hash> batches) {
        public long height() {
            return header.height();
        }
    }

    private final Disk disk;
    private final CachedValues<Block> blocks;
    private final Map<Hash, BlockHeader> headers = new LinkedHashMap<>();

    /** Only the blocks under a notarization get an outline, and backpressure bounds the batches that those name. */
    private final Map<Hash, Outline> outlines = new HashMap<>();

    PendingBlocks(Disk disk) {
        this.disk = disk;
        blocks = new CachedValues<>(disk, BLOCKS_IN_MEMORY, Block::read);
        OrderingTable.PENDING_BLOCKS.forEach(disk, Block::read, block -> headers.put(block.digest(), block.header()));
    }

    public @Nullable Block get(Hash digest) {
        BlockHeader header = headers.get(digest);
        return header == null ? null : blocks.get(key(digest, header));
    }

    /** Whether {@link #get} would have to read the disk. */
    public boolean isOnlyOnDisk(Hash digest) {
        BlockHeader header = headers.get(digest);
        return header != null && !blocks.isInMemory(key(digest, header));
    }

    @Nullable
    Outline outline(Hash digest) {
        return outlines.computeIfAbsent(digest, _ -> {
            Block block = get(digest);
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
                            block.batches().stream().map(BatchHeader::id).toList());
        });
    }

    /** Returns this block and its ancestors, lowest first, as far as they are here, are wanted, and fit in the bytes. */
    List<Block> downFrom(Hash top, Predicate<BlockHeader> wanted, int maxBytes) {
        var found = new ArrayList<Block>();
        int bytes = 0;
        Hash digest = top;
        for (BlockHeader header = headers.get(digest);
                header != null && wanted.test(header) && bytes < maxBytes;
                header = headers.get(digest)) {
            found.add(blocks.get(key(digest, header)));
            bytes += found.getLast().bytes();
            digest = header.parent();
        }
        return found.reversed();
    }

    public void hold(Block block) {
        Hash digest = block.digest();
        if (headers.putIfAbsent(digest, block.header()) == null) {
            blocks.put(key(digest, block.header()), block);
        }
    }

    void prune(Predicate<BlockHeader> settled) {
        var writes = new Writes();
        for (var entries = headers.entrySet().iterator(); entries.hasNext(); ) {
            Map.Entry<Hash, BlockHeader> entry = entries.next();
            if (settled.test(entry.getValue())) {
                blocks.delete(key(entry.getKey(), entry.getValue()), writes);
                outlines.remove(entry.getKey());
                entries.remove();
            }
        }
        disk.write(writes, () -> {});
    }

    private static byte[] key(Hash digest, BlockHeader header) {
        return OrderingTable.PENDING_BLOCKS.key(header.view(), digest);
    }
}
