package granary.protocol.genesis;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.MalformedException;
import granary.protocol.codec.Writer;

/**
 * The periods that decide outcomes, so that all must agree on them.
 *
 * @param idWindowMillis how long after its id's time a transaction may run
 * @param idSkewMillis how long before its id's time it may run
 * @param batchLifetimeMillis the most by which a batch's expiry may follow its cut time
 */
public record Timing(long idWindowMillis, long idSkewMillis, long batchLifetimeMillis) implements Encodable {
    public static final Timing STANDARD = new Timing(300_000, 5_000, 30_000);

    private static final long DAY_MILLIS = 86_400_000;

    public Timing {
        MalformedException.require(
                idWindowMillis > 0 && idWindowMillis <= DAY_MILLIS, "the id window must be between 1 ms and a day");
        MalformedException.require(
                idSkewMillis >= 0 && idSkewMillis <= idWindowMillis, "the id skew must be between 0 and the window");
        MalformedException.require(
                batchLifetimeMillis > 0 && batchLifetimeMillis <= 30_000,
                "the batch lifetime must be between 1 ms and 30 s");
    }

    @Override
    public void write(Writer out) {
        out.i64(idWindowMillis).i64(idSkewMillis).i64(batchLifetimeMillis);
    }
}
