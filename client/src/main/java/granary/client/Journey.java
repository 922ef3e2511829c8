package granary.client;

import granary.client.Offers.Offer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How one parcel is getting on with the dispersers. The times are those of its latest try. */
final class Journey {
    final List<Offer> offers = new ArrayList<>(1);

    /** The disperser that this parcel is meant to test, if any. */
    @Nullable
    Standing trial;

    boolean waiting = true;
    boolean hedged;
    int failures;
    long sentMillis;

    /** When it was sent, or when the ledger went on after an outage. */
    long timedFromMillis;

    /** When a disperser said that it was certified. Until then, when it was sent. */
    long dispersedMillis;

    /** When the ledger was first seen to have gone on without it. */
    long missedMillis;

    long patienceMillis;

    void begin(long nowMillis, long patienceMillis) {
        waiting = false;
        hedged = false;
        sentMillis = nowMillis;
        timedFromMillis = nowMillis;
        dispersedMillis = nowMillis;
        missedMillis = LedgerClock.NEVER;
        this.patienceMillis = patienceMillis;
    }

    boolean hasLiveOffer() {
        for (Offer offer : offers) {
            if (offer.isLive()) {
                return true;
            }
        }
        return false;
    }

    boolean sawOutage() {
        return timedFromMillis != sentMillis;
    }

    /** Time lost at a disperser that failed is not latency: learning from it would let each censor shield the next. */
    long lastTryMillis(Parcel parcel) {
        return failures > 0 ? sentMillis : parcel.launchedMillis();
    }
}
