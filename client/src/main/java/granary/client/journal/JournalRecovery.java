package granary.client.journal;

import granary.client.trade.TradeException;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Timing;
import granary.protocol.state.Entry;
import granary.protocol.state.RefusalPage;
import granary.protocol.state.RefusalQuery;
import granary.protocol.state.Result;
import granary.protocol.statement.FeedPage;
import granary.protocol.transaction.TransactionKey;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Reminds a journal of the transactions that it has forgotten, from the ledger, which no restore rolls back. It reads
 * every member's feed over the journal's gap, since a transaction's entries may be in any of them, and the
 * executors' lists of refusals.
 *
 * <p>A journal that is known to be a copy first waits until all that it may have forgotten has run or expired, and has
 * recovered only once the feeds have been read to the end. Any other journal could still be on a snapshot of memory.
 * It gets one brief check in each process, which gives up rather than stop payments. This class is thread-safe.
 */
public final class JournalRecovery implements AutoCloseable {
    private static final Duration CHECK_TIME = Duration.ofSeconds(5);
    private static final Duration BACKGROUND_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration BACKGROUND_PAUSE = Duration.ofSeconds(1);
    private static final int FEEDS_AT_ONCE = 16;
    private static final int RECALLED_AT_ONCE = 16_384;

    /** Most feeds have little that is new, so the first pages are short. */
    private static final int PAGE_GROWTH = 32;

    /** The refusals of a gap that are still to be read. */
    private record Unread(JournalGap gap, Optional<RefusalQuery> query) {}

    private final Genesis genesis;
    private final MemberFeeds feeds;
    private final JournalAccess journal;
    private final TaggedIds ids;
    private final ForgottenIndex index;
    private final InstantSource clock;
    private final ReadWriteLock steps = new ReentrantReadWriteLock();
    private volatile boolean checked;
    private volatile boolean shared;
    private volatile boolean closed;
    private volatile boolean floorIsSafe;
    private volatile Optional<Unread> unread = Optional.empty();
    private CompletableFuture<Void> sharedAttempt = CompletableFuture.completedFuture(null);

    /** Stores what it finds under the fingerprints in their ids. */
    public JournalRecovery(
            Genesis genesis, MemberFeeds feeds, JournalAccess journal, TaggedIds ids, InstantSource clock) {
        this(genesis, feeds, journal, ids, entry -> List.of(ids.fingerprintIn(entry.transaction())), clock);
    }

    public JournalRecovery(
            Genesis genesis,
            MemberFeeds feeds,
            JournalAccess journal,
            TaggedIds ids,
            ForgottenIndex index,
            InstantSource clock) {
        this.index = index;
        this.genesis = genesis;
        this.feeds = feeds;
        this.journal = journal;
        this.ids = ids;
        this.clock = clock;
    }

    public TaggedIds ids() {
        return ids;
    }

    /**
     * Does what can be done now, and must be called before anything new is signed. {@link JournalMemory#requireRecovered}
     * then says whether that was enough. Throws a {@link TradeException} if the ledger did not answer.
     *
     * @param timeout is for each read, or for the whole call once the work is {@linkplain #share shared}
     */
    public void catchUp(Duration timeout) {
        if (!shared) {
            attempt(timeout);
        } else if (!isDone()) {
            try {
                sharedAttempt()
                        .copy()
                        .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
                        .join();
            } catch (CompletionException e) {
                throw e.getCause() instanceof RuntimeException cause
                        ? cause
                        : unanswered("the ledger is still being read for payments that the journal may lack");
            }
        }
    }

    /**
     * Returns whether the journal's floor is at or above all that has ever been shown from it, and raises it if it can.
     * A copy has lost the later floors, but they all lie below a seal that was made after the copy was put in place.
     */
    public boolean secureFloor(Duration timeout) {
        if (!floorIsSafe) {
            Optional<JournalGap> gap = use(open -> open.memory().gap()).filter(JournalGap::restored);
            if (gap.isPresent()) {
                MemberFeeds.Extent now = now(timeout);
                if (gap.get().untilMillis() == JournalGap.UNKNOWN) {
                    beginWait(gap.get(), now);
                    return false;
                } else if (now.timeMillis()
                        <= gap.get().untilMillis() - genesis.timing().idWindowMillis()) {
                    return false;
                }
                update(open -> open.raiseFloor(now.height()));
            }
            floorIsSafe = true;
        }
        return true;
    }

