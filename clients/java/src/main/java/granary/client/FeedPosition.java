package granary.client;

import granary.protocol.state.Entry;
import granary.protocol.statement.FeedPage;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A running reader's place in a feed. A forced recovery leaves the numbers of the entries that it gives up to new ones, so in
 * each new epoch the entry before the cursor is read again. This class is not thread-safe.
 */
public final class FeedPosition {
    /** Thrown when the reader has had entries that are not the ledger's. Going on would skip those that take their numbers. */
    public static final class GivenUpException extends RuntimeException {
        private static final long serialVersionUID = 1L;

        GivenUpException(String message) {
            super(message);
        }

        GivenUpException(long sequence) {
            this(
                    "a handover has ruled out entry %d of this feed, and perhaps earlier ones. Read it again from before them"
                            .formatted(sequence));
        }
    }

    private long cursor;
    private @Nullable Entry last;

    // These are of the latest page.
    private long epoch;
    private long sealedMillis;
    private long total;

    public FeedPosition(long cursor) {
        this.cursor = cursor;
    }

    public long cursor() {
        return cursor;
    }

    /** Returns the page at the cursor. The function reads the page at any cursor, always through the same client. */
    public FeedPage read(LongFunction<FeedPage> pageAt) {
        FeedPage page = pageAt.apply(cursor);
        long had = Math.min(cursor, total);
        if (had > 0
                && page.seal().epoch() != epoch
                && pageAt.apply(had - 1).entries().stream().limit(1).noneMatch(this::wasThere)) {
            throw new GivenUpException(had - 1);
        }
        epoch = page.seal().epoch();
        sealedMillis = page.seal().timeMillis();
        total = page.total();
        return page;
    }

    /** Moves past these entries, with which the page that was last read begins. */
    public void pass(List<Entry> entries) {
        if (!entries.isEmpty()) {
            cursor += entries.size();
            last = entries.getLast();
        }
    }

    private boolean wasThere(Entry entry) {
        return last == null ? entry.timeMillis() <= sealedMillis : entry.equals(last);
    }
}
