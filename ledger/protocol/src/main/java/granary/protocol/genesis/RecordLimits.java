package granary.protocol.genesis;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;

/**
 * One member's quota of accounts and holds in the register. The two are counted apart, so a member that has opened all
 * its accounts can still have liens placed on them.
 *
 * @param accounts founded or opened, closed ones included
 * @param holds active on its accounts, of which one account gets a hundredth, and all get half, unless the member signs.
 *     As many places again hold its used tickets and returned payments, and then the holds that ended last
 */
public record RecordLimits(int accounts, int holds) implements Encodable {
    public static final RecordLimits STANDARD = new RecordLimits(100_000, 20_000);

    public RecordLimits {
        MalformedException.require(accounts >= 0 && holds >= 0, "a member's capacity cannot be negative");
    }

    /** How many tickets that the member or its accounts have used may await their deadline. */
    public int tickets() {
        return holds / 4;
    }

    /** Of how many payments to its accounts the register remembers what has been returned. */
    public int returnedPayments() {
        return Math.max(1, holds / 2);
    }

    @Override
    public void write(LayoutWriter out) {
        out.i32(accounts).i32(holds);
    }
}
