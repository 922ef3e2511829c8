package granary.protocol.keys;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;

/**
 * What a claim adds to one of its member's daily counters if the transaction settles.
 *
 * @param counter the counter's name, which to the ledger is any number
 * @param amount is negative to give back what an earlier charge took
 * @param limit the most that the counter may then stand at
 */
public record Charge(long counter, long amount, long limit, ChargeDay day) implements Encodable {
    public Charge {
        MalformedException.require(limit >= 0, "a charge's limit is not negative");
    }

    public static Charge read(LayoutReader in) {
        return new Charge(in.i64(), in.i64(), in.i64(), ChargeDay.read(in));
    }

    @Override
    public void write(LayoutWriter out) {
        out.i64(counter).i64(amount).i64(limit).put(day);
    }
}
