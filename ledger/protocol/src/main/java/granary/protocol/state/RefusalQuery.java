package granary.protocol.state;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import java.util.Optional;

/** Asks for the refusals from one position of one block's results up to the end of a later block. */
public record RefusalQuery(long height, int position, long lastHeight) implements Encodable {
    public RefusalQuery {
        MalformedException.require(height > 0 && position >= 0 && lastHeight >= height, "no such span of results");
    }

    /** Returns the query for all blocks above one height and up to another, if there are any. */
    public static Optional<RefusalQuery> between(long afterHeight, long lastHeight) {
        return afterHeight < lastHeight
                ? Optional.of(new RefusalQuery(afterHeight + 1, 0, lastHeight))
                : Optional.empty();
    }

    public static RefusalQuery read(LayoutReader in) {
        return new RefusalQuery(in.i64(), in.i32(), in.i64());
    }

    /** Returns the query for what its answer has left, if anything. */
    public Optional<RefusalQuery> after(RefusalPage page) {
        return page.nextHeight() <= lastHeight
                ? Optional.of(new RefusalQuery(page.nextHeight(), page.nextPosition(), lastHeight))
                : Optional.empty();
    }

    @Override
    public void write(LayoutWriter out) {
        out.i64(height).i32(position).i64(lastHeight);
    }
}
