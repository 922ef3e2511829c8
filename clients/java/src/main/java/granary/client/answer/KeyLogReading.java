package granary.client.answer;

import granary.protocol.keys.log.KeyLogPage;
import granary.protocol.keys.log.KeyUse;
import java.util.List;

/**
 * A verified page of a key log, as it stood after one sealed block.
 *
 * @param uses exactly the entries from index {@code from} up to the log's size or the next multiple of {@link #PAGE},
 *     whichever comes first
 * @param size how many entries the log had after that block, which is at least {@code from}
 * @param timeMillis that block's ledger time
 */
public record KeyLogReading(long from, List<KeyUse> uses, long size, long height, long timeMillis) {
    public static final int PAGE = KeyLogPage.ENTRIES;

    public KeyLogReading {
        uses = List.copyOf(uses);
    }
}
