package granary.execution.ledger.rules;

import granary.protocol.keys.Charge;
import granary.protocol.keys.Claim;
import granary.protocol.register.DailyCounters;
import granary.protocol.register.RecordKey;
import granary.protocol.state.Outcome;

/** The rules of the charges that a claim makes on its member's daily counters. */
final class CounterRules {
    private CounterRules() {}

    /** The claim must be known to be its member's. */
    static Outcome charge(Claim claim, TransactionContext context) {
        for (int i = 0; i < claim.charges().size(); i++) {
            Charge charge = claim.charges().get(i);
            var key = RecordKey.OfCounters.holding(claim.member(), charge.counter());
            DailyCounters group = DailyCounters.at(context.ledgerMillis(), key, context.find(key));
            DailyCounters.Counter counter = group.on(charge.day().runningAt(context.ledgerMillis()), charge.counter());
            if (charge.amount() > 0 && charge.amount() > charge.limit() - counter.total()) {
                return Outcome.OVER_LIMIT;
            }
            if (charge.amount() > 0 && !group.hasRoomFor(charge.counter())) {
                return Outcome.REGISTER_FULL;
            }
            long total = Math.max(0, counter.total() + charge.amount());
            context.put(group.with(new DailyCounters.Counter(counter.name(), total, counter.endsMillis())));
        }
        return Outcome.SETTLED;
    }
}
