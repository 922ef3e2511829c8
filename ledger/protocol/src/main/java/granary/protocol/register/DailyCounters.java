package granary.protocol.register;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.keys.ChargeDay;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One of the 256 groups of a member's daily counters. A charge drops the group's counters whose days are long over, so
 * nothing has to be swept, and a counter that is no longer used takes no place.
 *
 * @param counters those that stand above zero, in the order in which they rose above it
 */
public record DailyCounters(RecordKey.OfCounters key, List<Counter> counters) implements RegisterRecord {
    public static final int MAX_IN_GROUP = 32;

    /** A counter is kept for this long after its end, which is as long as any day in any zone that could overlap it. */
    private static final long KEPT_MILLIS = 26 * 3_600_000;

    /** A sum of charges, which ends with the latest of their days. */
    public record Counter(long name, long total, long endsMillis) implements Encodable {
        @Override
        public void write(LayoutWriter out) {
            out.i64(name).i64(total).i64(endsMillis);
        }
    }

    public DailyCounters {
        counters = List.copyOf(counters);
        MalformedException.require(counters.size() <= MAX_IN_GROUP, "a group has at most 32 counters");
    }

    /** Returns the group as it stands at that ledger time, given what the register holds under its key. */
    public static DailyCounters at(long ledgerMillis, RecordKey.OfCounters key, @Nullable RegisterRecord filed) {
        var kept = new ArrayList<Counter>(filed instanceof DailyCounters group ? group.counters : List.of());
        kept.removeIf(each -> each.endsMillis <= ledgerMillis - KEPT_MILLIS);
        return new DailyCounters(key, kept);
    }

    static DailyCounters read(RecordKey.OfCounters key, LayoutReader in) {
        return new DailyCounters(key, in.each(in.u8(), item -> new Counter(item.i64(), item.i64(), item.i64())));
    }

    /**
     * Returns the counter as a charge of that day finds it. Days that overlap share one total, so signers that disagree
     * about midnight can lose an allowance, but never gain one.
     */
    public Counter on(ChargeDay day, long name) {
        int place = placeOf(name);
        if (place < 0 || counters.get(place).endsMillis <= day.beginsMillis()) {
            return new Counter(name, 0, day.endsMillis());
        }
        Counter shared = counters.get(place);
        return new Counter(name, shared.total, Math.max(shared.endsMillis, day.endsMillis()));
    }

    public boolean hasRoomFor(long name) {
        return counters.size() < MAX_IN_GROUP || placeOf(name) >= 0;
    }

    public DailyCounters with(Counter counter) {
        var changed = new ArrayList<>(counters);
        int place = placeOf(counter.name);
        if (place < 0) {
            changed.add(counter);
        } else {
            changed.set(place, counter);
        }
        changed.removeIf(each -> each.total == 0);
        return new DailyCounters(key, changed);
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(key).u8(counters.size()).each(counters);
    }

    private int placeOf(long name) {
        for (int place = 0; place < counters.size(); place++) {
            if (counters.get(place).name == name) {
                return place;
            }
        }
        return -1;
    }
}
