package granary.execution.ledger.rules;

import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.Epoch;
import granary.protocol.register.Hold;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.Operation.PlaceHold;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Orders the register's holds for expiry and eviction: the active ones by expiry, and each member's ended ones by when
 * they ended. The queues are derived from the register, and so are never stored.
 */
final class HoldQueues {
    private record Item(long millis, HoldId hold) {}

    private static final Comparator<Item> ORDER =
            Comparator.comparingLong(Item::millis).thenComparing(Item::hold);

    private final Epoch epoch;
    private final NavigableSet<Item> expiring = new TreeSet<>(ORDER);
    private final List<NavigableSet<Item>> ended = new ArrayList<>();

    HoldQueues(Epoch epoch) {
        this.epoch = epoch;
        epoch.members().forEach(_ -> ended.add(new TreeSet<>(ORDER)));
    }

    /** Records a hold that is new or has changed. An ended hold never changes again. */
    void filed(Hold hold) {
        var expiry = new Item(hold.terms().expiresMillis(), hold.id());
        if (hold.state() != Hold.State.ACTIVE) {
            expiring.remove(expiry);
            ended.get(epoch.memberOf(hold.terms().from())).add(new Item(hold.endedMillis(), hold.id()));
        } else if (expiry.millis != PlaceHold.NEVER) {
            expiring.add(expiry);
        }
    }

    /** The active hold with the earliest expiry, if that lies before this time. */
    @Nullable
    HoldId firstExpiringBefore(long ledgerMillis) {
        return expiring.isEmpty() || expiring.first().millis >= ledgerMillis ? null : expiring.first().hold;
    }

    /** Takes out the ended holds that their members have no room for, the earliest first. */
    void dropSurplus(Capacity capacity, Consumer<HoldId> dropped) {
        for (int member = 0; member < ended.size(); member++) {
            NavigableSet<Item> own = ended.get(member);
            while (own.size() > capacity.limitsOf(member).holds()) {
                dropped.accept(own.removeFirst().hold);
            }
        }
    }
}
