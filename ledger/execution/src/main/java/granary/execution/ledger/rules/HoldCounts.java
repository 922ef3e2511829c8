package granary.execution.ledger.rules;

import granary.protocol.register.Hold;
import granary.protocol.register.RegisterRecord;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Counts the active holds on each account. The counts are derived from the register, and so are never stored. */
final class HoldCounts {
    private final Map<Long, Integer> byPayer = new HashMap<>();

    /** Returns by how much its payer's count changes when a hold replaces what was filed under its name. */
    static int change(@Nullable RegisterRecord was, Hold now) {
        return placesOf(now) - placesOf(was);
    }

    void filed(@Nullable RegisterRecord was, Hold now) {
        int change = change(was, now);
        if (change != 0) {
            byPayer.merge(now.terms().from(), change, (count, more) -> count + more == 0 ? null : count + more);
        }
    }

    int on(long payer) {
        return byPayer.getOrDefault(payer, 0);
    }

    private static int placesOf(@Nullable RegisterRecord record) {
        return record instanceof Hold hold && hold.state() == Hold.State.ACTIVE ? 1 : 0;
    }
}
