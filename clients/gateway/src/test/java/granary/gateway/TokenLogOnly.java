package granary.gateway;

import granary.client.answer.Answer;
import granary.client.answer.KeyLogReading;
import granary.client.keys.KeyLedger;
import granary.protocol.crypto.MerkleFrontier;
import granary.protocol.keys.Claim;
import granary.protocol.keys.KeyLog;
import granary.protocol.keys.PaymentKey;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.keys.log.PackedUses;
import granary.protocol.state.Outcome;
import granary.protocol.transaction.Transaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;

/** A ledger that keeps the log of tokens, and answers nothing else. It outlasts the gateways that use it. */
final class TokenLogOnly implements KeyLedger {
    private static final long POLL_MILLIS = 20;

    private final List<KeyUse> uses = new ArrayList<>();
    private long height;

    /** How far its time is behind the clock, as after a halt. */
    volatile Duration lag = Duration.ZERO;

    volatile boolean cut;

    @Override
    public CompletableFuture<KeyLogReading> keyLog(int member, KeyLog log, long from, Duration wait, Duration timeout) {
        return log == KeyLog.TOKENS && !cut
                ? CompletableFuture.supplyAsync(
                        () -> page((int) from),
                        CompletableFuture.delayedExecutor(wait.isZero() ? 0 : POLL_MILLIS, TimeUnit.MILLISECONDS))
                : new CompletableFuture<>();
    }

    /** It gives no receipt, so the sender finds the outcome in the log. */
    @Override
    public void submit(Transaction transaction, Duration timeout, Consumer<Answer> listener) {
        run(transaction, Objects.requireNonNull(transaction.body().claim()));
        listener.accept(new Answer.Unknown(transaction.key()));
    }

    @Override
    public CompletableFuture<Long> raiseFloorToPresent(Duration timeout) {
        return cut ? CompletableFuture.failedFuture(new TimeoutException()) : CompletableFuture.completedFuture(0L);
    }

    @Override
    public long floor() {
        return cut ? Long.MAX_VALUE : 0;
    }

    synchronized boolean has(PaymentKey key) {
        return uses.stream().anyMatch(use -> use.keys().contains(key));
    }

    private synchronized void run(Transaction note, Claim claim) {
        if (!has(claim.keys().getFirst())) {
            uses.add(new KeyUse(
                    claim.keys(),
                    claim.fingerprint(),
                    claim.detail(),
                    true,
                    note.key(),
                    Outcome.SETTLED,
                    ++height,
                    0,
                    now()));
        }
    }

    private synchronized KeyLogReading page(int from) {
        MerkleFrontier before = PackedUses.of(uses.subList(0, from)).appendTo(MerkleFrontier.EMPTY);
        return new KeyLogReading(before, List.copyOf(uses.subList(from, uses.size())), uses.size(), 0, ++height, now());
    }

    private long now() {
        return System.currentTimeMillis() - lag.toMillis();
    }
}
