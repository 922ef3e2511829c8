package granary.testbed.history;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** The first few violations of each promise, and a count of the rest: one bug can spoil millions of rows. */
final class Findings {
    static final int KEPT_FOR_EACH_PROMISE = 10;

    private final List<Violation> kept = new ArrayList<>();
    private final List<String> notJudged = new ArrayList<>();
    private final Map<Promise, Long> counts = new EnumMap<>(Promise.class);

    void add(Promise promise, Supplier<String> detail) {
        if (counts.merge(promise, 1L, Long::sum) <= KEPT_FOR_EACH_PROMISE) {
            kept.add(new Violation(promise, detail.get()));
        }
    }

    void skip(Promise promise, String reason) {
        notJudged.add(promise + ": " + reason);
    }

    Judgement judgement() {
        var all = new ArrayList<>(kept);
        counts.forEach((promise, count) -> {
            if (count > KEPT_FOR_EACH_PROMISE) {
                all.add(new Violation(promise, "and " + (count - KEPT_FOR_EACH_PROMISE) + " more"));
            }
        });
        return new Judgement(List.copyOf(all), List.copyOf(notJudged));
    }
}
