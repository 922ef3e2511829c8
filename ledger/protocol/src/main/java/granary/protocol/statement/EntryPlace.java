package granary.protocol.statement;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A place in the order of all the ledger's entries: a block, and an index among its entries. It is the cursor of an asset's feed. */
public record EntryPlace(long height, int index) implements Encodable {
    public static final EntryPlace FIRST = new EntryPlace(1, 0);

    private static final Pattern TEXT = Pattern.compile("([0-9]{1,15})(?:-([0-9]{1,9}))?");

    public EntryPlace {
        MalformedException.require(height >= 1 && index >= 0, "no entry has that place");
    }

    /** Reads {@code HEIGHT-INDEX}, or {@code HEIGHT} for the start of a block. Height 0 has no entries, so it means the first place. */
    public static EntryPlace parse(String text) {
        Matcher parts = TEXT.matcher(text);
        MalformedException.require(parts.matches(), "the cursor of an asset's feed is HEIGHT or HEIGHT-INDEX");
        long height = Long.parseLong(parts.group(1));
        return height == 0
                ? FIRST
                : new EntryPlace(height, parts.group(2) == null ? 0 : Integer.parseInt(parts.group(2)));
    }

    public static EntryPlace read(LayoutReader in) {
        return new EntryPlace(in.i64(), in.i32());
    }

    @Override
    public void write(LayoutWriter out) {
        out.i64(height).i32(index);
    }

    @Override
    public String toString() {
        return height + "-" + index;
    }
}