    /** From now on the work is done on a thread of its own, and goes on when a caller stops waiting for it. */
    public void share() {
        shared = true;
    }

    /** Shares the work, and keeps at it until it is done, without waiting for a caller. */
    public void start() {
        share();
        Thread.startVirtualThread(() -> {
            try {
                while (!closed && !isDone()) {
                    sharedAttempt().exceptionally(_ -> null).join();
                    Thread.sleep(BACKGROUND_PAUSE);
                }
            } catch (InterruptedException | RuntimeException _) {
                // The journal is closed or has failed. The next caller is told so, and starts the work again.
            }
        });
    }

    /** Returns once the journal is left alone, so that no step of the recovery opens it again. */
    @Override
    public void close() {
        steps.writeLock().lock();
        try {
            closed = true;
        } finally {
            steps.writeLock().unlock();
        }
    }

    private <T> T use(Function<PaymentJournal, T> step) {
        steps.readLock().lock();
        try {
            if (closed) {
                throw unanswered("the journal is being closed");
            }
            return journal.use(step);
        } finally {
            steps.readLock().unlock();
        }
    }

    private boolean isDone() {
        return checked && !use(open -> open.memory().isRecovering());
    }

    private synchronized CompletableFuture<Void> sharedAttempt() {
        if (sharedAttempt.isDone()) {
            sharedAttempt = CompletableFuture.runAsync(() -> attempt(BACKGROUND_TIMEOUT), Thread::startVirtualThread);
        }
        return sharedAttempt;
    }

    private void attempt(Duration timeout) {
        Optional<JournalGap> gap = use(open -> open.memory().gap());
        if (gap.isPresent() && gap.get().restored()) {
            recover(gap.get(), timeout);
        } else if (gap.isPresent() && !checked) {
            check(gap.get(), timeout);
        }
        checked = true;
    }

    private void recover(JournalGap gap, Duration timeout) {
        MemberFeeds.Extent now = now(timeout);
        if (gap.untilMillis() == JournalGap.UNKNOWN) {
            beginWait(gap, now);
        } else if (now.timeMillis() > gap.untilMillis()) {
            if (!readRefusals(gap, now, () -> timeout)) {
                throw unanswered("the journal was restored or copied, or its machine has started anew. It must read the"
                        + " ledger's refusals before it signs anything new, but too few executors served them in time");
            } else if (!readFeeds(gap, now, () -> timeout)) {
                throw unanswered(
                        "the journal was restored or copied, or its machine has started anew. It must read the"
                                + " members' feeds before it signs anything new, but no indexer served them in time. See 'Indexers' in docs/statements.md");
            }
            update(open -> open.memory().replace(gap, Optional.empty()));
        }
    }

    /**
     * The journal's last user has stopped. What it sent was dated at most the skew ahead of the ledger, and a seal may be
     * old, so the later of the two clocks counts.
     */
    private void beginWait(JournalGap gap, MemberFeeds.Extent now) {
        Timing timing = genesis.timing();
        long untilMillis = Math.max(now.timeMillis(), clock.millis()) + timing.idSkewMillis() + timing.idWindowMillis();
        update(open -> open.memory().replace(gap, Optional.of(gap.until(untilMillis))));
    }

    private void check(JournalGap gap, Duration timeout) {
        MemberFeeds.Extent now = now(timeout);
        long endNanos = System.nanoTime() + CHECK_TIME.toNanos();
        Supplier<Duration> timeLeft = () -> Duration.ofNanos(endNanos - System.nanoTime());
        var _ = readFeeds(gap, now, timeLeft) && readRefusals(gap, now, timeLeft);
        update(open -> open.memory().replace(gap, Optional.empty()));
    }

    private MemberFeeds.Extent now(Duration timeout) {
        try {
            return feeds.extent(0, timeout);
        } catch (CompletionException _) {
            throw unanswered("no executor proved a fresh answer in time");
        }
    }

