package granary.protocol.dispersal;

import granary.protocol.codec.Bytes;
import granary.protocol.verify.Fault;
import java.util.List;

/** Transactions that one member hands to a {@link Disperser} together. They may end up in several batches. */
public interface Submission {
    int member();

    /** Returns the transactions, which have not been verified. */
    List<Bytes> transactions();

    /** Once this is false, the disperser does nothing more for the submission. It must never become true again. */
    boolean isWanted();

    /** Reports that the transaction at that index is invalid, and is left out. */
    default void refused(int index, Fault fault) {}

    /** The chain has passed the expiry of a batch with some of these transactions, which were still wanted. */
    default void expired() {}

    /** Some of these transactions were dropped unsent, because the lane's key could not sign their batch. */
    default void unsigned() {}
}
