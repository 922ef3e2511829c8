package granary.execution.ledger.rules;

import granary.protocol.register.RecordKey;
import granary.protocol.register.TicketUse;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Counts the register's used tickets, and orders them by deadline. It is derived from the register, and so is never stored. */
final class UsedTickets {
    /** However many tickets share a deadline, no block has to remove more than this. */
    private static final int MOST_DROPPED = 4096;

    private final NavigableSet<TicketUse> byDeadline = new TreeSet<>(Comparator.comparingLong(TicketUse::deadlineMillis)
            .thenComparingLong(use -> use.user().origin())
            .thenComparing(use -> use.user().id()));
    private final Map<Long, Integer> byOrigin = new HashMap<>();
    private final Map<Integer, Integer> byMember = new HashMap<>();

    void filed(TicketUse use) {
        byDeadline.add(use);
        count(use, 1);
    }

    int ofOrigin(long origin) {
        return byOrigin.getOrDefault(origin, 0);
    }

    int ofMember(int member) {
        return byMember.getOrDefault(member, 0);
    }

    /** Takes out the tickets whose deadline lies before this time, the earliest first. */
    void dropLapsed(long ledgerMillis, Consumer<RecordKey> dropped) {
        for (int left = MOST_DROPPED;
                left > 0 && !byDeadline.isEmpty() && byDeadline.first().deadlineMillis() < ledgerMillis;
                left--) {
            TicketUse use = byDeadline.removeFirst();
            count(use, -1);
            dropped.accept(use.key());
        }
    }

    private void count(TicketUse use, int change) {
        byOrigin.merge(use.user().origin(), change, (count, more) -> count + more == 0 ? null : count + more);
        byMember.merge(use.member(), change, Integer::sum);
    }
}
