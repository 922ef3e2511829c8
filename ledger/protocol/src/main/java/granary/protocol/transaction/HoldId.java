package granary.protocol.transaction;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import java.util.Comparator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Identifies a hold by the operation that placed it, so the id is known before the transaction is sent, and is never
 * reused.
 */
public record HoldId(long origin, TransactionId id, int step) implements Encodable, Comparable<HoldId> {
    private static final Pattern TEXT = Pattern.compile("([0-9]{1,19})\\.([^.]+)\\.([0-9]{1,2})");
    private static final Comparator<HoldId> ORDER =
            Comparator.comparingLong(HoldId::origin).thenComparing(HoldId::id).thenComparingInt(HoldId::step);

    public HoldId {
        MalformedException.require(
                origin >= 0 && step >= 0 && step < TransactionBody.MAX_OPERATIONS,
                "no operation could have placed that hold");
    }

    public static HoldId of(TransactionKey placing, int step) {
        return new HoldId(placing.origin(), placing.id(), step);
    }

    public static HoldId parse(String text) {
        Matcher parts = TEXT.matcher(text);
        MalformedException.require(parts.matches(), "a hold is written ORIGIN.UUID.STEP");
        return new HoldId(
                Long.parseUnsignedLong(parts.group(1)),
                TransactionId.parse(parts.group(2)),
                Integer.parseInt(parts.group(3)));
    }

    public static HoldId read(LayoutReader in) {
        return new HoldId(in.i64(), TransactionId.read(in), in.u8());
    }

    @Override
    public void write(LayoutWriter out) {
        out.i64(origin).put(id).u8(step);
    }

    @Override
    public int compareTo(HoldId other) {
        return ORDER.compare(this, other);
    }

    @Override
    public String toString() {
        return origin + "." + id + "." + step;
    }
}