    /** Returns whether all the feeds were read. What has been found is kept either way. */
    private boolean readFeeds(JournalGap gap, MemberFeeds.Extent now, Supplier<Duration> timeLeft) {
        var found = new LinkedBlockingQueue<Entry>();
        var throttle = new PageThrottle(FEEDS_AT_ONCE);
        List<Boolean> read = IntStream.range(0, genesis.members().size())
                .boxed()
                .gather(Gatherers.mapConcurrent(
                        FEEDS_AT_ONCE, member -> readFeed(member, gap, timeLeft, throttle, found)))
                .toList();
        recall(found);
        if (read.contains(false)) {
            return false;
        }
        update(open -> open.raiseFloor(now.height()));
        return true;
    }

    private boolean readFeed(
            int member, JournalGap gap, Supplier<Duration> timeLeft, PageThrottle throttle, Queue<Entry> found) {
        try {
            long end = throttle.read(() -> feeds.extent(member, positive(timeLeft)))
                    .entries();
            for (int size = 1; end > 0; size = Math.min(size * PAGE_GROWTH, FeedPage.FULL)) {
                long cursor = Math.max(0, end - size);
                List<Entry> page = throttle.read(() -> feeds.entries(member, cursor, positive(timeLeft)));
                page.stream()
                        .limit(end - cursor)
                        .filter(entry -> entry.height() > gap.afterHeight() && ids.mayHaveMade(entry.transaction()))
                        .forEach(found::add);
                if (found.size() >= RECALLED_AT_ONCE) {
                    recall(found);
                }
                end = page.getFirst().height() > gap.afterHeight() ? cursor : 0;
            }
            return true;
        } catch (CompletionException _) {
            return false;
        }
    }

    /**
     * Returns whether all the refusals were read. What has been found is kept either way, and the next attempt reads only
     * the rest, so that no flood of later refusals can keep a recovery from its end.
     */
    private boolean readRefusals(JournalGap gap, MemberFeeds.Extent now, Supplier<Duration> timeLeft) {
        try {
            Optional<RefusalQuery> query = unread.filter(
                            rest -> gap.restored() && rest.gap().equals(gap))
                    .map(Unread::query)
                    .orElseGet(() -> RefusalQuery.between(gap.afterHeight(), now.height()));
            while (query.isPresent()) {
                RefusalPage page = feeds.refusals(query.get(), positive(timeLeft));
                List<Result> own = page.refusals().stream()
                        .filter(refusal -> mayBeForgotten(refusal, gap, now))
                        .toList();
                if (!own.isEmpty()) {
                    update(open -> open.memory().refusals().recall(own, ids));
                }
                query = query.get().after(page);
                unread = Optional.of(new Unread(gap, query));
            }
            return true;
        } catch (CompletionException _) {
            return false;
        }
    }

    /** A refusal that did not use its id may be a stranger's. It counts only for a copy, and once the id has expired. */
    private boolean mayBeForgotten(Result refusal, JournalGap gap, MemberFeeds.Extent now) {
        TransactionKey key = refusal.key();
        boolean expired = key.id().closesMillis(genesis.timing()) < now.timeMillis();
        return (refusal.outcome().usesId() || (gap.restored() && expired))
                && ids.mayHaveMade(key)
                && index.mayHaveMade(ids.fingerprintIn(key));
    }

    private void recall(Queue<Entry> found) {
        List<Entry> entries =
                Stream.generate(found::poll).takeWhile(Objects::nonNull).toList();
        if (!entries.isEmpty()) {
            update(open -> {
                open.memory().recall(entries, index);
                open.raiseFloor(entries.stream().mapToLong(Entry::height).max().orElseThrow());
            });
        }
    }

    private void update(Consumer<PaymentJournal> change) {
        var _ = use(open -> {
            change.accept(open);
            return true;
        });
    }

    private static Duration positive(Supplier<Duration> timeLeft) {
        Duration left = timeLeft.get();
        if (!left.isPositive()) {
            throw new CompletionException(new TimeoutException());
        }
        return left;
    }

    private static TradeException unanswered(String problem) {
        return new TradeException(TradeException.Reason.UNANSWERED, problem);
    }
}
