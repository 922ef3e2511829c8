package granary.protocol.transaction;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import java.util.Optional;

/**
 * What one account gets or owes in a {@link Operation.Clear clearing}.
 *
 * @param amount what the account gets, which is negative if it owes
 * @param hold what the account has set aside for the house. A debt is paid from it, and the rest goes back
 */
public record NetPosition(long account, long amount, Optional<HoldId> hold) implements Encodable {
    /** The most positions in all the clearings of one transaction. */
    public static final int MAX_IN_TRANSACTION = 1000;

    /** The size of a position with a hold. Each position lets its transaction be that much larger. */
    public static final int MAX_BYTES = 42;

    public static NetPosition read(LayoutReader in) {
        return new NetPosition(in.i64(), in.i64(), in.flag() ? Optional.of(HoldId.read(in)) : Optional.empty());
    }

    @Override
    public void write(LayoutWriter out) {
        out.i64(account).i64(amount).flag(hold.isPresent());
        hold.ifPresent(out::put);
    }
}
