package granary.testbed.history.input;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * When each height was first proven to any client. A block that was final then cannot hold anything sent later. Times
 * from one machine are compared exactly. One from another machine counts as earlier only by more than the clocks' skew.
 */
public final class FirstProofTimes {
    private final RunSetting setting;
    private final List<OnMachine> machines;

    private static final class OnMachine {
        private final long[] heights;
        /** When this height or a greater one was first seen, so it never falls. */
        private final long[] seenMicros;

        OnMachine(Map<Long, Long> firstSeen) {
            heights = firstSeen.keySet().stream()
                    .mapToLong(Long::longValue)
                    .sorted()
                    .toArray();
            seenMicros = Arrays.stream(heights).map(firstSeen::get).toArray();
            for (int index = seenMicros.length - 2; index >= 0; index--) {
                seenMicros[index] = Math.min(seenMicros[index], seenMicros[index + 1]);
            }
        }

        long highestBefore(long micros) {
            int count = countBelow(seenMicros, micros);
            return count == 0 ? 0 : heights[count - 1];
        }
    }

    FirstProofTimes(Sends sends, List<AnsweredRead> reads, RunSetting setting) {
        this.setting = setting;
        List<Map<Long, Long>> first = Stream.<Map<Long, Long>>generate(HashMap::new)
                .limit(setting.machines())
                .toList();
        for (int row = 0; row < sends.rows(); row++) {
            if (sends.isSaved(row)) {
                first.get(machineOf(sends.from[row])).merge(sends.height[row], sends.savedMicros[row], Math::min);
            }
        }
        reads.forEach(read -> first.get(machineOf(read.member())).merge(read.height(), read.doneMicros(), Math::min));
        machines = first.stream().map(OnMachine::new).toList();
    }

    /** The time is by the clock of this account's member. A member's own number is one of its accounts. */
    public long highestBefore(long micros, long account) {
        int own = machineOf(account);
        long highest = setting.opening().height();
        for (int machine = 0; machine < machines.size(); machine++) {
            long surelyBefore = machine == own ? micros : micros - setting.skewMicros();
            highest = Math.max(highest, machines.get(machine).highestBefore(surelyBefore));
        }
        return highest;
    }

    public long highest() {
        return highestBefore(RecordTable.NONE, 0);
    }

    /** {@link Arrays#binarySearch} would stop at any one of several equal values. */
    public static int countBelow(long[] sorted, long limit) {
        int low = 0;
        int high = sorted.length;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (sorted[middle] < limit) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private int machineOf(long account) {
        return Math.floorMod(account, setting.members()) % setting.machines();
    }
}
