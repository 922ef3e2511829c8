package granary.client.keys;

import granary.client.GranaryClient;
import granary.client.sign.ClaimSigner;
import granary.client.trade.TradeException;
import granary.protocol.keys.KeyLog;
import granary.protocol.keys.PaymentKey;
import granary.protocol.transaction.Transaction;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * One of a member's key logs, through which a payer makes each request take effect once. Any number of processes may do
 * so at once, each with a cache that it can lose. The class is thread-safe. Its methods block, and throw a
 * {@link TradeException} with the reason {@code UNANSWERED} if the time that is left does not suffice. A {@code timeLeft} must run
 * down, as that of {@link #within} does.
 */
public final class PaymentKeys implements AutoCloseable {
    /** A note under this key says that the log has all that the member paid under release 0.2. */
    public static final PaymentKey UPGRADED = new PaymentKey(0, 0);

    private final KeyLedger ledger;
    private final Claimant claimant;
    private final KeyLogFollower follower;
    private final ClaimSigner claims;

    private PaymentKeys(KeyLedger ledger, Claimant claimant, KeyLogFollower follower) {
        this.ledger = ledger;
        this.claimant = claimant;
        this.follower = follower;
        claims = new ClaimSigner(claimant.genesis(), claimant.memberKey(), Thread::startVirtualThread);
    }

    /**
     * Starts to follow the log, and returns at once. The client must be the claimant's member's. The folder may be
     * empty, shared with other logs and processes, or a copy of any age. On a ledger that predates payment keys, every
     * log but that of tokens answers nothing until it has {@link #UPGRADED}.
     */
    public static PaymentKeys open(Path cacheFolder, GranaryClient client, Claimant claimant) {
        return open(cacheFolder, KeyLedger.of(client), claimant);
    }

    public static PaymentKeys open(Path cacheFolder, KeyLedger ledger, Claimant claimant) {
        return open(cacheFolder, ledger, claimant, claimant.predatesPaymentKeys() && claimant.log() != KeyLog.TOKENS);
    }

    /** Opens a log that may still lack old keys, in order to add them. Nothing must be paid through it. */
    public static PaymentKeys openToUpgrade(Path cacheFolder, KeyLedger ledger, Claimant claimant) {
        return open(cacheFolder, ledger, claimant, false);
    }

    private static PaymentKeys open(Path cacheFolder, KeyLedger ledger, Claimant claimant, boolean gated) {
        CacheFolder folder = CacheFolder.take(cacheFolder, claimant);
        try {
            return new PaymentKeys(ledger, claimant, new KeyLogFollower(ledger, claimant, folder, gated));
        } catch (RuntimeException e) {
            folder.close();
            throw e;
        }
    }

    /** Returns what is left of a timeout that starts now. */
    public static Supplier<Duration> within(Duration timeout) {
        long startNanos = System.nanoTime();
        return () -> timeout.minusNanos(System.nanoTime() - startNanos);
    }

    public Claimant claimant() {
        return claimant;
    }

    /** Returns the weight beyond which further calls at once only wait in the client. */
    public int mostInFlight() {
        return ledger.mostInFlight();
    }

    public KeyProgress progress() {
        return follower.progress();
    }

    /** Returns the latest view without waiting, unless the cache is behind or no executor has answered for 10 s. */
    public Optional<KeyView> latest() {
        return follower.latest();
    }

    /** Returns a view that reflects all that the client has seen saved or read. */
    public KeyView view(Supplier<Duration> timeLeft) {
        long floor = ledger.floor();
        return follower.await(view -> view.height() >= floor, timeLeft).orElseThrow(follower::unanswered);
    }

    /** Returns a view that reflects all that anybody has seen saved, the member's other processes included. */
    public KeyView viewNow(Supplier<Duration> timeLeft) {
        var _ = barrier(timeLeft);
        return view(timeLeft);
    }

    /**
     * Has each key used, and returns its answer, in order. A key that is used already costs one local look-up.
     *
     * <p>For the others, {@code sign} is called, and returns one transaction for each of {@link Attempt#open} that it does not leave or defer, in any
     * order. Each has a claim from the attempt, and all its signatures but the claim's. It is called again, with a later
     * view, for keys that a transaction ended without using. Whatever it throws is passed on, unless the log then shows
     * that an open key has been used. It may throw after an earlier attempt of this call has been sent.
     *
     * <p>If the time runs out after something was sent, or before the epoch is confirmed, the keys that are left get {@link KeyAnswer.Unknown}.
     */
    public List<KeyAnswer> use(
            List<PaymentKey> keys, Supplier<Duration> timeLeft, Function<Attempt, List<Transaction>> sign) {
        return new KeyedCall(ledger, claimant, claims, follower, keys, timeLeft).run(sign);
    }

    /** Writes each note unless its key has been used, and returns what each key was used by. */
    public List<KeyAnswer> write(List<KeyedNote> notes, Supplier<Duration> timeLeft) {
        return use(
                notes.stream().map(KeyedNote::key).toList(),
                timeLeft,
                attempt -> attempt.signNotes(attempt.open().stream()
                        .map(index -> attempt.note(
                                index,
                                notes.get(index).fingerprint(),
                                List.of(),
                                notes.get(index).note()))
                        .toList()));
    }

    /** Raises the client's floor above all that anybody has seen saved so far, and returns it. */
    public long barrier(Supplier<Duration> timeLeft) {
        try {
            return ledger.raiseFloorToPresent(timeLeft.get()).join();
        } catch (CompletionException _) {
            throw new TradeException(TradeException.Reason.UNANSWERED, "too few executors answered in time");
        }
    }

    @Override
    public void close() {
        follower.close();
    }
}
