package granary.backoffice.files;

import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.TransactionKey;
import java.math.BigDecimal;
import java.util.List;

/**
 * Limits which accounts the sender of a payment file may debit, and by how much. A method that throws stops the whole
 * file, and leaves its message id unused.
 */
public interface Mandate {
    /** The mandate of whoever holds the folder's keys, which allows everything. */
    Mandate UNLIMITED = new Mandate() {
        @Override
        public void requireDebtor(long account) {}

        @Override
        public void spend(long account, AssetId asset, BigDecimal amount) {}

        @Override
        public void signed(List<TransactionKey> transactions) {}

        @Override
        public void beginSending() {}
    };

    /** Checks that the sender may use this debtor's account, before anything about it is read or shown. */
    void requireDebtor(long account);

    /** Counts a payment that is about to be signed against the sender's limits. */
    void spend(long account, AssetId asset, BigDecimal amount);

    /** Records these transactions, before their signatures are stored or used. */
    void signed(List<TransactionKey> transactions);

    /** Notes that a transaction is about to be sent, after which no failure may be reported as having done nothing. */
    void beginSending();
}
