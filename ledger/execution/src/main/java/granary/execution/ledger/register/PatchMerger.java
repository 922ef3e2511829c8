package granary.execution.ledger.register;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Merges the patches of consecutive blocks into one for each leaf. Where a few accounts are busy, that halves them. */
public final class PatchMerger {
    /** The slots are merged in ranges with about this many patches, which the processor's cache holds. */
    private static final int PATCHES_PER_RANGE = 1 << 14;

    private final LeafPatches.Builder merged = new LeafPatches.Builder(0);

    /** Each patch's slot and then its number, so that sorting keeps the patches of one slot in their order. */
    private long[] order = {};

    private Patch[] patches = {};
    private int count;

    @SuppressWarnings("ArrayRecordComponent")
    private record Patch(int kept, byte[] tail, int offset, int length) {
        /** Returns what an earlier patch and this one do together. This one keeps more of the leaf than the earlier did. */
        Patch after(Patch earlier) {
            var both = new byte[kept - earlier.kept + length];
            System.arraycopy(earlier.tail, earlier.offset, both, 0, kept - earlier.kept);
            System.arraycopy(tail, offset, both, kept - earlier.kept, length);
            return new Patch(earlier.kept, both, 0, both.length);
        }
    }

    private PatchMerger() {}

    /** The blocks are given earliest first, with none left out, and the register has about that many records. */
    public static List<LeafPatches> merge(List<LeafPatches> blocks, int records) {
        int ranges = blocks.stream().mapToInt(LeafPatches::count).sum() / PATCHES_PER_RANGE + 1;
        int width = records / ranges;
        var merger = new PatchMerger();
        return IntStream.range(0, ranges)
                .mapToObj(range -> merger.mergeRange(
                        blocks, range * width, range + 1 == ranges ? Integer.MAX_VALUE : (range + 1) * width))
                .filter(patches -> patches.count() > 0)
                .toList();
    }

    private LeafPatches mergeRange(List<LeafPatches> blocks, int fromSlot, int untilSlot) {
        count = 0;
        blocks.forEach(block -> block.forEach(fromSlot, untilSlot, this::collect));
        Arrays.sort(order, 0, count);
        for (int first = 0, last = 0; first < count; first = ++last) {
            while (last + 1 < count && slotOf(last + 1) == slotOf(first)) {
                last++;
            }
            Patch all = patches[(int) order[last]];
            for (int place = last - 1; place >= first; place--) {
                Patch earlier = patches[(int) order[place]];
                all = earlier.kept < all.kept ? all.after(earlier) : all;
            }
            merged.add(slotOf(first), all.kept, all.tail, all.offset, all.length);
        }
        return merged.build();
    }

    private void collect(int slot, int kept, byte[] tail, int offset, int length) {
        if (count == order.length) {
            order = Arrays.copyOf(order, 2 * count + 1);
            patches = Arrays.copyOf(patches, order.length);
        }
        order[count] = (long) slot << Integer.SIZE | count;
        patches[count++] = new Patch(kept, tail, offset, length);
    }

    private int slotOf(int place) {
        return (int) (order[place] >>> Integer.SIZE);
    }
}
