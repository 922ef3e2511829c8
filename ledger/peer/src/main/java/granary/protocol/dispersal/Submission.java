package granary.protocol.dispersal;

import granary.protocol.codec.Bytes;
import granary.protocol.verify.Fault;
import java.util.List;

/** Transactions that one member hands to a {@link Disperser} together. They may end up in several batches. */
public interface Submission {
    /** What a transaction costs in memory beyond its bytes, so that empty ones do not queue for free. */
    int OVERHEAD_BYTES = 48;

    int member();

    /** Returns the transactions, which have not been verified. */
    List<Bytes> transactions();

    /** Once this is false, the disperser does nothing more for the submission. It must never become true again. */
    boolean isWanted();

    /** Reports that the transaction at that index is invalid, and is left out. */
    default void refused(int index, Fault fault) {}

    /** A batch with some of these transactions is in a final block. */
    default void ordered() {}

    /** The chain has passed the expiry of a batch with some of these transactions, which were still wanted. */
    default void expired() {}

    /** Some of these transactions were dropped unsent, because the lane's key could not sign their batch. */
    default void unsigned() {}
}
