package granary.gateway.api;

import granary.client.GranaryClient;
import granary.client.answer.Answer;
import granary.gateway.http.Problem;
import granary.gateway.keys.KeyOutcome;
import granary.gateway.watch.TransactionArchive;
import granary.protocol.genesis.Epoch;
import granary.protocol.keys.Claim;
import granary.protocol.keys.KeyLog;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionKey;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Gets the proof and the transaction of a key's outcome, whichever gateway signed it. The recent ones come from memory,
 * and the rest from the executors and from storage. This class is thread-safe.
 */
public final class Receipts {
    /** An answer has a seal and two Merkle paths, so these take about 20 MB. */
    private static final int ANSWERS_KEPT = 4096;
    /** That is about 20,000 plain transfers. */
    private static final int TRANSACTION_BYTES_KEPT = 16 << 20;

    private static final int BLOCKS_AT_ONCE = 8;

    private final GranaryClient client;
    private final TransactionArchive archive;
    private final int member;
    private final LruCache<TransactionKey, Answer> answers = new LruCache<>(ANSWERS_KEPT);
    private final TransactionCache transactions = new TransactionCache(TRANSACTION_BYTES_KEPT);

    /** Requests for one block take turns, so that the later ones find what the first has fetched. */
    private final List<Lock> turns =
            Stream.<Lock>generate(ReentrantLock::new).limit(BLOCKS_AT_ONCE).toList();

    /** A transaction that was never ordered is kept nowhere. */
    record Proven(Answer answer, Optional<Transaction> transaction) {}

    public Receipts(GranaryClient client, TransactionArchive archive, int member) {
        this.client = client;
        this.archive = archive;
        this.member = member;
    }

    /** Proves each outcome that is about a transaction which has ended. */
    Map<TransactionKey, Proven> of(List<KeyOutcome> outcomes, Supplier<Duration> timeLeft)
            throws InterruptedException, TimeoutException {
        var proven = new HashMap<TransactionKey, Proven>();
        var asked = new HashMap<TransactionKey, CompletableFuture<Answer>>();
        for (KeyOutcome outcome : outcomes) {
            if (outcome instanceof KeyOutcome.Ran ran && ran.own().isPresent()) {
                TransactionKey key = ran.transaction();
                Transaction own = ran.own().get().transaction();
                transactions.keep(own);
                proven.put(key, new Proven(answers.keep(key, ran.own().get().answer()), Optional.of(own)));
            } else if (outcome instanceof KeyOutcome.Unknown(Optional<Transaction> attempt)) {
                // Its retry will want it, and storage is two round trips away.
                attempt.ifPresent(transactions::keep);
            } else {
                outcome.key().ifPresent(key -> asked.put(key, ask(key, timeLeft.get())));
            }
        }
        List<Answer> found =
                asked.values().stream().map(CompletableFuture::join).toList();
        if (found.stream().anyMatch(Answer.Unknown.class::isInstance)) {
            throw Problem.UNANSWERED.because("the outcome is final, but no executor has proved it in time");
        }
        var ordered = new HashMap<TransactionKey, Long>();
        for (Answer answer : found) {
            answers.keep(answer.key(), answer);
            if (answer instanceof Answer.Saved saved && saved.proof().isOwn()) {
                ordered.put(saved.key(), saved.height());
            }
        }
        Map<TransactionKey, Transaction> fetched = transactions(ordered, timeLeft);
        found.forEach(answer ->
                proven.put(answer.key(), new Proven(answer, Optional.ofNullable(fetched.get(answer.key())))));
        return proven;
    }

    /** Returns the transactions that have results at these heights. */
    Map<TransactionKey, Transaction> transactions(Map<TransactionKey, Long> heights, Supplier<Duration> timeLeft)
            throws InterruptedException, TimeoutException {
        var found = new HashMap<TransactionKey, Transaction>();
        Map<Long, List<TransactionKey>> byBlock =
                heights.keySet().stream().collect(Collectors.groupingBy(heights::get));
        for (var block : byBlock.entrySet()) {
            if (!lacking(block.getValue(), found).isEmpty()) {
                fetch(block.getKey(), block.getValue(), found, timeLeft);
            }
        }
        return found;
    }

    private CompletableFuture<Answer> ask(TransactionKey key, Duration timeout) {
        return answers.find(key)
                .filter(this::isOfPresentEpoch)
                .map(CompletableFuture::completedFuture)
                .orElseGet(() -> client.outcome(key, timeout));
    }

    /** A client takes no answer of an ended epoch. An expiry does not name its own, so it is kept only during the first. */
    private boolean isOfPresentEpoch(Answer answer) {
        long epoch =
                answer instanceof Answer.Saved saved ? saved.receipt().seal().epoch() : Epoch.FIRST_EPOCH;
        return epoch == client.epoch().number();
    }

    private void fetch(
            long height, List<TransactionKey> keys, Map<TransactionKey, Transaction> found, Supplier<Duration> timeLeft)
            throws InterruptedException, TimeoutException {
        Lock turn = turns.get((int) (height % BLOCKS_AT_ONCE));
        if (!turn.tryLock(timeLeft.get().toNanos(), TimeUnit.NANOSECONDS)) {
            throw new TimeoutException("the outcome is final, but earlier receipts are still being fetched");
        }
        try {
            Set<TransactionKey> wanted = lacking(keys, found);
            if (!wanted.isEmpty()) {
                Map<TransactionKey, Transaction> fetched = archive.fetch(height, wanted, timeLeft, this::keepIfOurs);
                fetched.values().forEach(transactions::keep);
                found.putAll(fetched);
            }
        } finally {
            turn.unlock();
        }
    }

    /** Adds those that are in memory to what was found, and returns the others. */
    private Set<TransactionKey> lacking(List<TransactionKey> keys, Map<TransactionKey, Transaction> found) {
        var lacking = new HashSet<TransactionKey>();
        for (TransactionKey key : keys) {
            if (found.computeIfAbsent(key, _ -> transactions.find(key).orElse(null)) == null) {
                lacking.add(key);
            }
        }
        return lacking;
    }

    /** When a gateway dies, its callers all come here for the same few blocks. */
    private void keepIfOurs(Transaction transaction) {
        Claim claim = transaction.body().claim();
        if (claim != null && claim.member() == member && claim.log() == KeyLog.REQUESTS) {
            transactions.keep(transaction);
        }
    }
}
