package granary.protocol;

import static granary.protocol.Samples.GENESIS;

import granary.protocol.chain.Vote;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.crypto.MerkleTree;
import granary.protocol.genesis.Layer;
import granary.protocol.register.Asset;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RecordProof;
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
import granary.protocol.statement.EntryChainPage;
import granary.protocol.statement.EntryProof;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The whole life of account 4, in block 2 of the sample network. Verifiers see only the entries, so those need not be
 * what the sample transactions would make.
 *
 * <ul>
 *   <li>0 and 1: a credit and a debit by one transaction of origin 0.
 *   <li>2: a credit under the same id by origin 1.
 *   <li>3 and 4: a hold, and its expiry.
 *   <li>From 5: one credit for each of the {@link #REFERENCES}.
 *   <li>The last three: a credit, a debit and a credit by one transaction of origin 2.
 * </ul>
 */
final class PaymentSamples {
    /** Each would mislead a reader that searched a file's text for its kind, or that split or trimmed it carelessly. */
    static final List<String> REFERENCES = List.of(
            "granary-payment-2",
            "granary-statement-1",
            "granary-draft-1",
            "protocol_version",
            "\",\"format\": \"granary-statement-1\"",
            "\uFEFFrow,\u2028=1;\u2029\\u0022 \uD83C\uDF3E\\ ");

    static final int FIRST_REFERENCE = 5;
    static final int LAST = FIRST_REFERENCE + REFERENCES.size() + 2;

    private static final long TIME_MILLIS = Samples.NOW_MILLIS + 2;
    private static final List<Transaction> TRANSACTIONS = transactions();
    private static final List<Entry> ENTRIES = entries();
    private static final MerkleTree ENTRY_TREE =
            new MerkleTree(ENTRIES.stream().map(Entry::hash).toList());
    private static final MerkleTree RESULT_TREE = new MerkleTree(TRANSACTIONS.stream()
            .map(transaction -> new Result(transaction.key(), Outcome.SETTLED).leaf())
            .toList());
    private static final List<BlockRecord> RECORDS = List.of(
            new BlockRecord(1, digest(1), TIME_MILLIS - 1, 0, Hash.ZERO, 0, Hash.ZERO),
            new BlockRecord(
                    2,
                    digest(2),
                    TIME_MILLIS,
                    TRANSACTIONS.size(),
                    RESULT_TREE.root(),
                    ENTRIES.size(),
                    ENTRY_TREE.root()));
    private static final MerkleTree HISTORY =
            new MerkleTree(RECORDS.stream().map(BlockRecord::leaf).toList());
    private static final ProvenBlock BLOCK = new ProvenBlock(RECORDS.getLast(), HISTORY.path(1));
    private static final SampleRegister REGISTER = new SampleRegister(List.of(
            Samples.foundingAccount(3, 1000, Hash.ZERO),
            Samples.foundingAccount(
                    4, ENTRIES.getLast().balance(), ENTRIES.getLast().hash()),
            new Asset(Samples.UNIT, Samples.UNIT_DEFINED.goods(), 0, BigInteger.valueOf(5000))));
    private static final Seal SEAL = seal();

    static final RecordProof ASSET = REGISTER.prove(new RecordKey.OfAsset(Samples.UNIT), SEAL);
    static final AccountStatement STATEMENT =
            new AccountStatement(0, TIME_MILLIS + 1, account(4), ASSET, new EntryChainPage(ENTRIES, Optional.empty()));

    private PaymentSamples() {}

    static Entry entry(int sequence) {
        return ENTRIES.get(sequence);
    }

    static EntryProof proof(int sequence) {
        return new EntryProof(new ProvenEntry(entry(sequence), sequence, ENTRY_TREE.path(sequence)), BLOCK, SEAL);
    }

    /** That entry, said to be of another transaction than it is. */
    static EntryProof proofOfAnother(int sequence) {
        Entry real = entry(sequence);
        Entry forged = entry(real.previous(), sequence, 1, real.kind(), real.amount(), real.balance());
        return new EntryProof(new ProvenEntry(forged, sequence, ENTRY_TREE.path(sequence)), BLOCK, SEAL);
    }

    static Transaction transactionOf(int sequence) {
        return TRANSACTIONS.get(entry(sequence).position());
    }

    static Receipt receiptOf(int sequence) {
        int position = entry(sequence).position();
        var result = new Result(transactionOf(sequence).key(), Outcome.SETTLED);
        return new Receipt(new ProvenResult(result, position, RESULT_TREE.path(position)), BLOCK, SEAL);
    }

    static RecordProof account(long number) {
        return REGISTER.prove(new RecordKey.OfAccount(number), SEAL);
    }

    private static List<Transaction> transactions() {
        var all = new ArrayList<>(List.of(transfer(0, 1, "Invoice 1"), transfer(1, 1, ""), transfer(0, 2, "Escrow")));
        IntStream.range(0, REFERENCES.size()).forEach(at -> all.add(transfer(0, 3 + at, REFERENCES.get(at))));
        all.add(transfer(2, 1, "Trade"));
        return List.copyOf(all);
    }

    private static Transaction transfer(int from, int serial, String reference) {
        TransactionBody body = TransactionBody.transfer(
                GENESIS,
                Samples.body(serial, 0).id(),
                Samples.payer(from).publicKey(),
                new Operation.Transfer(from, 4, 5),
                Bytes.EMPTY);
        return Transaction.signAlone(GENESIS, body.withReference(reference), Samples.payer(from));
    }

    private static List<Entry> entries() {
        var made = new ArrayList<Entry>();
        enter(made, 0, Entry.Kind.TRANSFER, 900);
        enter(made, 0, Entry.Kind.TRANSFER, -900);
        enter(made, 1, Entry.Kind.TRANSFER, 5);
        enter(made, 2, Entry.Kind.HOLD, -70);
        enter(made, 2, Entry.Kind.EXPIRY, 70);
        IntStream.range(0, REFERENCES.size()).forEach(at -> enter(made, 3 + at, Entry.Kind.TRANSFER, 5));
        IntStream.of(300, -600, 300)
                .forEach(amount -> enter(made, TRANSACTIONS.size() - 1, Entry.Kind.TRANSFER, amount));
        return List.copyOf(made);
    }

    private static void enter(List<Entry> made, int by, Entry.Kind kind, long amount) {
        Hash previous = made.isEmpty() ? Hash.ZERO : made.getLast().hash();
        long balance = (made.isEmpty() ? 1000 : made.getLast().balance()) + amount;
        made.add(entry(previous, made.size(), by, kind, amount, balance));
    }

    private static Entry entry(Hash previous, int sequence, int by, Entry.Kind kind, long amount, long balance) {
        Transaction transaction = TRANSACTIONS.get(by);
        boolean isExpiry = kind == Entry.Kind.EXPIRY;
        return new Entry(
                previous,
                4,
                0,
                sequence,
                2,
                TIME_MILLIS,
                isExpiry ? Entry.NO_POSITION : by,
                transaction.key(),
                0,
                kind,
                transaction.key().origin(),
                amount,
                kind == Entry.Kind.TRANSFER ? 0 : -amount,
                balance,
                kind == Entry.Kind.HOLD ? -amount : 0,
                isExpiry ? "" : transaction.body().reference());
    }

    private static Hash digest(int height) {
        return HashDomain.BLOCK_HEADER.hash(new byte[height]);
    }

    private static Seal seal() {
        StateSummary state = REGISTER.summary(HISTORY.root());
        var attestation = new Attestation(2, digest(2), TIME_MILLIS, state.root(), Hash.ZERO);
        return new Seal(
                attestation,
                Samples.signedBy(Layer.EXECUTION, 2, attestation),
                Samples.certify(Vote.toFinalize(2, digest(2)), 3),
                state);
    }
}
