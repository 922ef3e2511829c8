package granary.testbed.history.check;

import granary.testbed.history.input.AnsweredRead;
import granary.testbed.history.input.FirstProofTimes;
import granary.testbed.history.input.History;
import granary.testbed.history.input.Sends;
import granary.testbed.history.verdict.Promise;
import granary.testbed.history.verdict.ViolationLog;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** A read is answered at or above every height that its member had seen saved, or had read, when it asked. */
public final class ReadYourSaves {
    private final List<AnsweredRead> reads;
    private final long[] sentMicros;

    /** For each read, the highest height that its member saw since the one before it was sent. */
    private final long[] newlySeen;

    private ReadYourSaves(List<AnsweredRead> ofOneMember) {
        reads = ofOneMember.stream()
                .sorted(Comparator.comparingLong(AnsweredRead::sentMicros))
                .toList();
        sentMicros = reads.stream().mapToLong(AnsweredRead::sentMicros).toArray();
        newlySeen = new long[reads.size() + 1];
        reads.forEach(read -> saw(read.height(), read.doneMicros()));
    }

    public static void check(History history, ViolationLog findings) {
        Map<Integer, ReadYourSaves> members = new HashMap<>();
        history.reads.stream()
                .collect(Collectors.groupingBy(AnsweredRead::member))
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
        int nextRead = FirstProofTimes.countBelow(sentMicros, atMicros + 1);
        newlySeen[nextRead] = Math.max(newlySeen[nextRead], height);
    }

    /** Every member is told of the starting height before time 0. */
    private void judge(long startHeight, ViolationLog findings) {
        long highest = startHeight;
        for (int index = 0; index < reads.size(); index++) {
            highest = Math.max(highest, newlySeen[index]);
            long floor = highest;
            AnsweredRead read = reads.get(index);
            if (read.height() < floor) {
                findings.add(Promise.READ_YOUR_SAVES, () -> read + ", but it had seen height " + floor);
            }
        }
    }
}
