package granary.testbed.bench.drive;

import granary.client.answer.Answer;
import granary.localnet.NetworkPlan;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockBudget;
import granary.protocol.genesis.Capacity;
import granary.protocol.transaction.Transaction;
import granary.testbed.bench.load.Load;
import granary.testbed.bench.measure.RunClock;
import granary.testbed.bench.measure.TransferLog;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sends one load, open loop, and logs what becomes of each row. */
public final class LoadDriver {
    static final int NO_ROW = -1;

    /** Rows that fall due close together share a wake-up. The delay counts as latency, like any other. */
    private static final long MIN_SLEEP_MICROS = 2000;

    /**
     * Rows that are signed singly gather here, just longer than they would behind the signer, where they then need not wait.
     * One wake-up then serves several, with warm caches.
     */
    private static final long LINGER_MILLIS = 19;

    /** It is for the run to give up on a transfer, never for the client. */
    private static final Duration CLIENT_TIMEOUT = Duration.ofDays(1);

    /** How many transfers one member may have under way. */
    public record Window(int narrowest, int widest) {
        public static Window fixed(int size) {
            return new Window(size, size);
        }

        /**
         * Returns a window with all that a client sends ahead of its receipts, and enough more for it to see a backlog. Any
         * further transfers would only wait there, signed and ageing.
         */
        public static Window aheadOfClients(Capacity capacity) {
            int block = Block.maxWeight(capacity);
            int depth = (int) Math.min(block, BlockBudget.depthOf(Collections.max(capacity.reservations())));
            int queued = depth + BatchHeader.MAX_WEIGHT;
            return new Window(depth + queued, block + queued);
        }
    }

    /** Where the rows' transactions come from. */
    public interface Source {
        CompletableFuture<Transaction> sign(int row);

        /** Called after the answer has been timed, and before the row counts as done. */
        default void answered(int row, Answer answer) {}
    }

    private final TransferLog log;
    private final Load load;
    private final MemberClients members;
    private final ReceiptChecker receiptChecker;
    private final RunClock clock;
    private final Source source;
    private final List<MemberBacklog> backlogs;
    private final Pacer pacer;
    private final AtomicIntegerArray lastSaved = new AtomicIntegerArray(NetworkPlan.MEMBERS);
    private final LongAdder due = new LongAdder();
    private final LongAdder answered = new LongAdder();
    private final LongAdder signed = new LongAdder();
    private final LongAdder signingMicros = new LongAdder();
    private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
    private volatile boolean releasing = true;
    private volatile boolean logging = true;

    public LoadDriver(
            TransferLog log, MemberClients members, ReceiptChecker receiptChecker, RunClock clock, Window window) {
        this(log, members, receiptChecker, clock, window, new RowSigner(log.load(), members)::of);
    }

    public LoadDriver(
            TransferLog log,
            MemberClients members,
            ReceiptChecker receiptChecker,
            RunClock clock,
            Window window,
            Source source) {
        this.log = log;
        this.load = log.load();
        this.members = members;
        this.receiptChecker = receiptChecker;
        this.clock = clock;
        this.source = source;
        backlogs = IntStream.range(0, NetworkPlan.MEMBERS)
                .mapToObj(_ -> new MemberBacklog(
                        window, members.shareKeys() ? 0 : LINGER_MILLIS, members.threads(), this::send))
                .toList();
        pacer = new Pacer(log, this::release);
        IntStream.range(0, NetworkPlan.MEMBERS).forEach(member -> lastSaved.set(member, NO_ROW));
    }

    public void start() {
        Thread.ofPlatform().name("pacer").daemon().start(() -> {
            long next = 0;
            while (releasing && next != TransferLog.NEVER) {
                clock.sleepUntil(next);
                long now = clock.micros();
                next = Math.max(pacer.advanceTo(now), now + MIN_SLEEP_MICROS);
            }
            releasing = false;
        });
    }

    /** Whether nothing is under way and nothing more will be sent. Throws if sending itself has broken down. */
    public boolean isDone() {
        Throwable cause = failure.get();
        if (cause != null) {
            throw new IllegalStateException("a member could not sign or send", cause);
        }
        // An answer can release a row at a member that was idle when we looked, so nothing may be released meanwhile.
        long dueBefore = due.sum();
        return !releasing && backlogs.stream().allMatch(MemberBacklog::isIdle) && due.sum() == dueBefore;
    }

    public long due() {
        return due.sum();
    }

    public long answered() {
        return answered.sum();
    }

    public double meanSigningMillis() {
        return signingMicros.sum() / 1000.0 / Math.max(1, signed.sum());
    }

    /** The load ends here, as if it had no later rows. Those whose time has come are still sent and answered. */
    public void endLoad() {
        pacer.endLoad();
    }

    /** Sends no more, but still logs the answers to what is under way. */
    public void stopSending() {
        releasing = false;
        backlogs.forEach(MemberBacklog::close);
    }

    /** From here on the log does not change, and the caller sees all of it. */
    public void stop() {
        logging = false;
        // Rows are logged under their backlog's lock, and closing takes each of those locks.
        stopSending();
    }

    Load load() {
        return load;
    }

    int lastSavedRow(int member) {
        return lastSaved.get(member);
    }

    private void release(int row) {
        due.increment();
        MemberBacklog backlog = backlogs.get(load.member(row));
        // Waking another thread costs more than handing over a row, unless its account's key must first be prepared.
        if (members.shareKeys() && backlog.admitAtOnce()) {
            send(row);
        } else {
            backlog.add(row);
        }
    }

    private void send(int row) {
        long sentMicros = clock.micros();
        log.sent(row, sentMicros);
        try {
            var _ = source.sign(row)
                    .thenAccept(transaction -> submit(row, transaction, sentMicros))
                    .exceptionally(cause -> {
                        failure.compareAndSet(null, cause);
                        return null;
                    });
        } catch (RuntimeException cause) {
            failure.compareAndSet(null, cause);
        }
    }

    private void submit(int row, Transaction transaction, long sentMicros) {
        signed.increment();
        signingMicros.add(clock.micros() - sentMicros);
        var key = transaction.key();
        members.client(load.member(row)).submit(transaction, CLIENT_TIMEOUT, answer -> {
            if (answer instanceof Answer.Saved saved) {
                receiptChecker.seeReceipt(key, saved);
            }
            end(row, answer);
        });
    }

    private void end(int row, Answer answer) {
        MemberBacklog backlog = backlogs.get(load.member(row));
        synchronized (backlog) {
            if (!logging) {
                return;
            }
            switch (answer) {
                case Answer.Saved saved ->
                    log.saved(row, clock.micros(), saved.outcome(), saved.height(), saved.position());
                case Answer.Expired _ -> log.expired(row);
                case Answer.Invalid _ -> log.invalid(row);
                case Answer.Unknown _ -> {}
            }
        }
        if (answer instanceof Answer.Saved) {
            lastSaved.set(load.member(row), row);
            pacer.onSaved(row);
        }
        source.answered(row, answer);
        answered.increment();
        backlog.oneEnded();
    }
}
