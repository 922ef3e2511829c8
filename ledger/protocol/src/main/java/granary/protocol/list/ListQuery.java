package granary.protocol.list;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.HashDomain;
import granary.protocol.genesis.Signable;
import granary.protocol.register.ProvenLeaves;
import granary.protocol.register.RecordKey;

/**
 * Asks an executor to search a stretch of its register for the keys of a list.
 *
 * @param from the lowest key to look at
 * @param limit the most keys wanted
 * @param floorHeight the register must be that of this height or a later one
 */
public record ListQuery(Selection selection, RecordKey from, int limit, long floorHeight) implements Encodable {
    public ListQuery {
        MalformedException.require(
                from.getClass() == selection.start().getClass(), "the cursor is of another kind of list");
        int most = selection instanceof Selection.HoldersAmong
                ? Selection.HoldersAmong.MAX_ACCOUNTS
                : ProvenLeaves.MAX_KEYS;
        MalformedException.require(limit >= 1 && limit <= most, "a page has 1 to " + most + " records");
    }

    public static ListQuery read(LayoutReader in) {
        return new ListQuery(Selection.read(in), RecordKey.read(in), in.u16(), in.i64());
    }

    public ListQuery withFloor(long height) {
        return new ListQuery(selection, from, limit, height);
    }

    /** Returns what an executor signs to attest that this query has that answer. */
    public Signable claim(ListAnswer answer) {
        return new Signable.About(
                Signable.Kind.LIST,
                HashDomain.LIST.hash(new LayoutWriter().put(this).put(answer).toArray()));
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(selection).put(from).u16(limit).i64(floorHeight);
    }
}
