package granary.protocol;

import granary.protocol.chain.BlockHeader;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.Encodable;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerklePath;
import granary.protocol.crypto.MerkleTree;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Layer;
import granary.protocol.register.Asset;
import granary.protocol.register.MemberBook;
import granary.protocol.register.RecordKey;
import granary.protocol.state.Attestation;
import granary.protocol.state.BlockRecord;
import granary.protocol.state.Entry;
import granary.protocol.state.Outcome;
import granary.protocol.state.ProvenBlock;
import granary.protocol.state.ProvenEntry;
import granary.protocol.state.ProvenResult;
import granary.protocol.state.Receipt;
import granary.protocol.state.Result;
import granary.protocol.state.Seal;
import granary.protocol.state.StateSummary;
import granary.protocol.statement.AccountStatement;
import granary.protocol.statement.BlockEntries;
import granary.protocol.statement.EntryChainPage;
import granary.protocol.statement.FeedPage;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * One payment into account 4, with every kind of proof of it, as one epoch's executors seal it. They can choose each date
 * freely, but not the header that the orderers finalized.
 */
record SealedPayment(Transaction transaction, Receipt receipt, AccountStatement statement, FeedPage feed) {
    static SealedPayment truthful(Epoch epoch, long height, long timeMillis) {
        return of(epoch, EpochSamples.header(epoch, height, timeMillis), height, timeMillis, timeMillis, timeMillis);
    }

    static SealedPayment of(
            Epoch epoch, BlockHeader finalized, long height, long sealMillis, long recordMillis, long paymentMillis) {
        var id = new TransactionId(paymentMillis << 16 | 0x7000, 1L << 63);
        Signer payer = Samples.payer(0);
        var transaction = Transaction.signAlone(
                epoch,
                TransactionBody.transfer(epoch, id, payer.publicKey(), new Operation.Transfer(0, 4, 250), Bytes.EMPTY),
                payer);
        var result = new Result(transaction.key(), Outcome.SETTLED);
        var entry = new Entry(
                Hash.ZERO,
                4,
                0,
                0,
                height,
                paymentMillis,
                0,
                transaction.key(),
                0,
                Entry.Kind.TRANSFER,
                0,
                250,
                0,
                1250,
                0,
                "");
        var record = new BlockRecord(height, finalized.digest(), recordMillis, 1, result.leaf(), 1, entry.hash());
        var leaves = new ArrayList<>(Collections.nCopies((int) height - 1, Hash.ZERO));
        leaves.add(record.leaf());
        var history = new MerkleTree(leaves);
        var register = new SampleRegister(List.of(
                Samples.foundingAccount(4, 1250, entry.hash()),
                new Asset(Samples.UNIT, Samples.UNIT_DEFINED.goods(), 0, BigInteger.valueOf(5000)),
                new MemberBook(0, 1, 5, 0, 4)));
        StateSummary state = register.summary(history.root());
        var attestation = new Attestation(height, finalized.digest(), sealMillis, state.root(), result.leaf());
        Seal seal = Seal.of(
                finalized,
                attestation,
                EpochSamples.signedBy(epoch, Layer.EXECUTION, 2, attestation),
                EpochSamples.finalization(epoch, finalized),
                state);
        var block = new ProvenBlock(record, history.path((int) height - 1));
        var alone = new MerklePath(List.of());
        return new SealedPayment(
                transaction,
                new Receipt(new ProvenResult(result, 0, alone), block, seal),
                new AccountStatement(
                        0,
                        paymentMillis + 1,
                        register.prove(new RecordKey.OfAccount(4), seal),
                        register.prove(new RecordKey.OfAsset(Samples.UNIT), seal),
                        new EntryChainPage(List.of(entry), Optional.empty())),
                new FeedPage(
                        0,
                        0,
                        List.of(new BlockEntries(block, List.of(new ProvenEntry(entry, 0, alone)))),
                        register.prove(new RecordKey.OfBook(0), seal)));
    }

    Encodable payeesReceipt() {
        return out -> out.put(statement.chain()).put(statement.accountProof()).put(statement.assetProof());
    }
}
