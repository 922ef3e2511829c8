package granary.protocol.port;

import java.util.List;
import java.util.Map;

/**
 * A layer's summary of a stopped node's disk, for its operator.
 *
 * @param timeMillis of the block at that height; zero if there is none
 * @param tables what the keys hold, by their first byte
 */
public record DiskInventory(long height, long timeMillis, List<Item> items, Map<Integer, String> tables) {
    /** A flag is 1 or 0. */
    public record Item(String name, long value) {}
}
