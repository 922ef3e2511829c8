package granary.testbed.history;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** A read is answered at or above every height that its member had seen saved, or had read, when it asked. */
final class ReadYourSaves {
    private final List<Read> reads;
    private final long[] sentMicros;

    /** For each read, the highest height that its member saw since the one before it was sent. */
    private final long[] newlySeen;

    private ReadYourSaves(List<Read> ofOneMember) {
        reads = ofOneMember.stream()
                .sorted(Comparator.comparingLong(Read::sentMicros))
                .toList();
        sentMicros = reads.stream().mapToLong(Read::sentMicros).toArray();
        newlySeen = new long[reads.size() + 1];
        reads.forEach(read -> saw(read.height(), read.doneMicros()));
    }

    static void check(History history, Findings findings) {
        Map<Integer, ReadYourSaves> members = new HashMap<>();
        history.reads.stream()
                .collect(Collectors.groupingBy(Read::member))
                .forEach((member, reads) -> members.put(member, new ReadYourSaves(reads)));
        Sends sends = history.sends;
        for (int row = 0; row < sends.rows(); row++) {
            ReadYourSaves member = members.get(Math.floorMod(sends.from[row], history.setting.members()));
            if (member != null && sends.isSaved(row)) {
                member.saw(sends.height[row], sends.savedMicros[row]);
            }
        }
        members.values()
                .forEach(member -> member.judge(history.setting.opening().height(), findings));
    }

    private void saw(long height, long atMicros) {
        int nextRead = Sightings.countBelow(sentMicros, atMicros + 1);
        newlySeen[nextRead] = Math.max(newlySeen[nextRead], height);
    }

    /** Every member is told of the starting height before time 0. */
    private void judge(long startHeight, Findings findings) {
        long highest = startHeight;
        for (int index = 0; index < reads.size(); index++) {
            highest = Math.max(highest, newlySeen[index]);
            long floor = highest;
            Read read = reads.get(index);
            if (read.height() < floor) {
                findings.add(Promise.READ_YOUR_SAVES, () -> read + ", but it had seen height " + floor);
            }
        }
    }
}
