package granary.client.keys;

import static granary.client.SampleGenesis.GENESIS;

import granary.client.SampleGenesis;
import granary.client.answer.Answer;
import granary.client.answer.KeyLogReading;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerkleFrontier;
import granary.protocol.crypto.MerklePath;
import granary.protocol.keys.Claim;
import granary.protocol.keys.KeyLog;
import granary.protocol.keys.PaymentKey;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.keys.log.PackedUses;
import granary.protocol.state.BlockRecord;
import granary.protocol.state.Outcome;
import granary.protocol.state.OutcomeProof;
import granary.protocol.state.ProvenBlock;
import granary.protocol.state.ProvenResult;
import granary.protocol.state.Receipt;
import granary.protocol.state.Result;
import granary.protocol.state.StateSummary;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** One key log with the ledger's rule for claims. Like the ledger, it checks only the uses after a claim's time. */
final class FakeKeyLedger implements KeyLedger {
    private static final long WINDOW_MILLIS = GENESIS.timing().idWindowMillis();

    private final List<KeyUse> log = new ArrayList<>();
    private final List<Runnable> held = new ArrayList<>();
    private long height = 1;
    private long timeMillis = 1_800_000_000_000L;
    private long floor;
    private long epoch;
    private long openingHeight;
    private final List<Long> askedFrom = new CopyOnWriteArrayList<>();
    private final CountDownLatch failed = new CountDownLatch(1);
    private final Queue<RuntimeException> thrown = new ConcurrentLinkedQueue<>();
    private boolean holding;
    private boolean lagging;
    private boolean retired;
    private int failingFrom = Integer.MAX_VALUE;

    @Override
    public CompletableFuture<KeyLogReading> keyLog(
            int member, KeyLog kind, long from, Duration wait, Duration timeout) {
        RuntimeException failure = thrown.poll();
        if (failure != null) {
            throw failure;
        }
        askedFrom.add(from);
        return CompletableFuture.supplyAsync(
                () -> page((int) from), CompletableFuture.delayedExecutor(wait.toMillis() / 50, TimeUnit.MILLISECONDS));
    }

    @Override
    public synchronized void submit(Transaction transaction, Duration timeout, Consumer<Answer> listener) {
        var answer = new CompletableFuture<Answer>()
                .completeOnTimeout(new Answer.Unknown(transaction.key()), timeout.toMillis(), TimeUnit.MILLISECONDS);
        var _ = answer.thenAccept(listener);
        held.add(() -> run(transaction, answer));
        notifyAll();
        if (!holding) {
            release();
        }
    }

    @Override
    public synchronized long floor() {
        return floor;
    }

    @Override
    public synchronized CompletableFuture<Long> raiseFloorToPresent(Duration timeout) {
        floor = height;
        lagging = false;
        return CompletableFuture.completedFuture(floor);
    }

    @Override
    public synchronized boolean stands(long ofEpoch, long atHeight, long atMillis) {
        return ofEpoch == epoch || atHeight < openingHeight;
    }

    /** Begins an epoch just above the last use that is kept, in which another process uses these keys at once. */
    synchronized void handOver(int usesKept, List<PaymentKey> usedNext) {
        log.subList(usesKept, log.size()).clear();
        epoch++;
        openingHeight = log.getLast().height() + 1;
        height = openingHeight;
        fill(usedNext);
    }

    @Override
    public synchronized CompletableFuture<Boolean> goesOn(long ofEpoch, Duration timeout) {
        return CompletableFuture.completedFuture(ofEpoch == epoch && !retired);
    }

    /** Ends the epoch unseen. Its retired keys then serve the log without its last use, until {@link #tellHandover}. */
    synchronized void hideLastUseWithRetiredKeys() {
        retired = true;
    }

    synchronized void tellHandover() {
        retired = false;
        handOver(log.size(), List.of());
    }

