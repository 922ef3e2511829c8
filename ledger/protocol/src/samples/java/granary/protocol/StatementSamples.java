package granary.protocol;

import granary.protocol.chain.Vote;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.crypto.MerkleTree;
import granary.protocol.genesis.Layer;
import granary.protocol.register.Account;
import granary.protocol.register.Asset;
import granary.protocol.register.Catalogue;
import granary.protocol.register.MemberBook;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RecordProof;
import granary.protocol.state.Attestation;
import granary.protocol.state.BlockRecord;
import granary.protocol.state.Entry;
import granary.protocol.state.ProvenBlock;
import granary.protocol.state.ProvenEntry;
import granary.protocol.state.Seal;
import granary.protocol.state.StateSummary;
import granary.protocol.statement.AccountStatement;
import granary.protocol.statement.BlockEntries;
import granary.protocol.statement.EntryChainPage;
import granary.protocol.statement.EntryProof;
import granary.protocol.statement.FeedPage;
import granary.protocol.transaction.AccountStatus;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Goods;
import granary.protocol.transaction.Keyring;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionKey;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Four blocks of the sample network, a second apart, with six entries. Account 5 is opened in block 1, is issued dollars
 * in block 2, and in block 3 holds some and redeems some. Block 3 also has a transfer from account 1 to account 2.
 */
final class StatementSamples {
    /** Payers choose these, so some would be a formula in a spreadsheet, break its rows, or be markup in a page. */
    private static final List<String> REFERENCES =
            List.of("", "=SUM(A1),\"x\"; -1", "Invoice 42, café <b>", "Rent", "Rent", "'lot 7");

    static final AssetId DOLLARS = new AssetId(0, "USD");
    private static final List<Entry> ENTRIES = entries();
    private static final List<BlockRecord> RECORDS =
            IntStream.rangeClosed(1, 4).mapToObj(StatementSamples::blockRecord).toList();
    private static final MerkleTree HISTORY =
            new MerkleTree(RECORDS.stream().map(BlockRecord::leaf).toList());
    private static final SampleRegister REGISTER = register();
    private static final Seal SEAL = seal();

    /** Of block 2 alone, between an earlier entry and a later one. */
    static final AccountStatement PAST = statement(5, time(2), time(3), later(2), 0, 1);

    private StatementSamples() {}

    static long time(long height) {
        return Samples.NOW_MILLIS + 1000 * height;
    }

    static Entry entry(int sequence) {
        return ENTRIES.get(sequence);
    }

    static Optional<EntryProof> later(int sequence) {
        return Optional.of(
                new EntryProof(proven(sequence), block(entry(sequence).height()), SEAL));
    }

    static FeedPage feed(long cursor, int... sequences) {
        var byHeight = new TreeMap<Long, List<ProvenEntry>>();
        for (int sequence : sequences) {
            byHeight.computeIfAbsent(entry(sequence).height(), _ -> new ArrayList<>())
                    .add(proven(sequence));
        }
        List<BlockEntries> blocks = byHeight.entrySet().stream()
                .map(block -> new BlockEntries(block(block.getKey()), block.getValue()))
                .toList();
        return new FeedPage(0, cursor, blocks, record(new RecordKey.OfBook(0)));
    }

    static AccountStatement statement(
            int account, long fromMillis, long toMillis, Optional<EntryProof> later, int... sequences) {
        var chain = new EntryChainPage(
                IntStream.of(sequences).mapToObj(ENTRIES::get).toList(), later);
        RecordProof proof = record(new RecordKey.OfAccount(account));
        RecordProof asset =
                record(new RecordKey.OfAsset(proof.account().orElseThrow().asset()));
        return new AccountStatement(fromMillis, toMillis, proof, asset, chain);
    }

    static RecordProof record(RecordKey key) {
        return REGISTER.prove(key, SEAL);
    }

