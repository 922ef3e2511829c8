package granary.execution.ledger;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Reservations;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.MerklePath;
import granary.protocol.crypto.MerkleTree;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signature;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Member;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.genesis.RecordLimits;
import granary.protocol.genesis.Seat;
import granary.protocol.genesis.Timing;
import granary.protocol.register.OpeningAccounts;
import granary.protocol.state.Entry;
import granary.protocol.state.PaymentProof;
import granary.protocol.state.ProvenBlock;
import granary.protocol.state.ProvenEntry;
import granary.protocol.state.Result;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Authorisation;
import granary.protocol.transaction.Goods;
import granary.protocol.transaction.Keyring;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Operation.DefineAsset;
import granary.protocol.transaction.PaymentId;
import granary.protocol.transaction.References;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A genesis and unsigned transactions, which will do because the ledger leaves signatures to its caller. */
public final class Fixture {
    public static final Timing TIMING = Timing.STANDARD.withWindows(8_000, 1_000, 4_000);
    /** What the founding accounts hold. Its issuer is member 0's second account, if it has one. */
    public static final AssetId UNIT = new AssetId(0, "UNIT");

    public static final long START_MILLIS = 1_800_000_000_000L;

    public final OpeningAccounts opening;
    public final Genesis genesis;

    private final RandomGenerator random = new SplittableRandom(1);

    public Fixture(List<Long> balances) {
        this(balances, 1);
    }

    /** The accounts are dealt to the members in turn. Member m has the key of -1 - m. */
    Fixture(List<Long> balances, int members) {
        this(balances, members, new RecordLimits(balances.size() + 1_000_000 / members, 100_000));
    }

    Fixture(List<Long> balances, int members, RecordLimits limits) {
        this(balances, members, limits, ProtocolVersions.newest());
    }

    Fixture(List<Long> balances, int members, RecordLimits limits, int version) {
        var unit = new DefineAsset(UNIT, new Goods.Currency("Unit", 0), balances.size() > members ? members : 0);
        opening = OpeningAccounts.of(
                List.of(unit),
                IntStream.range(0, balances.size())
                        .mapToObj(account -> new OpeningAccounts.Opening(
                                account, UNIT, Keyring.of(keyOf(account)), balances.get(account))));
        List<Committee> committees = Stream.of(Layer.values())
                .map(layer -> new Committee(
                        layer,
                        Stream.generate(() -> new Seat(0, keyOf(random.nextLong()), "nowhere", 0))
                                .limit(4)
                                .toList()))
                .toList();
        genesis = new Genesis(
                        "test",
                        START_MILLIS,
                        TIMING,
                        Capacity.standard(members, 4).withLimits(limits),
                        IntStream.range(0, members)
                                .mapToObj(member -> new Member("member " + member, keyOf(-1 - member)))
                                .toList(),
                        committees,
                        opening.pin())
                .atVersion(version);
    }

    static PublicKey keyOf(long account) {
        return PublicKey.of(
                ByteBuffer.allocate(PublicKey.BYTES).putLong(account).array());
    }

    static BlockHeader after(BlockHeader parent, long timeMillis) {
        return Block.after(parent, parent.view() + 1, timeMillis, AvailabilityCertificate.EMPTY, Reservations.FULL)
                .header();
    }

    static List<Result> resultsOf(ExecutedBlock block) {
        return IntStream.range(0, block.results().count())
                .mapToObj(block.results()::get)
                .toList();
    }

    static List<Entry> entriesOf(ExecutedBlock block) {
        return IntStream.range(0, block.entries().count())
                .mapToObj(block.entries().packed()::get)
                .toList();
    }

    /** Returns the entry at that height and index, as proven by these signatures on the last block's attestation. */
    static Operation.Return returnOf(
            List<ExecutedBlock> blocks,
            int height,
            int index,
            long amount,
            CommitteeSignatures executors,
            Epoch epoch) {
        List<Entry> entries = entriesOf(blocks.get(height - 1));
        Entry entry = entries.get(index);
        var history = new MerkleTree(
                blocks.stream().map(block -> block.record().leaf()).toList());
        var proof = new PaymentProof(
                new ProvenEntry(
                        entry,
                        index,
                        new MerkleTree(entries.stream().map(Entry::hash).toList()).path(index)),
                new ProvenBlock(blocks.get(height - 1).record(), history.path(height - 1)),
                blocks.getLast().head().state());
        return new Operation.Return(
                entry.account(),
                entry.counterparty(),
                amount,
                PaymentId.of(entry.transaction(), entry.step()),
                entry.sequence(),
                proof.attestedBy(blocks.getLast().attestation(), executors, epoch));
    }

    Ledger open(long layoutSeed) {
        return Ledger.open(genesis, opening, layoutSeed);
    }

    public TransactionId idAt(long timeMillis) {
        return TransactionId.at(timeMillis, random);
    }

    Transaction transfer(TransactionId id, long from, long to, long amount) {
        return transaction(id, from, List.of(from), List.of(new Operation.Transfer(from, to, amount)));
    }

    /** References from the shortest to the longest, so that the entries of one block differ in theirs. */
    private static String referenceOf(TransactionId id) {
        return "é".repeat(Math.floorMod(id.low(), References.MAX_BYTES / 2 + 1));
    }

    Transaction transaction(TransactionId id, long origin, List<Long> signers, List<Operation> operations) {
        var body = new TransactionBody(
                TransactionBody.networkTag(genesis),
                id,
                origin,
                signers.stream().map(Fixture::keyOf).toList(),
                operations,
                referenceOf(id),
                Bytes.EMPTY);
        return unsigned(body);
    }

    static Transaction unsigned(TransactionBody body) {
        var blank = new Authorisation(Signature.of(new byte[Signature.BYTES]), 0, 1, MerklePath.EMPTY);
        return Transaction.of(body, Collections.nCopies(body.signers().size(), blank));
    }
}
