package granary.gateway.api;

import granary.client.answer.Answer;
import granary.client.outcome.TransactionWatcher;
import granary.gateway.access.FairConcurrencyLimit;
import granary.gateway.http.ApiCall;
import granary.gateway.http.Problem;
import granary.protocol.genesis.Timing;
import granary.protocol.transaction.TransactionKey;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/**
 * Shares the client's watches at the executors among callers. A look-up that ends without an outcome keeps its watch
 * until the id's window closes, so it counts against its caller until then. Asking again for the same transaction takes
 * no further place. This class is thread-safe.
 */
public final class OutcomeLookups {
    private record Lookup(String caller, TransactionKey key) {}

    private record Place(Lookup lookup, long untilMillis, long serial) {}

    private final BiFunction<TransactionKey, Duration, CompletableFuture<Answer>> client;
    private final Timing timing;
    private final InstantSource clock;
    private final FairConcurrencyLimit shares = new FairConcurrencyLimit(TransactionWatcher.MAX_WATCHED);
    private final Map<Lookup, Place> places = new HashMap<>();
    private final NavigableSet<Place> byEnd =
            new TreeSet<>(Comparator.comparingLong(Place::untilMillis).thenComparingLong(Place::serial));
    private long serial;

    public OutcomeLookups(
            BiFunction<TransactionKey, Duration, CompletableFuture<Answer>> client,
            Timing timing,
            InstantSource clock) {
        this.client = client;
        this.timing = timing;
        this.clock = clock;
    }

    /** Ends the request if its caller has its share. */
    public CompletableFuture<Answer> ask(ApiCall call, TransactionKey key, Duration timeout) {
        return charge(call, key, timeout, () -> client.apply(key, timeout));
    }

    /** Does the same for any question that leaves a watch, as a submission does. */
    CompletableFuture<Answer> charge(
            ApiCall call, TransactionKey key, Duration timeout, Supplier<CompletableFuture<Answer>> question) {
        return tryAsk(call.callerName(), key, timeout, question)
                .orElseThrow(() -> Problem.OVER_QUOTA.because(
                        "this caller has asked for too many transactions that have not run. Each counts until it runs,"
                                + " or its window closes"));
    }

    /** Returns empty, and asks nothing, if the caller has its share. */
    Optional<CompletableFuture<Answer>> tryAsk(String caller, TransactionKey key, Duration timeout) {
        return tryAsk(caller, key, timeout, () -> client.apply(key, timeout));
    }

    private Optional<CompletableFuture<Answer>> tryAsk(
            String caller, TransactionKey key, Duration timeout, Supplier<CompletableFuture<Answer>> question) {
        var lookup = new Lookup(caller, key);
        if (!tryTake(lookup, timeout)) {
            return Optional.empty();
        }
        return Optional.of(question.get().thenApply(answer -> {
            if (!(answer instanceof Answer.Unknown)) {
                release(lookup);
            }
            return answer;
        }));
    }

    private synchronized boolean tryTake(Lookup lookup, Duration timeout) {
        long nowMillis = clock.millis();
        while (!byEnd.isEmpty() && byEnd.first().untilMillis < nowMillis) {
            release(byEnd.first().lookup);
        }
        Place before = places.get(lookup);
        if (before == null && !shares.tryTake(lookup.caller)) {
            return false;
        }
        // An id whose window has not opened by the deadline is never watched.
        long deadlineMillis = nowMillis + timeout.toMillis();
        long untilMillis = Math.clamp(
                lookup.key.id().closesMillis(timing),
                deadlineMillis,
                deadlineMillis + timing.idWindowMillis() + timing.idSkewMillis());
        if (before != null) {
            byEnd.remove(before);
            untilMillis = Math.max(untilMillis, before.untilMillis);
        }
        var place = new Place(lookup, untilMillis, serial++);
        places.put(lookup, place);
        byEnd.add(place);
        return true;
    }

    private synchronized void release(Lookup lookup) {
        Place place = places.remove(lookup);
        if (place != null) {
            byEnd.remove(place);
            shares.giveBack(lookup.caller);
        }
    }
}
