package granary.gateway.api;

import granary.gateway.http.Problem;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Has the copies of one request that reach this gateway together take turns. That only saves signatures and the ledger's
 * capacity: the ledger alone decides which attempt pays. This class is thread-safe.
 */
final class KeyTurns {
    private final Map<String, CompletableFuture<Boolean>> turns = new ConcurrentHashMap<>();

    final class Turn implements AutoCloseable {
        private final String key;
        private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
        private boolean waited;

        private Turn(String key) {
            this.key = key;
        }

        boolean hadToWait() {
            return waited;
        }

        @Override
        public void close() {
            turns.remove(key);
            ended.complete(true);
        }
    }

    Turn take(String key, Supplier<Duration> timeLeft) {
        var turn = new Turn(key);
        for (var other = turns.putIfAbsent(key, turn.ended);
                other != null;
                other = turns.putIfAbsent(key, turn.ended)) {
            turn.waited = true;
            if (!other.copy()
                    .completeOnTimeout(false, timeLeft.get().toNanos(), TimeUnit.NANOSECONDS)
                    .join()) {
                throw Problem.UNANSWERED.because("an earlier request with this key is still being signed or sent");
            }
        }
        return turn;
    }
}
