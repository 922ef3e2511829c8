package granary.execution.ledger.rules;

import granary.protocol.register.Hold;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.Operation.PlaceHold;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.function.LongToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Orders the register's holds for expiry and eviction: the active ones by expiry, and each member's ended ones by when
 * they ended. The queues are derived from the register, and so are never stored.
 */
final class HoldQueues {
    private record Item(long millis, HoldId hold) {}

    private static final Comparator<Item> ORDER =
            Comparator.comparingLong(Item::millis).thenComparing(Item::hold);

    private final LongToIntFunction memberOfAccount;
    private final NavigableSet<Item> expiring = new TreeSet<>(ORDER);
    private final SortedMap<Integer, NavigableSet<Item>> ended = new TreeMap<>();

    HoldQueues(LongToIntFunction memberOfAccount) {
        this.memberOfAccount = memberOfAccount;
    }

    /** Records a hold that is new or has changed. An ended hold never changes again. */
    void filed(Hold hold) {
        var expiry = new Item(hold.terms().expiresMillis(), hold.id());
        if (hold.state() != Hold.State.ACTIVE) {
            expiring.remove(expiry);
            ended.computeIfAbsent(memberOfAccount.applyAsInt(hold.terms().from()), _ -> new TreeSet<>(ORDER))
                    .add(new Item(hold.endedMillis(), hold.id()));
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
    void dropSurplus(IntUnaryOperator placesOfMember, Consumer<HoldId> dropped) {
        ended.forEach((member, own) -> {
            while (own.size() > placesOfMember.applyAsInt(member)) {
                dropped.accept(own.removeFirst().hold);
            }
        });
    }
}
