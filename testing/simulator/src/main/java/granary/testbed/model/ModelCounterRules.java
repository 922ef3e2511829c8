package granary.testbed.model;

import granary.protocol.keys.Charge;
import granary.protocol.register.DailyCounters;
import granary.protocol.register.RecordKey;
import granary.protocol.state.Outcome;
import java.math.BigInteger;
import java.util.LinkedHashMap;
import java.util.concurrent.TimeUnit;

/** The rules of daily counters, in numbers that cannot overflow. */
final class ModelCounterRules {
    private ModelCounterRules() {}

    static void charge(int member, Charge charge, ModelTransaction attempt, ModelBlockTime moment) throws ModelRefusal {
        var key = new RecordKey.OfCounters(member, Math.floorMod(charge.counter(), 256));
        int day = (int) TimeUnit.MILLISECONDS.toDays(moment.timeMillis());
        var totals = new LinkedHashMap<Long, BigInteger>();
        attempt.find(key)
                .map(DailyCounters.class::cast)
                .filter(group -> group.day() == day)
                .ifPresent(group ->
                        group.counters().forEach(each -> totals.put(each.name(), BigInteger.valueOf(each.total()))));

        BigInteger after = totals.merge(charge.counter(), BigInteger.valueOf(charge.amount()), BigInteger::add);
        ModelRefusal.unless(
                charge.amount() <= 0 || after.compareTo(BigInteger.valueOf(charge.limit())) <= 0, Outcome.OVER_LIMIT);
        totals.values().removeIf(total -> total.signum() <= 0);
        ModelRefusal.unless(totals.size() <= 32, Outcome.REGISTER_FULL);
        attempt.put(new DailyCounters(
                key,
                day,
                totals.entrySet().stream()
                        .map(each -> new DailyCounters.Counter(
                                each.getKey(), each.getValue().longValueExact()))
                        .toList()));
    }
}
