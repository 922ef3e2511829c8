package granary.testbed.history.check;

import granary.testbed.history.input.History;
import granary.testbed.history.input.Sends;
import granary.testbed.history.input.SideRecord;
import granary.testbed.history.input.Transfers;
import granary.testbed.history.verdict.Promise;
import granary.testbed.history.verdict.ViolationLog;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** What the side load's clients had seen, and when. They are the clients of the plain transfers, so those count too. */
public final class SideProofTimes {
    private final History history;
    private final Seen byAnybody = new Seen();
    private final Map<Integer, Seen> byMember = new HashMap<>();

    /** From a time to the highest height seen by then. Both rise together. */
    private static final class Seen {
        private final NavigableMap<Long, Long> heights = new TreeMap<>();

        void add(long micros, long height) {
            if (before(micros + 1) < height) {
                heights.put(micros, height);
                Iterator<Long> later = heights.tailMap(micros, false).values().iterator();
                while (later.hasNext() && later.next() <= height) {
                    later.remove();
                }
            }
        }

        long before(long micros) {
            Map.Entry<Long, Long> last = heights.lowerEntry(micros);
            return last == null ? 0 : last.getValue();
        }
    }

    public SideProofTimes(History history, SideRecord side) {
        this.history = history;
        side.sightings().forEach(call -> {
            byAnybody.add(call.doneMicros(), call.height());
            of(call.member()).add(call.doneMicros(), call.height());
        });
        history.reads.forEach(read -> of(read.member()).add(read.doneMicros(), read.height()));
        Sends sends = history.sends;
        IntStream.range(0, sends.rows())
                .filter(sends::isSaved)
                .forEach(row -> of(Math.floorMod(sends.from[row], history.setting.members()))
                        .add(sends.savedMicros[row], sends.height[row]));
    }

    long byAnybodyBefore(long micros) {
        return Math.max(byAnybody.before(micros), history.sightings.highestBefore(micros, 0));
    }

    public void checkReads(SideRecord side, ViolationLog findings) {
        side.reads().forEach(call -> {
            long floor = Math.max(
                    history.setting.opening().height(), of(call.member()).before(call.sentMicros()));
            if (call.height() < floor) {
                findings.add(
                        Promise.READ_YOUR_SAVES,
                        () -> call + " is at height " + call.height() + ", but its member had seen " + floor);
            }
            long longAgo = byAnybodyBefore(call.sentMicros() - FreshRead.MAX_AGE_MICROS - Transfers.CLOCK_SLACK_MICROS);
            if (call.height() < longAgo) {
                findings.add(
                        Promise.FRESH_READ,
                        () -> call + " is at height " + call.height() + ", long after " + longAgo + " was seen");
            }
        });
    }

    private Seen of(int member) {
        return byMember.computeIfAbsent(member, _ -> new Seen());
    }
}
