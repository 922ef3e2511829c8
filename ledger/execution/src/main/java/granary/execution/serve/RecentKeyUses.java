package granary.execution.serve;

import granary.execution.ledger.keys.KeyLogGrowth;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.genesis.Capacity;
import granary.protocol.keys.log.KeyLogPage;
import granary.protocol.keys.log.PackedUses;
import granary.protocol.register.KeyLogHead;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * What the latest blocks appended to the key logs. Every payer follows its log, and asks for each block's uses as soon as they
 * exist. From the disk, each such page would take a dozen reads.
 */
final class RecentKeyUses {
    /** The blocks whose uses of keys can be served without the disk. */
    private static final int MAX_BLOCKS = 32;

    /** The size of the uses of keys that can be served without the disk, at the standard capacity. */
    private static final int MAX_BYTES = 8 << 20;

    private final Deque<List<KeyLogGrowth>> blocks = new ArrayDeque<>();

    /** By the log's number, and then by the index of the first entry. */
    private final Map<Integer, Map<Long, KeyLogGrowth>> byLog = new TreeMap<>();

    private int bytes;

    void add(List<KeyLogGrowth> ofBlock, Capacity capacity) {
        blocks.add(ofBlock);
        for (KeyLogGrowth growth : ofBlock) {
            ofLog(growth.head()).put(growth.first(), growth);
            bytes += growth.uses().bytes().length();
        }
        while (blocks.size() > MAX_BLOCKS || bytes > capacity.scaled(MAX_BYTES)) {
            for (KeyLogGrowth growth : blocks.remove()) {
                ofLog(growth.head()).remove(growth.first());
                bytes -= growth.uses().bytes().length();
            }
        }
    }

    /** Returns the page that starts at an index below the head's size, if it consists of whole recent blocks up to that head. */
    Optional<KeyLogPage> page(KeyLogHead head, long from) {
        if (KeyLogPage.endOf(from, head.size()) != head.size()) {
            return Optional.empty();
        }
        var parts = new ArrayList<KeyLogGrowth>();
        for (long next = from;
                next != head.size();
                next = parts.getLast().head().size()) {
            KeyLogGrowth part = ofLog(head).get(next);
            if (part == null) {
                return Optional.empty();
            }
            parts.add(part);
        }
        return Optional.of(new KeyLogPage(parts.getFirst().before(), join(parts), List.of()));
    }

    private static PackedUses join(List<KeyLogGrowth> parts) {
        if (parts.size() == 1) {
            return parts.getFirst().uses();
        }
        var joined = new LayoutWriter();
        parts.forEach(part -> joined.raw(part.uses().bytes().array()));
        return new PackedUses(Bytes.wrap(joined.toArray()));
    }

    private Map<Long, KeyLogGrowth> ofLog(KeyLogHead head) {
        return byLog.computeIfAbsent(head.key().number(), _ -> new TreeMap<>());
    }
}
