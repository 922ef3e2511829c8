package granary.protocol;

import static granary.protocol.Samples.GENESIS;

import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.crypto.MerkleTree;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Signable;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RecordProof;
import granary.protocol.state.Attestation;
import granary.protocol.state.BlockRecord;
import granary.protocol.state.Outcome;
import granary.protocol.state.ProvenBlock;
import granary.protocol.state.ProvenResult;
import granary.protocol.state.Receipt;
import granary.protocol.state.Result;
import granary.protocol.state.Seal;
import granary.protocol.state.StateSummary;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Three blocks of the sample network, in which many bodies share one id. The first two hold their results, and the third
 * is empty and comes when the id's window has closed. All payments are to account 4.
 */
final class OutcomeSamples {
    private static final TransactionId ID = Samples.ALONE.key().id();
    static final long CLOSES_MILLIS = ID.closesMillis(GENESIS.timing());
    static final Genesis OTHER_NETWORK = Samples.genesis("another", 4, 6, 4);

    static final Transaction WRONGLY_SIGNED = transfer(0, 1, Samples.payer(3));
    static final Transaction PAID = transfer(0, 2, Samples.payer(0));
    static final Transaction ORDERED_CONFLICT = transfer(0, 3, Samples.payer(0));
    static final Transaction NEVER_ORDERED = transfer(0, 4, Samples.payer(0));
    static final Transaction OF_ANOTHER_ORIGIN = transfer(1, 5, Samples.payer(1));
    static final Transaction OF_ANOTHER_ID = Transaction.signAlone(GENESIS, Samples.body(9, 0), Samples.payer(0));
    static final Transaction EXPIRED = transfer(2, 6, Samples.payer(2));

    private static final List<List<Result>> RESULTS = List.of(
            List.of(new Result(WRONGLY_SIGNED.key(), Outcome.WRONG_KEY)),
            List.of(
                    new Result(OF_ANOTHER_ID.key(), Outcome.INSUFFICIENT_FUNDS),
                    new Result(PAID.key(), Outcome.SETTLED),
                    new Result(ORDERED_CONFLICT.key(), Outcome.CONFLICT),
                    new Result(OF_ANOTHER_ORIGIN.key(), Outcome.SETTLED)),
            List.of());

    private OutcomeSamples() {}

    /** Under a seal past the end of the id's window. */
    static Receipt receipt(Transaction transaction) {
        return receipt(transaction, GENESIS, CLOSES_MILLIS + 1);
    }

    static Receipt receipt(Transaction transaction, Genesis signedFor, long sealedMillis) {
        List<BlockRecord> records = records(sealedMillis);
        var history = new MerkleTree(records.stream().map(BlockRecord::leaf).toList());
        for (int block = 0; block < RESULTS.size(); block++) {
            List<Result> results = RESULTS.get(block);
            int position = results.stream().map(Result::key).toList().indexOf(transaction.key());
            if (position >= 0) {
                return new Receipt(
                        new ProvenResult(
                                results.get(position), position, tree(results).path(position)),
                        new ProvenBlock(records.get(block), history.path(block)),
                        seal(signedFor, records.getLast(), history.root()));
            }
        }
        throw new IllegalArgumentException(transaction + " has no result");
    }

    static RecordProof record(RecordKey key) {
        return Samples.REGISTER.prove(key, receipt(PAID).seal());
    }

    static RecordProof account(long number) {
        return record(new RecordKey.OfAccount(number));
    }

    static CommitteeSignatures signed(Genesis network, Layer layer, Signable statement, int... nodes) {
        return new CommitteeSignatures(IntStream.of(nodes)
                .mapToObj(node -> new CommitteeSignatures.Entry(
                        node, Samples.key(new NodeId(layer, node).toString()).sign(network.bytesToSign(statement))))
                .toList());
    }

    private static Transaction transfer(long from, long amount, Signer signer) {
        var transfer = new Operation.Transfer(from, 4, amount);
        return Transaction.signAlone(
                GENESIS,
                TransactionBody.transfer(GENESIS, ID, signer.publicKey(), transfer, Bytes.EMPTY)
                        .withReference("Invoice " + amount),
                signer);
    }

    private static MerkleTree tree(List<Result> results) {
        return new MerkleTree(results.stream().map(Result::leaf).toList());
    }

    private static List<BlockRecord> records(long lastMillis) {
        return IntStream.rangeClosed(1, RESULTS.size())
                .mapToObj(height -> new BlockRecord(
                        height,
                        HashDomain.BLOCK_HEADER.hash(new byte[height]),
                        height == RESULTS.size() ? lastMillis : Samples.NOW_MILLIS + height,
                        RESULTS.get(height - 1).size(),
                        tree(RESULTS.get(height - 1)).root(),
                        0,
                        Hash.ZERO))
                .toList();
    }

    private static Seal seal(Genesis network, BlockRecord last, Hash historyRoot) {
        StateSummary state = Samples.REGISTER.summary(historyRoot);
        var attestation = new Attestation(last.height(), last.block(), last.timeMillis(), state.root(), Hash.ZERO);
        Vote vote = Vote.toFinalize(last.height(), last.block());
        return new Seal(
                attestation,
                signed(network, Layer.EXECUTION, attestation, 0, 1),
                new VoteCertificate(vote, signed(network, Layer.ORDERING, vote, 0, 1, 2)),
                state);
    }
}
