package granary.client.keys;

import granary.client.answer.KeyLogReading;
import granary.client.trade.TradeException;
import granary.runtime.SetupException;
import granary.runtime.disk.DiskFailedException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a {@link KeyCache} up with its log, on a thread of its own, and rebuilds one that is damaged or is not of that log. */
final class KeyLogFollower implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(KeyLogFollower.class);

    /** A view that has not been borne out for this long is not handed out, since its claims might never run. */
    private static final Duration STALE_AFTER = Duration.ofSeconds(10);

    private static final Duration LONG_POLL = Duration.ofSeconds(1);
    private static final Duration PROMPT = Duration.ofSeconds(3);
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration PAUSE_AFTER_NOTHING = Duration.ofMillis(25);
    private static final Duration PAUSE_AFTER_FAILURE = Duration.ofSeconds(1);
    private static final int PAGES_AT_ONCE = 7;

    /** A claim is dated by the last confirmation of the epoch, and so may lose one part in this many of its id window. */
    private static final int CONFIRMATIONS_PER_WINDOW = 30;

    /** These failures say nothing against the cache, and a new one would meet them too. */
    private static final Pattern SHORTAGE =
            Pattern.compile("No space left|quota exceeded|File too large|Too many open files|Read-only file system");

    private final KeyLedger ledger;
    private final Claimant claimant;
    private final CacheFolder folder;
    private final Thread thread;

    /** Whether views are held back until the log has {@link PaymentKeys#UPGRADED}. */
    private final boolean needsUpgrade;

    private volatile boolean gated;

    /** Wakes the thread, for a caller that needs a later view or for the long poll's answer. */
    private final Semaphore wake = new Semaphore(0);

    private volatile Published published = new Published(null, false, 0, new CompletableFuture<>());
    private volatile long read;
    private volatile long size;
    private volatile boolean wanted;
    private volatile boolean closed;
    private @Nullable CompletableFuture<KeyLogReading> longPoll;
    private CompletableFuture<?> confirming = CompletableFuture.completedFuture(null);
    private boolean hasFailedBefore;

    /** The latest view, if the cache has the whole log, and a future that completes when another takes its place. */
    private record Published(
            @Nullable KeyView view, boolean gated, long provenNanos, CompletableFuture<Void> replaced) {}

    KeyLogFollower(KeyLedger ledger, Claimant claimant, CacheFolder folder, boolean gated) {
        needsUpgrade = gated;
        this.ledger = ledger;
        this.claimant = claimant;
        this.folder = folder;
        KeyCache first = openOrRebuild();
        thread = Thread.ofPlatform().daemon().name("key-log").start(() -> run(first));
    }

    KeyProgress progress() {
        Published now = published;
        boolean current = fresh(now).isPresent();
        return new KeyProgress(current && !now.gated(), current && now.gated(), read, Math.max(read, size));
    }

    Optional<KeyView> latest() {
        return usable(published);
    }

    private Optional<KeyView> usable(Published now) {
        return fresh(now).filter(_ -> !now.gated());
    }

    private Optional<KeyView> fresh(Published now) {
        return Optional.ofNullable(now.view())
                .filter(view -> System.nanoTime() - now.provenNanos() < STALE_AFTER.toNanos() && view.standsIn(ledger));
    }

    /** Waits for a view that will do, and has the log polled without pause meanwhile. */
    Optional<KeyView> await(Predicate<KeyView> willDo, Supplier<Duration> timeLeft) {
        while (true) {
            Published now = published;
            Optional<KeyView> found = usable(now).filter(willDo);
            long nanos = TimeUnit.NANOSECONDS.convert(timeLeft.get());
            if (found.isPresent() || nanos <= 0 || closed || progress().awaitsUpgrade()) {
                return found;
            }
            wanted = true;
            wake.release();
            now.replaced()
                    .copy()
                    .completeOnTimeout(null, Math.min(nanos, LONG_POLL.toNanos()), TimeUnit.NANOSECONDS)
                    .join();
        }
    }

    /** Says why {@link #await} found nothing. */
    TradeException unanswered() {
        KeyProgress now = progress();
        if (now.awaitsUpgrade()) {
            return new TradeException(
                    TradeException.Reason.UNANSWERED,
                    ("this ledger was founded by release 0.2, and member %d has not yet put its old payment keys on it."
                                    + " Run 'granary upgrade' in the member's folder")
                            .formatted(claimant.member()));
        }
        return new TradeException(
                TradeException.Reason.UNANSWERED,
                now.read() < now.size()
                        ? "the member's payment keys are still being read: %,d of %,d".formatted(now.read(), now.size())
                        : "no executor proved the member's payment keys in time");
    }

    @Override
    public void close() {
        closed = true;
        thread.interrupt();
        try {
            thread.join();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        folder.close();
    }

    private KeyCache openOrRebuild() {
        try {
            KeyCache cache = new KeyCache(folder.path());
            if (cache.size() > 0) {
                return cache;
            }
            cache.close();
        } catch (RuntimeException e) {
            if (isShortage(e)) {
                throw cannotKeep(e);
            }
            LOG.warn("the cache of payment keys in {} does not open, and is read anew: {}", folder, e.getMessage());
        }
        return rebuild();
    }

    private KeyCache rebuild() {
        try {
            folder.empty();
            hasFailedBefore = false;
            return new KeyCache(folder.path());
        } catch (DiskFailedException | UncheckedIOException e) {
            throw cannotKeep(e);
        }
    }

    private SetupException cannotKeep(RuntimeException cause) {
        return new SetupException(
                "cannot keep the cache of payment keys in " + folder + ": " + cause.getMessage(), cause);
    }

    private static boolean isShortage(RuntimeException failure) {
        return SHORTAGE.matcher(String.valueOf(failure.getMessage())).find();
    }

    private void run(KeyCache first) {
        Supplier<KeyCache> next = () -> first;
        // The first cache is open already, and must be closed even if this follower is.
        do {
            try (KeyCache cache = next.get()) {
                follow(cache);
            } catch (RuntimeException e) {
                next = isWorthReopening(e) ? this::openOrRebuild : this::rebuild;
                if (!closed) {
                    LOG.warn("the cache of payment keys in {} has failed: {}", folder, e.getMessage());
                    pause(PAUSE_AFTER_FAILURE);
                }
            }
        } while (!closed);
    }

    /** A disk that fails a second time may have a sector that can never be read. */
    private boolean isWorthReopening(RuntimeException failure) {
        if (failure instanceof SetupException || isShortage(failure)) {
            return true;
        }
        boolean mayPass = failure instanceof DiskFailedException && !hasFailedBefore;
        hasFailedBefore = true;
        return mayPass;
    }

    private void follow(KeyCache cache) {
        gated = needsUpgrade;
        read = cache.size();
        size = 0;
        longPoll = null;
        boolean wasAnswered = false;
        try {
            while (!closed) {
                cache.requireIntact();
                try {
                    step(cache, wasAnswered ? nextPage(cache.size()) : firstPage(cache));
                    wasAnswered = true;
                } catch (CompletionException _) {
                    // No executor answered in time. The view goes stale, and callers are told.
                    wasAnswered = false;
                    pause(PAUSE_AFTER_NOTHING);
                }
            }
        } catch (InterruptedException _) {
            // Only close() interrupts.
        } finally {
            publish(null, 0);
        }
    }

    private void step(KeyCache cache, KeyLogReading first) {
        long provenNanos = System.nanoTime();
        size = first.size();
        add(cache, KeyCache.prepare(first));
        // Each later page is under a seal at or above the first one's, so it is whole up to that one's size.
        LongStream.iterate(first.end(), from -> from < first.size(), from -> from + KeyLogReading.PAGE)
                .boxed()
                .gather(Gatherers.mapConcurrent(PAGES_AT_ONCE, from -> load(from, first.size())))
                .forEachOrdered(page -> add(cache, page));
        var through = new KeyCursor(first.epoch(), first.height(), first.timeMillis());
        if (through.seen().isAfter(cache.cursor().seen())) {
            cache.advance(through);
        } else if (wanted) {
            pause(PAUSE_AFTER_NOTHING);
        }
        gated = gated && cache.find(PaymentKeys.UPGRADED).isEmpty();
        confirmEpoch(cache);
        publish(new KeyView(cache), provenNanos);
    }

    /** A read may be believed for a while after its epoch has ended. A claim that rested on a false one could not be recalled. */
    private void confirmEpoch(KeyCache cache) {
        KeyCursor cursor = cache.cursor();
        long periodMillis = claimant.genesis().timing().idWindowMillis() / CONFIRMATIONS_PER_WINDOW;
        if (confirming.isDone() && cursor.timeMillis() - cache.confirmedMillis() > periodMillis) {
            confirming = ledger.goesOn(cursor.epoch(), READ_TIMEOUT).thenAccept(goesOn -> {
                if (goesOn) {
                    cache.confirm(cursor);
                }
            });
        }
    }

    /** A cache that has just been opened, or whose last read went unanswered, may be longer than the log. */
    private KeyLogReading firstPage(KeyCache cache) throws InterruptedException {
        return cache.size() == 0
                ? nextPage(0)
                : pageWith(cache.size() - 1)
                        .filter(page -> !page.uses().isEmpty())
                        .orElseThrow(KeyCache::notOfThisLog);
    }

    /** An executor says nothing of an index beyond its log, but it may only lag. The log's size at the present tells. */
    private Optional<KeyLogReading> pageWith(long index) throws InterruptedException {
        CompletableFuture<KeyLogReading> asked = ask(index, Duration.ZERO);
        Optional<KeyLogReading> prompt = interruptibly(asked.handle((page, _) -> Optional.ofNullable(page))
                .completeOnTimeout(Optional.empty(), PROMPT.toMillis(), TimeUnit.MILLISECONDS));
        if (prompt.filter(page -> !page.uses().isEmpty()).isPresent()) {
            return prompt;
        }
        var _ = interruptibly(ledger.raiseFloorToPresent(READ_TIMEOUT));
        boolean beyond =
                prompt.isEmpty() && interruptibly(ask(0, Duration.ZERO)).size() <= index;
        return beyond ? Optional.empty() : Optional.of(interruptibly(ask(index, Duration.ZERO)));
    }

    private KeyCache.Prepared load(long from, long until) {
        KeyLogReading page = ask(from, Duration.ZERO).join();
        if (page.end() < Math.min(until, from + KeyLogReading.PAGE)) {
            throw new CompletionException("a page is older than the one before it", null);
        }
        return KeyCache.prepare(page);
    }

    private void add(KeyCache cache, KeyCache.Prepared page) {
        cache.add(page);
        read = cache.size();
    }

    /** A long poll stays open while a caller that cannot wait for it is served by a short one. */
    private KeyLogReading nextPage(long from) throws InterruptedException {
        while (true) {
            CompletableFuture<KeyLogReading> poll = longPoll;
            if (poll != null && poll.isDone()) {
                longPoll = null;
                KeyLogReading page = poll.join();
                if (page.end() >= from) {
                    return page;
                }
            } else if (wanted || published.view() == null) {
                wanted = false;
                return interruptibly(ask(from, Duration.ZERO));
            } else if (poll == null) {
                longPoll = ask(from, LONG_POLL);
                var _ = longPoll.whenComplete((_, _) -> wake.release());
            }
            wake.acquire();
            wake.drainPermits();
        }
    }

    private static <T> T interruptibly(CompletableFuture<T> answer) throws InterruptedException {
        var done = new Semaphore(0);
        var _ = answer.whenComplete((_, _) -> done.release());
        done.acquire();
        return answer.join();
    }

    private CompletableFuture<KeyLogReading> ask(long from, Duration wait) {
        return ledger.keyLog(claimant.member(), claimant.log(), from, wait, READ_TIMEOUT);
    }

    private void publish(@Nullable KeyView view, long provenNanos) {
        Published before = published;
        published = new Published(view, gated, provenNanos, new CompletableFuture<>());
        before.replaced().complete(null);
    }

    private static void pause(Duration time) {
        try {
            Thread.sleep(time);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
