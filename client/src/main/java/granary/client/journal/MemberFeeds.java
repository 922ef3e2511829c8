package granary.client.journal;

import granary.client.GranaryClient;
import granary.protocol.register.MemberBook;
import granary.protocol.state.Entry;
import granary.protocol.state.RefusalPage;
import granary.protocol.state.RefusalQuery;
import granary.protocol.statement.FeedPage;
import java.time.Duration;
import java.util.List;

/**
 * The verified reads from which a journal recovers. They block, never go back to a lower height, and throw a
 * {@link java.util.concurrent.CompletionException} if nothing was proven in time.
 */
public interface MemberFeeds {
    /** How many entries a member had had at a height and its time. */
    record Extent(long entries, long height, long timeMillis) {}

    /** This needs no indexer. */
    Extent extent(int member, Duration timeout);

    /** Returns the entries from the cursor on, at most {@link FeedPage#FULL} of them. */
    List<Entry> entries(int member, long cursor, Duration timeout);

    /** A refusal makes no entry, so it is in no feed. This needs no indexer. */
    RefusalPage refusals(RefusalQuery query, Duration timeout);

    static MemberFeeds of(GranaryClient client) {
        return new MemberFeeds() {
            @Override
            public Extent extent(int member, Duration timeout) {
                var book = client.book(member, timeout).join();
                return new Extent(
                        book.value().map(MemberBook::entries).orElse(0L),
                        book.height(),
                        book.seal().timeMillis());
            }

            @Override
            public List<Entry> entries(int member, long cursor, Duration timeout) {
                return client.feed(member, cursor, Duration.ZERO, timeout)
                        .join()
                        .entries();
            }

            @Override
            public RefusalPage refusals(RefusalQuery query, Duration timeout) {
                return client.refusals(query, timeout).join();
            }
        };
    }
}
