package granary.protocol.list;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.register.ProvenLeaves;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RegisterRecord;
import granary.protocol.state.Seal;
import granary.protocol.transaction.HoldId;
import java.util.List;
import java.util.Optional;

/**
 * One page of a list. Between its cursor and the next, it has every record that belonged to the list from {@link
 * #floorHeight} until the page was made, as the record stood at the seal.
 *
 * @param stretches each begins where the one before stopped
 * @param leaves those that cover the stretches' keys
 */
public record ListPage(List<AttestedKeys> stretches, ProvenLeaves leaves, Seal seal) implements Encodable {
    /** The most records in a page. */
    public static final int FULL = ProvenLeaves.MAX_KEYS;

    /** A page ends after this many searches, however few records they have found. */
    public static final int MAX_STRETCHES = 64;

    public ListPage {
        stretches = List.copyOf(stretches);
        MalformedException.require(
                !stretches.isEmpty() && stretches.size() <= MAX_STRETCHES, "a page has no stretch, or too many");
    }

    public static ListPage read(LayoutReader in) {
        return new ListPage(in.each(in.u8(), AttestedKeys::read), ProvenLeaves.read(in), Seal.read(in));
    }

    public static List<RecordKey> keysIn(List<AttestedKeys> stretches) {
        return stretches.stream()
                .flatMap(stretch -> stretch.answer().keys().stream())
                .toList();
    }

    public Selection selection() {
        return stretches.getFirst().query().selection();
    }

    /** Returns the records, in the order of their keys. A hold that has ended since the search is left out. */
    public List<RegisterRecord> records() {
        return leaves.recordsOf(keysIn(stretches)).stream()
                .filter(selection()::matches)
                .toList();
    }

    /** Returns the records as accounts or as holds, whichever the list has. */
    public <T extends RegisterRecord> List<T> records(Class<T> type) {
        return records().stream().map(type::cast).toList();
    }

    /** Returns where the next page begins. Only this says whether there is one, since a page may be short or empty. */
    public Optional<RecordKey> next() {
        return stretches.getLast().answer().next();
    }

    /** Returns {@link #next} as the text that {@link Selection#cursor} reads. */
    public Optional<String> nextCursor() {
        return next().map(key -> key instanceof RecordKey.OfHold(HoldId id)
                ? id.toString()
                : Long.toString(((RecordKey.OfAccount) key).number()));
    }

    /** Returns the height below which no part of the page was read. */
    public long floorHeight() {
        return stretches.stream()
                .mapToLong(stretch -> stretch.query().floorHeight())
                .reduce(seal.height(), Math::min);
    }

    @Override
    public void write(LayoutWriter out) {
        out.u8(stretches.size()).each(stretches).put(leaves).put(seal);
    }
}
