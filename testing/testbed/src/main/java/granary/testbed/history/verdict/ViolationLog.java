package granary.testbed.history.verdict;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** The first few violations of each promise, and a count of the rest: one bug can spoil millions of rows. */
public final class ViolationLog {
    public static final int KEPT_FOR_EACH_PROMISE = 10;

    private final List<HistoryViolation> kept = new ArrayList<>();
    private final List<String> notJudged = new ArrayList<>();
    private final Map<Promise, Long> counts = new EnumMap<>(Promise.class);

    public void add(Promise promise, Supplier<String> detail) {
        if (counts.merge(promise, 1L, Long::sum) <= KEPT_FOR_EACH_PROMISE) {
            kept.add(new HistoryViolation(promise, detail.get()));
        }
    }

    public void skip(Promise promise, String reason) {
        notJudged.add(promise + ": " + reason);
    }

    public HistoryVerdict judgement() {
        var all = new ArrayList<>(kept);
        counts.forEach((promise, count) -> {
            if (count > KEPT_FOR_EACH_PROMISE) {
                all.add(new HistoryViolation(promise, "and " + (count - KEPT_FOR_EACH_PROMISE) + " more"));
            }
        });
        return new HistoryVerdict(List.copyOf(all), List.copyOf(notJudged));
    }
}
