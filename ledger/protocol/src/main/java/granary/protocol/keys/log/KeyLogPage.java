package granary.protocol.keys.log;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerkleFrontier;
import granary.protocol.crypto.MerkleFrontier.Subtree;
import java.util.List;

/**
 * Some entries of a key log, with a Merkle range proof. Appending the entries and then the later subtrees to the earlier
 * frontier must give the frontier of the log.
 *
 * @param before the log's frontier just before the first of the entries
 * @param later the roots of the subtrees that {@linkplain MerkleFrontier#cover cover} the rest of the log
 */
public record KeyLogPage(MerkleFrontier before, PackedUses uses, List<Hash> later) implements Encodable {
    /** A page ends at a multiple of this many entries, or with the log. */
    public static final int ENTRIES = 4096;

    public KeyLogPage {
        later = List.copyOf(later);
        MalformedException.require(uses.count() <= ENTRIES, "a page of a key log has at most 4096 entries");
    }

    public static KeyLogPage read(LayoutReader in) {
        return new KeyLogPage(MerkleFrontier.read(in), PackedUses.read(in), in.each(in.u8(), Hash::read));
    }

    /** Returns the index just after the page that starts at {@code from}, in a log that is at least that long. */
    public static long endOf(long from, long size) {
        return from + Math.min(size - from, ENTRIES - from % ENTRIES);
    }

    /** Whether this is the whole of the page that starts at that index, in the log that has this frontier. */
    public boolean isPageOf(MerkleFrontier log, long from) {
        if (before.size() != from || from > log.size() || uses.count() != endOf(from, log.size()) - from) {
            return false;
        }
        List<Subtree> rest = MerkleFrontier.cover(from + uses.count(), log.size());
        if (rest.size() != later.size()) {
            return false;
        }
        MerkleFrontier frontier = uses.appendTo(before);
        for (int i = 0; i < rest.size(); i++) {
            frontier = frontier.withSubtree(rest.get(i), later.get(i));
        }
        return frontier.equals(log);
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(before).put(uses).u8(later.size()).each(later);
    }
}
