package granary.testbed.history.check;

import granary.testbed.history.input.History;
import granary.testbed.history.input.RecordTable;
import granary.testbed.history.input.Sends;
import granary.testbed.history.input.SideRecord;
import granary.testbed.history.verdict.Promise;
import granary.testbed.history.verdict.ViolationLog;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** The one outcome and place of each of the side load's transactions, checked as far as that needs no rules. */
public final class TradeOrder {
    /** One answer for each transaction that has one, by height and position, and then those that have no place. */
    final List<SideRecord.Trade> answers;

    /** Above this height, a transaction whose outcome nobody learnt may have run, so nothing can be replayed. */
    public final long horizon;

    public TradeOrder(History history, SideRecord side, SideProofTimes sightings, ViolationLog findings) {
        var found = new ArrayList<SideRecord.Trade>();
        long lowest = RecordTable.NONE;
        for (List<SideRecord.Trade> sends : side.trades.stream()
                .collect(Collectors.groupingBy(SideRecord.Trade::key, LinkedHashMap::new, Collectors.toList()))
                .values()) {
            long seen = sightings.byAnybodyBefore(sends.stream()
                    .mapToLong(send -> send.call().sentMicros())
                    .min()
                    .orElseThrow());
            Optional<SideRecord.Trade> answer = oneAnswer(sends, findings);
            answer.ifPresent(found::add);
            lowest = answer.isEmpty() ? Math.min(lowest, seen) : lowest;
            answer.filter(trade -> trade.hasOwnPlace() && trade.call().height() <= seen)
                    .ifPresent(trade -> findings.add(
                            Promise.REAL_TIME_ORDER,
                            () -> trade + " was first sent when a client had seen height " + seen));
        }
        found.sort(Comparator.comparingLong(TradeOrder::place));
        answers = found;
        horizon = lowest;
        checkPlaces(history, findings);
    }

    static long place(long height, int position) {
        return (height << 24) + position;
    }

    private static long place(SideRecord.Trade trade) {
        return trade.hasOwnPlace() ? place(trade.call().height(), trade.position()) : RecordTable.NONE;
    }

    private static Optional<SideRecord.Trade> oneAnswer(List<SideRecord.Trade> sends, ViolationLog findings) {
        List<SideRecord.Trade> answered = sends.stream()
                .filter(SideRecord.Trade::isAnswered)
                .sorted(Comparator.comparing(trade -> !trade.hasOwnPlace()))
                .toList();
        for (SideRecord.Trade other : answered) {
            SideRecord.Trade first = answered.getFirst();
            if (!other.outcome().equals(first.outcome()) || place(other) != place(first)) {
                findings.add(Promise.ONE_OUTCOME, () -> first + " and " + other + " are of one transaction");
            }
        }
        return answered.stream().findFirst();
    }

    private void checkPlaces(History history, ViolationLog findings) {
        var taken = new HashMap<Long, SideRecord.Trade>();
        answers.stream().filter(SideRecord.Trade::hasOwnPlace).forEach(trade -> {
            SideRecord.Trade other = taken.put(place(trade), trade);
            if (other != null) {
                findings.add(Promise.ONE_TRANSFER_TO_A_PLACE, () -> other + " and " + trade + " share a place");
            }
        });
        Sends sends = history.sends;
        for (int row : history.order) {
            SideRecord.Trade trade = taken.get(place(sends.height[row], sends.position[row]));
            if (trade != null) {
                findings.add(
                        Promise.ONE_TRANSFER_TO_A_PLACE,
                        () -> sends.describe(row) + " and " + trade + " share a place");
            }
        }
    }
}
