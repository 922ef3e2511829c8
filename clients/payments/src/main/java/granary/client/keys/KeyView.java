package granary.client.keys;

import granary.client.trade.TradeException;
import granary.protocol.keys.PaymentKey;
import granary.protocol.keys.log.KeyUse;
import granary.runtime.disk.TimedFiles;
import java.util.Optional;

/** A key log as of a sealed block. It has every key that was used through that block, and may have later ones too. */
public final class KeyView {
    private final KeyCache cache;
    private final KeyCursor cursor;
    private final long confirmedMillis;
    private final long lastHeightShown;

    KeyView(KeyCache cache) {
        this(cache, cache.cursor(), cache.confirmedMillis(), Long.MAX_VALUE);
    }

    private KeyView(KeyCache cache, KeyCursor cursor, long confirmedMillis, long lastHeightShown) {
        this.cache = cache;
        this.cursor = cursor;
        this.confirmedMillis = confirmedMillis;
        this.lastHeightShown = lastHeightShown;
    }

    /** Returns this view without any later uses, for an answer that must be true at its height. */
    public KeyView exact() {
        return new KeyView(cache, cursor, confirmedMillis, height());
    }

    /** Returns the key's one use, if it had been used. Throws a {@link TradeException} if the cache must be rebuilt. */
    public Optional<KeyUse> find(PaymentKey key) {
        try {
            return cache.find(key).filter(use -> use.height() <= lastHeightShown);
        } catch (RuntimeException e) {
            throw new TradeException(
                    TradeException.Reason.UNANSWERED,
                    TimedFiles.isTimeout(e)
                            ? "the disk has not given the cache of payment keys in time"
                            : "the cache of payment keys has failed, and is being opened anew: " + e.getMessage());
        }
    }

    /** Whether this view is of a later block. After a handover that has ruled the other's seal out, its height may be lower. */
    public boolean isAfter(KeyView other) {
        return cursor.seen().isAfter(other.cursor.seen());
    }

    boolean standsIn(KeyLedger ledger) {
        return ledger.stands(cursor.epoch(), cursor.height(), cursor.timeMillis());
    }

    /** Returns the time through which a claim may vouch for this view. Retired keys might have hidden later uses. */
    long sinceMillis() {
        return Math.min(confirmedMillis, timeMillis());
    }

    public long height() {
        return cursor.height();
    }

    public long timeMillis() {
        return cursor.timeMillis();
    }
}
