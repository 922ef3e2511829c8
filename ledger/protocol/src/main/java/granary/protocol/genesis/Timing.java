package granary.protocol.genesis;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;

/**
 * The protocol's time parameters, on which all nodes must agree. The first three decide outcomes, and the last two only
 * how long those take.
 *
 * @param idWindowMillis how long after its id's time a transaction may run
 * @param idSkewMillis how long before its id's time it may run
 * @param batchLifetimeMillis the most by which a batch's expiry may follow its cut time
 * @param tickMillis how often dispersers cut a batch, holders acknowledge pieces and leaders propose a block
 * @param delayMillis the delay bound: the longest that a message between honest parties should take, handling included
 */
public record Timing(
        long idWindowMillis, long idSkewMillis, long batchLifetimeMillis, long tickMillis, long delayMillis)
        implements Encodable {
    public static final Timing STANDARD = new Timing(300_000, 5_000, 30_000, 100, 50);

    /** A block that comes longer than this after its parent is slow. Even an idle ledger makes one each second. */
    public static final long SLOW_BLOCK_MILLIS = 3000;

    private static final long DAY_MILLIS = 86_400_000;

    public Timing {
        MalformedException.require(
                idWindowMillis > 0 && idWindowMillis <= DAY_MILLIS, "the id window must be between 1 ms and a day");
        MalformedException.require(
                idSkewMillis >= 0 && idSkewMillis <= idWindowMillis, "the id skew must be between 0 and the window");
        MalformedException.require(
                batchLifetimeMillis > 0 && batchLifetimeMillis <= 30_000,
                "the batch lifetime must be between 1 ms and 30 s");
        MalformedException.require(tickMillis >= 20 && tickMillis <= 500, "the tick must be between 20 and 500 ms");
        MalformedException.require(
                delayMillis >= 5 && delayMillis <= 1000, "the delay bound must be between 5 ms and a second");
    }

    public Timing withWindows(long idWindowMillis, long idSkewMillis, long batchLifetimeMillis) {
        return new Timing(idWindowMillis, idSkewMillis, batchLifetimeMillis, tickMillis, delayMillis);
    }

    public Timing withPace(long tickMillis, long delayMillis) {
        return new Timing(idWindowMillis, idSkewMillis, batchLifetimeMillis, tickMillis, delayMillis);
    }

    /**
     * How long a client waits for a receipt before it stops relying on one disperser and one executor. A transfer that
     * meets no fault waits for at most three ticks, and is passed on eight times.
     */
    public long receiptDeadlineMillis() {
        return 3 * tickMillis + 8 * delayMillis;
    }

    /** The least time that a leader is given: a delay each to enter the view, to propose, and to vote. */
    public long viewDeadlineMillis() {
        return 3 * delayMillis;
    }

    @Override
    public void write(LayoutWriter out) {
        out.i64(idWindowMillis).i64(idSkewMillis).i64(batchLifetimeMillis);
        out.i64(tickMillis).i64(delayMillis);
    }
}
