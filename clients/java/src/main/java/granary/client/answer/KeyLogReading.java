package granary.client.answer;

import granary.protocol.crypto.MerkleFrontier;
import granary.protocol.keys.log.KeyLogPage;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.keys.log.PackedUses;
import java.util.List;

/**
 * A verified page of a key log, as it stood after one sealed block.
 *
 * @param before the log's frontier just before the page, which commits to every earlier entry
 * @param uses exactly the entries from index {@link #from} up to the log's size or the next multiple of {@link #PAGE},
 *     whichever comes first
 * @param size how many entries the log had after that block, which is at least {@code from}
 * @param epoch the epoch whose executors sealed that block
 * @param timeMillis that block's ledger time
 */
public record KeyLogReading(
        MerkleFrontier before, List<KeyUse> uses, long size, long epoch, long height, long timeMillis) {
    public static final int PAGE = KeyLogPage.ENTRIES;

    public KeyLogReading {
        uses = List.copyOf(uses);
    }

    public long from() {
        return before.size();
    }

    /** Returns the index just after the page. */
    public long end() {
        return from() + uses.size();
    }

    /** Returns the frontier of the log's entries before that index, which lies from {@link #from} to {@link #end}. */
    public MerkleFrontier frontierAt(long index) {
        return PackedUses.of(uses.subList(0, Math.toIntExact(index - from()))).appendTo(before);
    }
}
