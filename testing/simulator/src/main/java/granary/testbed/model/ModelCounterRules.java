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
        long now = moment.timeMillis();
        var totals = new LinkedHashMap<Long, BigInteger>();
        var ends = new LinkedHashMap<Long, Long>();
        attempt.find(key).map(DailyCounters.class::cast).stream()
                .flatMap(group -> group.counters().stream())
                .filter(each -> now - each.endsMillis() < TimeUnit.HOURS.toMillis(26))
                .forEach(each -> {
                    totals.put(each.name(), BigInteger.valueOf(each.total()));
                    ends.put(each.name(), each.endsMillis());
                });

        boolean isLate = charge.day().endsMillis() <= now;
        long begins = isLate ? charge.day().endsMillis() : charge.day().beginsMillis();
        long counterEnds = ends.getOrDefault(charge.counter(), 0L);
        if (counterEnds <= begins && counterEnds <= now) {
            totals.put(charge.counter(), BigInteger.ZERO);
        }
        ends.merge(charge.counter(), isLate ? now + 1 : charge.day().endsMillis(), Math::max);

        BigInteger after = totals.merge(charge.counter(), BigInteger.valueOf(charge.amount()), BigInteger::add);
        ModelRefusal.unless(
                charge.amount() <= 0 || after.compareTo(BigInteger.valueOf(charge.limit())) <= 0, Outcome.OVER_LIMIT);
        totals.values().removeIf(total -> total.signum() <= 0);
        ModelRefusal.unless(totals.size() <= 32, Outcome.REGISTER_FULL);
        attempt.put(new DailyCounters(
                key,
                totals.entrySet().stream()
                        .map(each -> new DailyCounters.Counter(
                                each.getKey(), each.getValue().longValueExact(), ends.getOrDefault(each.getKey(), 0L)))
                        .toList()));
    }
}