    private static List<Entry> entries() {
        var made = new ArrayList<Entry>();
        enter(made, 1, 5, Entry.Kind.OPEN, Entry.NOBODY, 0, 0);
        enter(made, 2, 5, Entry.Kind.ISSUE, 0, 50_000, 0);
        enter(made, 3, 5, Entry.Kind.HOLD, 6, -12_345, 12_345);
        enter(made, 3, 1, Entry.Kind.TRANSFER, 2, -250, 0);
        enter(made, 3, 2, Entry.Kind.TRANSFER, 1, 250, 0);
        enter(made, 3, 5, Entry.Kind.REDEEM, 0, -5, 0);
        return List.copyOf(made);
    }

    private static void enter(
            List<Entry> made,
            long height,
            long account,
            Entry.Kind kind,
            long counterparty,
            long amount,
            long heldAmount) {
        Optional<Entry> last = made.reversed().stream()
                .filter(entry -> entry.account() == account)
                .findFirst();
        TransactionBody body = Samples.body((int) height, 0);
        made.add(new Entry(
                last.map(Entry::hash).orElse(Hash.ZERO),
                account,
                0,
                made.size(),
                height,
                time(height),
                0,
                new TransactionKey(body.origin(), body.id(), body.hash()),
                0,
                kind,
                counterparty,
                amount,
                heldAmount,
                last.map(Entry::balance).orElse(account < 5 ? 1000L : 0L) + amount,
                last.map(Entry::held).orElse(0L) + heldAmount,
                REFERENCES.get(made.size())));
    }

    private static List<Entry> entriesAt(long height) {
        return ENTRIES.stream().filter(entry -> entry.height() == height).toList();
    }

    private static MerkleTree treeAt(long height) {
        return new MerkleTree(entriesAt(height).stream().map(Entry::hash).toList());
    }

    private static BlockRecord blockRecord(int height) {
        Hash digest = HashDomain.BLOCK_HEADER.hash(new byte[height]);
        return new BlockRecord(
                height,
                digest,
                time(height),
                0,
                Hash.ZERO,
                entriesAt(height).size(),
                treeAt(height).root());
    }

    private static ProvenEntry proven(int sequence) {
        Entry entry = entry(sequence);
        int index = entriesAt(entry.height()).indexOf(entry);
        return new ProvenEntry(entry, index, treeAt(entry.height()).path(index));
    }

    private static ProvenBlock block(long height) {
        return new ProvenBlock(RECORDS.get((int) height - 1), HISTORY.path((int) height - 1));
    }

    /** What was filed after genesis lies last, so the slots are not in order of key. */
    private static SampleRegister register() {
        Entry last = entry(5);
        var keys = Keyring.of(Samples.payer(5).publicKey());
        return new SampleRegister(List.of(
                Samples.foundingAccount(0, 1000, Hash.ZERO),
                Samples.foundingAccount(1, 750, entry(3).hash()),
                Samples.foundingAccount(2, 1250, entry(4).hash()),
                Samples.foundingAccount(3, 1000, Hash.ZERO),
                Samples.foundingAccount(4, 1000, Hash.ZERO),
                new Asset(Samples.UNIT, Samples.UNIT_DEFINED.goods(), 0, BigInteger.valueOf(5000)),
                new MemberBook(0, ENTRIES.size(), 6, 1, 5),
                new Catalogue(0, List.of(Samples.UNIT, DOLLARS)),
                new Asset(DOLLARS, new Goods.Currency("US dollar", 2), 0, BigInteger.valueOf(49_995)),
                new Account(5, 0, DOLLARS, AccountStatus.OPEN, false, keys, last.balance(), last.held(), last.hash())));
    }

    private static Seal seal() {
        StateSummary state = REGISTER.summary(HISTORY.root());
        Hash block = RECORDS.getLast().block();
        var attestation = new Attestation(4, block, time(4), state.root(), Hash.ZERO);
        return new Seal(
                attestation,
                Samples.signedBy(Layer.EXECUTION, 2, attestation),
                Samples.certify(Vote.toFinalize(4, block), 3),
                state);
    }
}
