package granary.testbed.byzantine.support;

import granary.protocol.batch.BatchBytes;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Genesis;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Transactions that a Byzantine process can make without any account's key. Each is validly signed with the process's
 * own key, for an account that does not exist. They void no batch, so every executor must check each one, refuse it,
 * and remember that it did.
 */
public final class JunkTransactions {
    private static final long NO_SUCH_ACCOUNT = Long.MAX_VALUE;

    private final Genesis genesis;
    private final Signer signer;
    private final long nowMillis;
    private final RandomGenerator random;

    /** The junk has its own randomness, so it can be handed to a task. */
    public JunkTransactions(AdversaryContext context) {
        genesis = context.genesis();
        signer = context.adversary().signer();
        nowMillis = context.wallMillis();
        random = new SplittableRandom(context.random().nextLong());
    }

    public Bytes transaction(int memoBytes) {
        var memo = new byte[memoBytes];
        random.nextBytes(memo);
        TransactionBody body = TransactionBody.transfer(
                genesis,
                TransactionId.at(nowMillis, random),
                signer.publicKey(),
                new Operation.Transfer(NO_SUCH_ACCOUNT, 0, 1),
                Bytes.wrap(memo));
        return Transaction.signAlone(genesis, body, signer).bytes();
    }

    /** As many as a batch can hold, which exempts it from the batch rate. */
    public List<Bytes> fullBatch(int transactionBytes) {
        int memoBytes = Math.max(0, transactionBytes - transaction(0).length());
        int count =
                Math.min(BatchHeader.MAX_WEIGHT, BatchHeader.MAX_LENGTH / BatchBytes.lengthOf(transaction(memoBytes)));
        return Stream.generate(() -> transaction(memoBytes)).limit(count).toList();
    }
}
