package granary.protocol.state;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import java.util.List;

/**
 * All the refusals from the start of a {@link RefusalQuery} up to the next result that was not looked at. The page ends
 * at the first of the limits below, so every honest executor gives the same. It has no proof, and is believed only from
 * more than a third of the executors.
 *
 * <p>A transaction that settles with no entry is in no feed either. Its maker can give it an id that asks to be listed, and
 * its result is then among the refusals, whatever it is.
 */
public record RefusalPage(List<Result> refusals, long nextHeight, int nextPosition) implements Encodable {
    public static final int MAX_REFUSALS = 512;
    public static final int MAX_RESULTS = 65_536;
    public static final int MAX_BLOCKS = 1024;

    /** An id asks to be listed by having all these bits set. */
    public static final int LISTED_BITS = 0x3fff;

    public RefusalPage {
        refusals = List.copyOf(refusals);
    }

    public static boolean lists(Result result) {
        return result.outcome() != Outcome.SETTLED || (result.key().id().low() & LISTED_BITS) == LISTED_BITS;
    }

    public static RefusalPage read(LayoutReader in) {
        int count = in.i32();
        MalformedException.require(count >= 0 && count <= MAX_REFUSALS, "a page has too many refusals");
        return new RefusalPage(in.each(count, Result::read), in.i64(), in.i32());
    }

    @Override
    public void write(LayoutWriter out) {
        out.i32(refusals.size()).each(refusals).i64(nextHeight).i32(nextPosition);
    }
}
