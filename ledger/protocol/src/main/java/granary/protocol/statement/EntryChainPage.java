package granary.protocol.statement;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.state.Entry;
import java.util.List;
import java.util.Optional;

/**
 * One page of an account's hash chain of entries.
 *
 * @param entries oldest first. Only the first may lie before the period
 * @param later the account's first entry after the period, if this page ends the period and there is one
 */
public record EntryChainPage(List<Entry> entries, Optional<EntryProof> later) implements Encodable {
    /** An executor's page has exactly this many entries, unless it reaches the start of the period. */
    public static final int FULL = 1024;

    public static final EntryChainPage EMPTY = new EntryChainPage(List.of(), Optional.empty());

    public EntryChainPage {
        entries = List.copyOf(entries);
    }

    public static EntryChainPage read(LayoutReader in) {
        return new EntryChainPage(
                in.each(in.i32(), Entry::read), in.flag() ? Optional.of(EntryProof.read(in)) : Optional.empty());
    }

    @Override
    public void write(LayoutWriter out) {
        out.i32(entries.size()).each(entries).flag(later.isPresent());
        later.ifPresent(out::put);
    }
}
