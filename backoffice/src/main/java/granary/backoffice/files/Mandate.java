package granary.backoffice.files;

import granary.client.GranaryClient;
import granary.client.answer.Answer;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.TransactionKey;
import java.math.BigDecimal;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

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

    /** Notes that the file is about to wait for the gateway of a route's owner. */
    default void waitFor(URI owner) {}

    /** Asks for the outcome of an earlier transaction. A sender that has had too many looked up may be told unknown. */
    default CompletableFuture<Answer> lookUp(TransactionKey earlier, GranaryClient client, Duration timeout) {
        return client.outcome(earlier, timeout);
    }

    /** Records these transactions, before their signatures are stored or used. */
    void signed(List<TransactionKey> transactions);

    /** Notes that a transaction is about to be sent, after which no failure may be reported as having done nothing. */
    void beginSending();
}
