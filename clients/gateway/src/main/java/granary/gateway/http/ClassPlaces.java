package granary.gateway.http;

import granary.client.keys.PaymentKeys;
import granary.gateway.access.CallerQueues;
import granary.gateway.access.FairConcurrencyLimit;
import java.time.Duration;
import java.util.function.Supplier;

/** The places of one {@link RequestClass}, and the callers who wait for one. This class is thread-safe. */
final class ClassPlaces {
    private final int atOnce;
    private final FairConcurrencyLimit shared;
    private final CallerQueues queue;

    ClassPlaces(int atOnce, FairConcurrencyLimit roomInQueues) {
        this.atOnce = atOnce;
        shared = new FairConcurrencyLimit(atOnce);
        queue = new CallerQueues(roomInQueues, RefusalPause.PAUSE);
    }

    /** Returns the action that gives the place back, or ends the request if its caller gets none in time. */
    Runnable take(String caller, Duration wait) {
        Supplier<Duration> patience = PaymentKeys.within(wait);
        if (!shared.takeInTurn(caller, patience.get())
                && !queue.await(caller, () -> shared.tryTake(caller), patience.get())) {
            throw Problem.BUSY.because("this caller has its share of the " + atOnce + " served at once");
        }
        return () -> {
            shared.giveBack(caller);
            queue.serve();
        };
    }

    int free() {
        return shared.free();
    }
}
