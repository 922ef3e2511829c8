package granary.client.submit;

import granary.protocol.batch.BatchBytes;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockBudget;
import granary.protocol.genesis.Epoch;
import granary.protocol.port.Clock;
import granary.protocol.transaction.Transaction;

/**
 * Limits the weight of the transactions in flight, as the client's flow control. The limit is the depth of the member's
 * reservation, so that a member within it is never held back, plus the weight that was saved in the last receipt
 * deadline. Under overload or in an outage the backlog thus waits in the client, where it costs the ledger nothing.
 */
public final class SendWindow {
    /** The window is at most one block's weight, since more could not be ordered any sooner. */
    static final int MAX_WEIGHT = Block.MAX_WEIGHT;

    private final Clock clock;
    private final long reserved;
    private final long periodMillis;
    private long weight;
    private long period;
    private long answeredInPeriod;
    private long answeredBefore;

    public SendWindow(Epoch epoch, int member, Clock clock) {
        this.clock = clock;
        reserved = BlockBudget.depthOf(epoch.capacity().reservations().get(member));
        periodMillis = epoch.timing().receiptDeadlineMillis();
    }

    boolean isFull() {
        turnPeriod();
        return weight >= Math.min(MAX_WEIGHT, reserved + Math.max(answeredBefore, answeredInPeriod));
    }

    void add(Transaction transaction) {
        weight += weightOf(transaction);
    }

    void remove(Transaction transaction, boolean saved) {
        turnPeriod();
        weight -= weightOf(transaction);
        answeredInPeriod += saved ? weightOf(transaction) : 0;
    }

    private void turnPeriod() {
        long current = Math.floorDiv(clock.steadyMillis(), periodMillis);
        if (current != period) {
            answeredBefore = current == period + 1 ? answeredInPeriod : 0;
            answeredInPeriod = 0;
            period = current;
        }
    }

    private static int weightOf(Transaction transaction) {
        int byLength = Math.ceilDiv(BatchBytes.lengthOf(transaction.bytes()), BatchHeader.BYTES_PER_UNIT);
        return Math.max(byLength, BatchBytes.workOf(transaction));
    }
}
