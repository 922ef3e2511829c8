package granary.testbed.bounds;

import granary.protocol.certificate.BatchHeader;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Genesis;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Origins;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Full batches of new transactions that leave the most behind in an executor for their weight. */
record CostlyTransactions(Genesis genesis, int member, Signer key) {
    private static final int PER_SIGNATURE = 16;

    /**
     * Each is refused, but uses its id. A member's own origin has the widest row in the id window, and the ids are dated
     * ahead, so that they stay in it for longer.
     */
    List<Transaction> refusals(long nowMillis, RandomGenerator random) {
        long idMillis = nowMillis + genesis.timing().idSkewMillis() / 2;
        return IntStream.range(0, BatchHeader.MAX_WEIGHT)
                .mapToObj(_ -> new TransactionBody(
                        TransactionBody.networkTag(genesis),
                        TransactionId.at(idMillis, random),
                        Origins.ofMember(member),
                        List.of(key.publicKey()),
                        List.of(new Operation.Transfer(Long.MAX_VALUE, 0, 1)),
                        Bytes.EMPTY))
                .gather(Gatherers.windowFixed(PER_SIGNATURE))
                .flatMap(bodies -> Transaction.signTogether(genesis, bodies, List.of(key)).stream())
                .toList();
    }
}
