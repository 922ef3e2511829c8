package granary.protocol.keys;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;

/**
 * The day against which a charge counts, as its signer reckons it. It is two plain numbers, because executors whose time
 * zone databases differ would sign different roots.
 *
 * @param endsMillis the first ledger time that is after the day
 */
public record ChargeDay(long beginsMillis, long endsMillis) implements Encodable {
    public ChargeDay {
        MalformedException.require(
                0 <= beginsMillis && beginsMillis < endsMillis, "a charge's day ends after it begins");
    }

    static ChargeDay read(LayoutReader in) {
        return new ChargeDay(in.i64(), in.i64());
    }

    /**
     * Returns the day that counts for a charge which runs at that time, and always includes it. One that was signed
     * before midnight and runs after it belongs to the next day, of which only the beginning is known.
     */
    public ChargeDay runningAt(long ledgerMillis) {
        return ledgerMillis < endsMillis
                ? new ChargeDay(Math.min(beginsMillis, ledgerMillis), endsMillis)
                : new ChargeDay(endsMillis, ledgerMillis + 1);
    }

    @Override
    public void write(LayoutWriter out) {
        out.i64(beginsMillis).i64(endsMillis);
    }
}
