package granary.storage.pack;

import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Searches one set of volumes by time, for one {@link PackReader}. */
final class PackSearch {
    private final Supplier<NumberRanges> volumes;
    private final LongFunction<@Nullable PackHead> heads;
    private final BooleanSupplier mayRead;

    /** The head with which the last search ended, and the earliest time for which it would again. */
    private @Nullable PackHead reached;

    private long reachedFromMillis;

    PackSearch(Supplier<NumberRanges> volumes, LongFunction<@Nullable PackHead> heads, BooleanSupplier mayRead) {
        this.volumes = volumes;
        this.heads = heads;
        this.mayRead = mayRead;
    }

    /** Returns the head of the first volume whose last block is not before this time, by binary search. */
    @Nullable
    PackHead firstEndingFrom(long millis) {
        if (reached != null
                && millis >= reachedFromMillis
                && millis <= reached.last().timeMillis()) {
            return reached;
        }
        reached = null;
        long low = 0;
        for (long high = volumes.get().last() + 1; low < high; ) {
            long middle = (low + high) >>> 1;
            PackHead head = nextHead(middle, high);
            if (head != null && head.last().timeMillis() < millis) {
                low = head.volume() + 1;
            } else {
                high = middle;
                if (head != null) {
                    reached = head;
                    reachedFromMillis = Math.min(millis, head.first().timeMillis());
                }
            }
        }
        return reached;
    }

    /** Returns the first head that can be read of the volumes with {@code from <= number < until}. */
    @Nullable
    PackHead nextHead(long from, long until) {
        NumberRanges searched = volumes.get();
        for (long volume = searched.ceiling(from);
                volume < until && mayRead.getAsBoolean();
                volume = searched.ceiling(volume + 1)) {
            PackHead head = heads.apply(volume);
            if (head != null) {
                return head;
            }
        }
        return null;
    }
}
