package granary.testbed.bounds;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** How long one kind of honest call took. The calls are made at a steady rate, by one thread. */
final class Waits {
    private static final long UNANSWERED = Long.MAX_VALUE;

    private final String name;
    private final int inTenSeconds;
    private final List<CompletableFuture<Long>> calls = new ArrayList<>();

    Waits(String name, int perSecond) {
        this.name = name;
        inTenSeconds = 10 * perSecond;
    }

    <T> void add(CompletableFuture<T> call, Predicate<T> isAnswer) {
        long startNanos = System.nanoTime();
        calls.add(call.handle((answer, _) -> answer != null && isAnswer.test(answer)
                ? TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos)
                : UNANSWERED));
    }

    /** Waits for the calls, prints their waits, and says whether all were answered. */
    boolean report() {
        List<Long> inOrder = calls.stream().map(CompletableFuture::join).toList();
        List<Long> millis =
                inOrder.stream().filter(wait -> wait != UNANSWERED).sorted().toList();
        System.out.printf("%,d honest %s, %d unanswered%n", inOrder.size(), name, inOrder.size() - millis.size());
        if (!millis.isEmpty()) {
            System.out.printf(
                    "  Median %,d ms, p99 %,d ms, longest %,d ms. The longest of each 10 s: %s%n",
                    millis.get(millis.size() / 2),
                    millis.get(millis.size() * 99 / 100),
                    millis.getLast(),
                    inOrder.stream()
                            .gather(Gatherers.windowFixed(inTenSeconds))
                            .map(waits -> waits.stream().reduce(0L, Math::max))
                            .map(wait -> wait == UNANSWERED ? "-" : wait.toString())
                            .collect(Collectors.joining(" ")));
        }
        return millis.size() == inOrder.size();
    }
}
