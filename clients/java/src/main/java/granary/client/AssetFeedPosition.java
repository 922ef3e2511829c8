package granary.client;

import granary.protocol.genesis.Epoch;
import granary.protocol.statement.AssetFeedPage;
import granary.protocol.statement.EntryPlace;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A running reader's place in an asset's feed. A forced recovery leaves the heights of the blocks that it gives up to new
 * ones, so the reader may not go on once a handover has ruled out a block that it has passed. This class is not thread-safe.
 */
public final class AssetFeedPosition {
    private EntryPlace cursor;

    /** The seal of the latest page. */
    private SeenHeight sealed = new SeenHeight(Long.MAX_VALUE, 0);

    public AssetFeedPosition(EntryPlace cursor) {
        this.cursor = cursor;
    }

    public EntryPlace cursor() {
        return cursor;
    }

    /** Returns the page at the cursor. The epoch must be that of the client which reads it. */
    public AssetFeedPage read(Supplier<Epoch> epoch, Function<EntryPlace, AssetFeedPage> pageAt) {
        AssetFeedPage page = pageAt.apply(cursor);
        reach(new SeenHeight(page.seal().epoch(), page.seal().height()), epoch.get());
        return page;
    }

    /** Notes the seal of a page, and throws if a handover before it has ruled out a block that the reader has passed. */
    void reach(SeenHeight seal, Epoch known) {
        if (seal.epoch() > sealed.epoch()) {
            long kept = known.at(sealed.epoch() + 1).start().height();
            long passed = cursor.index() > 0 ? cursor.height() : cursor.height() - 1;
            if (Math.min(passed, sealed.height()) > kept) {
                throw new FeedPosition.GivenUpException(
                        "a handover has ruled out the blocks after height %d. Read the feed again from height %d"
                                .formatted(kept, kept + 1));
            }
        }
        sealed = seal;
    }

    /** Moves to a place in the page that was last read, or to its end. */
    public void moveTo(EntryPlace next) {
        cursor = next;
    }
}
