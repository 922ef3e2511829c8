package granary.gateway.api;

import granary.client.trade.ProofBundle;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RegisterLeaf;
import granary.protocol.register.ReturnedPayment;
import granary.protocol.state.Entry;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Supplier;

/** Reads how much of many payments has been returned. Most have no such record, and one proof of absence serves all the keys in its gap. */
final class ReturnedAmounts {
    private static final int READS_AT_ONCE = 256;

    private ReturnedAmounts() {}

    /**
     * Leaves out the payments of which nothing has been returned.
     *
     * @param present gives a new bundle for each round of reads, so that no proof is kept
     */
    static Map<RecordKey, Long> of(List<Entry> payments, Supplier<ProofBundle> present) {
        var unread = new TreeSet<RecordKey>();
        payments.forEach(paid -> unread.add(new RecordKey.OfReturns(paid.account(), paid.sequence())));
        var returned = new HashMap<RecordKey, Long>();
        while (!unread.isEmpty()) {
            List<RecordKey> round = unread.stream().limit(READS_AT_ONCE).toList();
            ProofBundle records = present.get();
            records.fetch(round);
            for (RecordKey key : round) {
                records.proofOf(key)
                        .record(ReturnedPayment.class)
                        .ifPresent(filed -> returned.put(key, filed.returned()));
                RegisterLeaf leaf = records.proofOf(key).proven().leaves().getFirst();
                for (Iterator<RecordKey> next = unread.tailSet(key).iterator();
                        next.hasNext() && leaf.covers(next.next()); ) {
                    next.remove();
                }
            }
        }
        return returned;
    }
}