    /** Exchanges the key of one use, and leaves all later ones as they are. */
    synchronized void replace(int index, PaymentKey key) {
        fill(List.of(key));
        log.set(index, log.removeLast());
    }

    /** Serves the log without its last use, until a floor rules that out. */
    synchronized void lagByOneUse() {
        lagging = true;
    }

    synchronized void failFrom(int index) {
        failingFrom = index;
    }

    /** Throws this on the thread that follows the log, where a failure of its cache would be thrown. */
    void throwAtNextRead(RuntimeException failure) {
        thrown.add(failure);
    }

    void awaitFailure() throws InterruptedException {
        failed.await();
    }

    synchronized void hold() {
        holding = true;
    }

    synchronized void awaitHeld(int transactions) throws InterruptedException {
        while (held.size() < transactions) {
            wait();
        }
    }

    synchronized void release() {
        holding = false;
        held.forEach(Runnable::run);
        held.clear();
    }

    synchronized void pass(Duration time) {
        timeMillis += time.toMillis();
        floor = ++height;
    }

    synchronized long timeMillis() {
        return timeMillis;
    }

    synchronized List<KeyUse> usesOf(PaymentKey key) {
        return log.stream().filter(use -> use.keys().contains(key)).toList();
    }

    List<Long> askedFrom() {
        return askedFrom;
    }

    /** Adds uses of these keys, as another process would have made them. */
    synchronized void fill(List<PaymentKey> keys) {
        var transaction = SampleGenesis.transfer(1, List.of(SampleGenesis.signer("farmer")));
        var name = new TransactionKey(0, transaction.id(), transaction.hash());
        pass(Duration.ofMillis(1));
        for (PaymentKey key : keys) {
            log.add(new KeyUse(
                    List.of(key),
                    KeyedNote.NO_CONTENT,
                    Bytes.EMPTY,
                    false,
                    name,
                    Outcome.SETTLED,
                    height,
                    0,
                    timeMillis));
        }
    }

    private synchronized KeyLogReading page(int from) {
        if (from >= failingFrom) {
            failed.countDown();
            throw new IllegalStateException("no executor answers");
        }
        int size = log.size() - (lagging || retired ? 1 : 0);
        int end = Math.min(size, (from / KeyLogReading.PAGE + 1) * KeyLogReading.PAGE);
        timeMillis++;
        MerkleFrontier before = PackedUses.of(log.subList(0, from)).appendTo(MerkleFrontier.EMPTY);
        return new KeyLogReading(before, log.subList(from, end), size, epoch, ++height, timeMillis);
    }

    private void run(Transaction transaction, CompletableFuture<Answer> answer) {
        pass(Duration.ofMillis(1));
        Claim claim = transaction.body().claim();
        if (claim.sinceMillis() < timeMillis - WINDOW_MILLIS || claim.sinceMillis() >= timeMillis) {
            return;
        }
        boolean taken = log.stream()
                .anyMatch(use -> use.timeMillis() > claim.sinceMillis()
                        && use.keys().stream().anyMatch(claim.keys()::contains));
        Outcome outcome = taken ? Outcome.KEY_TAKEN : Outcome.SETTLED;
        if (!taken) {
            log.add(new KeyUse(
                    claim.keys(),
                    claim.fingerprint(),
                    claim.detail(),
                    transaction.body().isNote(),
                    transaction.key(),
                    outcome,
                    height,
                    0,
                    timeMillis));
        }
        var receipt = new Receipt(
                new ProvenResult(new Result(transaction.key(), outcome), 0, MerklePath.EMPTY),
                new ProvenBlock(
                        new BlockRecord(height, Hash.ZERO, timeMillis, 1, Hash.ZERO, 0, Hash.ZERO), MerklePath.EMPTY),
                SampleGenesis.unsignedSeal(height, new StateSummary(1, Hash.ZERO, Hash.ZERO)));
        answer.complete(Answer.Saved.of(transaction.key(), OutcomeProof.own(receipt)));
    }
}
