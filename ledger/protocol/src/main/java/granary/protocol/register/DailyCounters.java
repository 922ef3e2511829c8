package granary.protocol.register;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One of the 256 groups of a member's daily counters, as of the last day on which it was charged. The first charge of a
 * later day replaces them all, so nothing has to be swept, and a counter that is no longer used takes no place.
 *
 * @param day whole days of ledger time since 1970, in UTC
 * @param counters those that stand above zero, in the order in which they rose above it
 */
public record DailyCounters(RecordKey.OfCounters key, int day, List<Counter> counters) implements RegisterRecord {
    public static final int MAX_IN_GROUP = 32;

    private static final long DAY_MILLIS = 86_400_000;

    public record Counter(long name, long total) implements Encodable {
        @Override
        public void write(LayoutWriter out) {
            out.i64(name).i64(total);
        }
    }

    public DailyCounters {
        counters = List.copyOf(counters);
        MalformedException.require(counters.size() <= MAX_IN_GROUP, "a group has at most 32 counters");
    }

    /** Returns the group as it stands at that ledger time, given what the register holds under its key. */
    public static DailyCounters at(long ledgerMillis, RecordKey.OfCounters key, @Nullable RegisterRecord filed) {
        int day = Math.toIntExact(Math.floorDiv(ledgerMillis, DAY_MILLIS));
        return filed instanceof DailyCounters group && group.day == day
                ? group
                : new DailyCounters(key, day, List.of());
    }

    /** Returns the first ledger time after this one at which every counter is back at zero. */
    public static long resetAfter(long ledgerMillis) {
        return (Math.floorDiv(ledgerMillis, DAY_MILLIS) + 1) * DAY_MILLIS;
    }

    static DailyCounters read(RecordKey.OfCounters key, LayoutReader in) {
        return new DailyCounters(key, in.i32(), in.each(in.u8(), item -> new Counter(item.i64(), item.i64())));
    }

    public long totalOf(long counter) {
        int place = placeOf(counter);
        return place < 0 ? 0 : counters.get(place).total;
    }

    public DailyCounters with(long counter, long total) {
        var changed = new ArrayList<>(counters);
        int place = placeOf(counter);
        if (place < 0) {
            changed.add(new Counter(counter, total));
        } else {
            changed.set(place, new Counter(counter, total));
        }
        changed.removeIf(each -> each.total == 0);
        return new DailyCounters(key, day, changed);
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(key).i32(day).u8(counters.size()).each(counters);
    }

    private int placeOf(long counter) {
        for (int place = 0; place < counters.size(); place++) {
            if (counters.get(place).name == counter) {
                return place;
            }
        }
        return -1;
    }
}
