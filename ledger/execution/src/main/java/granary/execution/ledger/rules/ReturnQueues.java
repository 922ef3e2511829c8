package granary.execution.ledger.rules;

import granary.protocol.genesis.Capacity;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RegisterRecord;
import granary.protocol.register.ReturnedPayment;
import granary.protocol.transaction.Origins;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Orders the register's returned payments by age, for each account and each member. It is derived from the register, and so is never stored. */
final class ReturnQueues {
    /** One account keeps this part of its member's places, so that it can push out only its own old payments. */
    private static final int SHARES = 10;

    /** By sequence number, for each account and for each member as an origin. */
    private final Map<Long, NavigableMap<Long, ReturnedPayment>> queues = new HashMap<>();

    /** The accounts whose returns have changed in this block, with their members. */
    private final SortedMap<Long, Integer> touched = new TreeMap<>();

    void loaded(ReturnedPayment payment) {
        for (long owner : ownersOf(payment)) {
            queues.computeIfAbsent(owner, _ -> new TreeMap<>()).put(payment.sequence(), payment);
        }
    }

    void filed(ReturnedPayment payment) {
        loaded(payment);
        touched.put(payment.account(), payment.member());
    }

    int ofMember(int member) {
        return queueOf(Origins.ofMember(member)).size();
    }

    boolean mayHaveForgotten(long account, int member, long sequence) {
        Map.Entry<Long, ReturnedPayment> own = queueOf(account).firstEntry();
        Map.Entry<Long, ReturnedPayment> members =
                queueOf(Origins.ofMember(member)).firstEntry();
        return (own != null && own.getValue().closesAccount() && sequence < own.getKey())
                || (members != null && members.getValue().closesMember() && sequence < members.getKey());
    }

    /** Ends a block by taking out what the touched accounts, and then their members, have no room for. A removal is given as null. */
    void dropSurplus(Capacity capacity, BiConsumer<RecordKey, @Nullable RegisterRecord> changed) {
        var closedMembers = new TreeSet<Integer>();
        touched.forEach((account, member) -> {
            List<ReturnedPayment> dropped =
                    trim(account, Math.ceilDiv(capacity.limitsOf(member).returnedPayments(), SHARES), changed);
            if (!dropped.isEmpty()) {
                markOldest(account, ReturnedPayment::closingAccount, changed);
            }
            if (dropped.stream().anyMatch(ReturnedPayment::closesMember)) {
                closedMembers.add(member);
            }
        });
        for (int member : touched.values()) {
            if (!trim(Origins.ofMember(member), capacity.limitsOf(member).returnedPayments(), changed)
                    .isEmpty()) {
                closedMembers.add(member);
            }
        }
        closedMembers.forEach(member -> markOldest(Origins.ofMember(member), ReturnedPayment::closingMember, changed));
        touched.clear();
    }

    private List<ReturnedPayment> trim(
            long owner, int places, BiConsumer<RecordKey, @Nullable RegisterRecord> changed) {
        NavigableMap<Long, ReturnedPayment> queue = queueOf(owner);
        List<ReturnedPayment> dropped = queue.values().stream()
                .limit(Math.max(0, queue.size() - places))
                .toList();
        for (ReturnedPayment payment : dropped) {
            for (long each : ownersOf(payment)) {
                queueOf(each).remove(payment.sequence());
                if (queueOf(each).isEmpty()) {
                    queues.remove(each);
                }
            }
            changed.accept(payment.key(), null);
        }
        return dropped;
    }

    private void markOldest(
            long owner, UnaryOperator<ReturnedPayment> mark, BiConsumer<RecordKey, @Nullable RegisterRecord> changed) {
        ReturnedPayment marked = mark.apply(queueOf(owner).sequencedValues().getFirst());
        loaded(marked);
        changed.accept(marked.key(), marked);
    }

    private NavigableMap<Long, ReturnedPayment> queueOf(long owner) {
        return queues.getOrDefault(owner, Collections.emptyNavigableMap());
    }

    private static List<Long> ownersOf(ReturnedPayment payment) {
        return List.of(payment.account(), Origins.ofMember(payment.member()));
    }
}
