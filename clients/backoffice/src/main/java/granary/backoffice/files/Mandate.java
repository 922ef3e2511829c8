package granary.backoffice.files;

import granary.client.answer.Answer;
import granary.protocol.keys.Claim;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.TransactionId;
import granary.protocol.transaction.TransactionKey;
import java.math.BigDecimal;
import java.net.URI;
import java.util.List;

/**
 * Limits which accounts the sender of a payment file may debit, and by how much, and hears what is done for that sender.
 * A method that throws stops the whole request. Each does nothing by default.
 */
public interface Mandate {
    /** The mandate of whoever holds the folder's keys, which allows everything. */
    Mandate UNLIMITED = new Mandate() {};

    /** Checks that the sender may use this debtor's account, before anything about it is shown. */
    default void requireDebtor(long account) {}

    /** Checks that the sender is not limited to some accounts. */
    default void requireEveryDebtor() {}

    /** Counts a payment that is about to be signed against the sender's limits. */
    default void spend(long account, AssetId asset, BigDecimal amount) {}

    /** Returns a payment's claim as the sender's limits need it. The amount has exactly its asset's scale. */
    default Claim charge(Claim claim, AssetId asset, BigDecimal amount, TransactionId id) {
        return claim;
    }

    /** Notes that an enquiry is about to hold the statuses of that many payments in memory. */
    default void makeRoomFor(int payments) {}

    /** Notes that the file is about to wait for the gateway of a route's owner. */
    default void waitFor(URI owner) {}

    /** Records these transfers, rejections or cancellations, before they are sent. */
    default void signed(List<TransactionKey> transactions) {}

    /** Checks that the mandate still holds, before anything is sent. */
    default void requireInForce() {}

    /** Counts the answer to a transfer that this request sent. */
    default void answered(Answer answer) {}
}
