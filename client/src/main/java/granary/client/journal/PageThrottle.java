package granary.client.journal;

import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Reads fewer pages at once while they come too late. A read that times out while others are answered has only waited
 * behind those on a slow link. So it gives up its place for good, unless that is the last, and is made again. A read
 * fails only if no page at all came in its time. This class is thread-safe.
 */
final class PageThrottle {
    private final Semaphore free;
    private final AtomicInteger places;
    private final AtomicLong answered = new AtomicLong();

    PageThrottle(int places) {
        free = new Semaphore(places, true);
        this.places = new AtomicInteger(places);
    }

    int places() {
        return places.get();
    }

    /** The read throws a {@link CompletionException} when it times out. */
    <T> T read(Supplier<T> read) {
        while (true) {
            free.acquireUninterruptibly();
            long answeredBefore = answered.get();
            boolean keepsPlace = true;
            try {
                T page = read.get();
                answered.incrementAndGet();
                return page;
            } catch (CompletionException e) {
                if (answered.get() == answeredBefore) {
                    throw e;
                }
                keepsPlace = places.getAndUpdate(left -> Math.max(1, left - 1)) == 1;
            } finally {
                if (keepsPlace) {
                    free.release();
                }
            }
        }
    }
}
