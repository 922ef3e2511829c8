package granary.protocol.follow.serve;

import granary.protocol.chain.Block;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.crypto.Hash;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Caches the last few final blocks, so that peers that keep up with the chain are served without a disk read. */
public final class RecentBlocks implements FinalBlocks {
    /** The final blocks that are served from memory. */
    private static final int KEPT = 32;

    private final NavigableMap<Long, Entry> byHeight = new TreeMap<>();

    private record Entry(Block block, Hash digest, @Nullable VoteCertificate finalization) {}

    public void add(List<Block> blocks, VoteCertificate finalization) {
        for (Block block : blocks.subList(Math.max(0, blocks.size() - KEPT), blocks.size())) {
            Hash digest = block.digest();
            byHeight.put(
                    block.height(), new Entry(block, digest, finalization.finalizes(digest) ? finalization : null));
        }
        long height = blocks.getLast().height();
        byHeight.headMap(height - KEPT, true).clear();
    }

    public void clear() {
        byHeight.clear();
    }

    /** Whether the cache has every block from this height to the head. */
    public boolean reachesBackTo(long height) {
        return byHeight.containsKey(height) && byHeight.tailMap(height).size() == byHeight.lastKey() - height + 1;
    }

    /** Returns the cached blocks above this height, lowest first. */
    public List<Block> above(long height) {
        return byHeight.tailMap(height, false).values().stream()
                .map(Entry::block)
                .toList();
    }

    public Optional<Block> find(Hash digest) {
        return byHeight.values().stream()
                .filter(entry -> entry.digest().equals(digest))
                .map(Entry::block)
                .findFirst();
    }

    @Override
    public @Nullable Block block(long height) {
        Entry entry = byHeight.get(height);
        return entry == null ? null : entry.block();
    }

    @Override
    public @Nullable VoteCertificate finalization(long height) {
        Entry entry = byHeight.get(height);
        return entry == null ? null : entry.finalization();
    }

    @Override
    public OptionalLong finalizedHeightFrom(long height) {
        return byHeight.tailMap(height).values().stream()
                .filter(entry -> entry.finalization() != null)
                .mapToLong(entry -> entry.block().height())
                .findFirst();
    }
}
