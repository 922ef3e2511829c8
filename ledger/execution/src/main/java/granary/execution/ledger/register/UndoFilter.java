package granary.execution.ledger.register;

import granary.protocol.register.LeafRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Reduces the undo records after one height to what that height needs, which is the first overwriting of each byte of
 * each leaf. What passes is therefore about one copy of the register at most, however many blocks follow. The filter
 * itself takes a byte for each record. One task at a time may use it.
 */
public final class UndoFilter {
    /** An undo patch begins at one of 255 multiples of this, so that one byte can say where it began. */
    private static final int STEP_BYTES = 16;

    private static final int MAX_STEPS = 254;

    private final int records;

    /** For each slot of a page: one more than the step at which its saved bytes begin, or zero if none are saved. */
    private final Map<Integer, byte[]> savedFrom = new HashMap<>();

    /** The register had this many records at the height. */
    public UndoFilter(int records) {
        this.records = records;
    }

    /** Returns how many bytes an undo patch keeps, when a write has left this many unchanged. */
    static int keptOf(int unchangedBytes) {
        return Math.min(unchangedBytes / STEP_BYTES, MAX_STEPS) * STEP_BYTES;
    }

    /** Takes the undo records of the next blocks, and returns the needed patches by page. Both are earliest first. */
    public SortedMap<Integer, List<LeafPatches>> reduce(List<BlockUndo> undos) {
        var byPage = new TreeMap<Integer, List<LeafPatches>>();
        for (BlockUndo undo : undos) {
            undo.patches().countsByPage().forEach((page, count) -> {
                LeafPatches needed = neededOf(undo.patches(), LeafRange.page(page), count);
                if (needed.count() > 0) {
                    byPage.computeIfAbsent(page, _ -> new ArrayList<>()).add(needed);
                }
            });
        }
        return byPage;
    }

    private LeafPatches neededOf(LeafPatches patches, LeafRange page, int count) {
        var needed = new LeafPatches.Builder(count);
        byte[] steps = savedFrom.computeIfAbsent(page.index(), _ -> new byte[page.size(records)]);
        patches.forEach(page.first(), page.first() + steps.length, (slot, kept, tail, offset, length) -> {
            int step = Byte.toUnsignedInt(steps[slot - page.first()]);
            int unsaved = step == 0 ? Integer.MAX_VALUE : (step - 1) * STEP_BYTES;
            if (kept < unsaved) {
                needed.add(slot, kept, tail, offset, Math.min(length, unsaved - kept));
                steps[slot - page.first()] = (byte) (kept / STEP_BYTES + 1);
            }
        });
        return needed.build();
    }
}
