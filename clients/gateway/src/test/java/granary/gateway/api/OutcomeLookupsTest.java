package granary.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.Answer;
import granary.client.outcome.TransactionWatcher;
import granary.protocol.crypto.HashDomain;
import granary.protocol.genesis.Timing;
import granary.protocol.transaction.TransactionId;
import granary.protocol.transaction.TransactionKey;
import granary.protocol.verify.Fault;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class OutcomeLookupsTest {
    private final SecureRandom random = new SecureRandom();
    private long nowMillis = 1_800_000_000_000L;
    private long made;
    private Function<TransactionKey, Answer> ledger = Answer.Unknown::new;
    private final OutcomeLookups lookups = new OutcomeLookups(
            (key, _) -> CompletableFuture.completedFuture(ledger.apply(key)),
            Timing.STANDARD,
            () -> Instant.ofEpochMilli(nowMillis));

    @Test
    void abandonedLookupsCountAgainstTheirOwnCallerUntilTheirWindowsClose() {
        TransactionKey polled = newKey(nowMillis);
        assertThat(asks("greedy", polled)).isTrue();

        assertThat(fill("greedy", nowMillis)).isLessThan(TransactionWatcher.MAX_WATCHED * 3 / 4);

        nowMillis += Timing.STANDARD.idWindowMillis();
        assertThat(asks("modest", newKey(nowMillis))).isTrue();
        assertThat(asks("greedy", newKey(nowMillis))).isFalse();
        assertThat(asks("greedy", polled)).isTrue();
        nowMillis++;
        assertThat(asks("greedy", newKey(nowMillis))).isTrue();
    }

    @Test
    void idsOfTheFarFutureDoNotKeepTheirPlacesForEver() {
        var _ = fill("greedy", nowMillis + Duration.ofDays(365).toMillis());

        nowMillis += 2 * Timing.STANDARD.idWindowMillis();

        assertThat(asks("greedy", newKey(nowMillis))).isTrue();
    }

    @Test
    void anAnsweredLookupGivesItsPlaceBack() {
        ledger = key -> new Answer.Invalid(key, Fault.WRONG_NETWORK);

        assertThat(fill("payee", nowMillis)).isEqualTo(2 * TransactionWatcher.MAX_WATCHED);
    }

    private int fill(String caller, long timeMillis) {
        int count = 0;
        while (count < 2 * TransactionWatcher.MAX_WATCHED && asks(caller, newKey(timeMillis))) {
            count++;
        }
        return count;
    }

    private boolean asks(String caller, TransactionKey key) {
        return lookups.tryAsk(caller, key, Duration.ofSeconds(1)).isPresent();
    }

    private TransactionKey newKey(long timeMillis) {
        long serial = made++;
        return new TransactionKey(
                1, TransactionId.at(timeMillis, random), HashDomain.LEAF.hash(out -> out.i64(serial)));
    }
}
