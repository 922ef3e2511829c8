package granary.protocol;

import granary.protocol.batch.BatchBytes;
import granary.protocol.batch.BatchCode;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Segment;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerklePath;
import granary.protocol.crypto.MerkleTree;
import granary.protocol.crypto.Signatures;
import granary.protocol.crypto.Signer;
import granary.protocol.evidence.Evidence;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Member;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.OpeningAccounts;
import granary.protocol.genesis.Seat;
import granary.protocol.genesis.Signed;
import granary.protocol.genesis.Statement;
import granary.protocol.genesis.Timing;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.ClientMessage;
import granary.protocol.message.ExecutionMessage;
import granary.protocol.message.Message;
import granary.protocol.message.NodeStatus;
import granary.protocol.message.OperatorMessage;
import granary.protocol.message.OrderingMessage;
import granary.protocol.message.StorageMessage;
import granary.protocol.message.Wanted;
import granary.protocol.port.Identity;
import granary.protocol.register.Branch;
import granary.protocol.register.MemberBook;
import granary.protocol.register.ProvenRecords;
import granary.protocol.register.RecordKey;
import granary.protocol.state.Absence;
import granary.protocol.state.AccountRange;
import granary.protocol.state.AccountRow;
import granary.protocol.state.Attestation;
import granary.protocol.state.BlockRecord;
import granary.protocol.state.Displacement;
import granary.protocol.state.Outcome;
import granary.protocol.state.ProvenAccounts;
import granary.protocol.state.ProvenBlock;
import granary.protocol.state.ProvenResult;
import granary.protocol.state.Receipt;
import granary.protocol.state.Result;
import granary.protocol.state.Seal;
import granary.protocol.state.StateSummary;
import granary.protocol.statement.ChainQuery;
import granary.protocol.transaction.Authorisation;
import granary.protocol.transaction.Body;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionId;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Verifier;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** One small network with fixed keys, and a true value of every signed type in it. The golden vectors come from here. */
public final class Samples {
    public static final long NOW_MILLIS = 1_800_000_000_000L;
    public static final OpeningAccounts ACCOUNTS = OpeningAccounts.of(IntStream.range(0, 5)
            .mapToObj(account -> new OpeningAccounts.Opening(0, payer(account).publicKey(), 1000))
            .toList());
    public static final Genesis GENESIS = genesis("samples", 4, 6, 4);
    public static final Verifier VERIFIER = new Verifier(GENESIS, Ed25519.SCHEME);

    public static final Transaction ALONE = Transaction.signAlone(GENESIS, body(1, 0), payer(0));
    public static final List<Transaction> SHARED = shared(List.of(body(2, 1), body(3, 1), body(4, 1)), payer(1));
    public static final BatchCode.Coded BATCH =
            code(List.of(ALONE.bytes(), SHARED.get(2).bytes()));
    public static final SignedHeader HEADER = cut(BATCH);
    public static final AvailabilityCertificate CERTIFICATE = new AvailabilityCertificate(
            HEADER,
            signedBy(
                    Layer.STORAGE,
                    4,
                    AvailabilityCertificate.held(HEADER.header().id())));

    public static final Block BLOCK_1 =
            Block.after(BlockHeader.first(GENESIS), 1, NOW_MILLIS + 10, List.of(CERTIFICATE));
    public static final Block BLOCK_2 = Block.after(BLOCK_1.header(), 3, NOW_MILLIS + 90, List.of());
    public static final VoteCertificate FINALIZATION = certify(Vote.toFinalize(3, BLOCK_2.digest()), 3);
    public static final Segment SEGMENT = new Segment(List.of(BLOCK_1), List.of(BLOCK_2.header()), FINALIZATION);

    private static final List<Result> RESULTS = List.of(
            new Result(ALONE.key(), Outcome.SETTLED), new Result(SHARED.get(2).key(), Outcome.INSUFFICIENT_FUNDS));
    private static final MerkleTree RESULTS_TREE =
            new MerkleTree(RESULTS.stream().map(Result::leaf).toList());
    private static final BlockRecord RECORD_1 = record(BLOCK_1, RESULTS.size(), RESULTS_TREE.root());
    private static final MerkleTree HISTORY = new MerkleTree(
            List.of(RECORD_1.leaf(), record(BLOCK_2, 0, Hash.ZERO).leaf()));
    public static final List<AccountRow> STATE = IntStream.range(0, 5)
            .mapToObj(account -> new AccountRow(account, 0, payer(account).publicKey(), 1000 + account, Hash.ZERO))
            .toList();
    public static final MerkleTree STATE_TREE =
            new MerkleTree(STATE.stream().map(AccountRow::leaf).toList());
    private static final StateSummary SUMMARY =
            new StateSummary(STATE.size(), STATE_TREE.root(), HISTORY.root(), Hash.ZERO);

    public static final Attestation ATTESTATION =
            new Attestation(2, BLOCK_2.digest(), BLOCK_2.header().timeMillis(), SUMMARY.root(), Hash.ZERO);
    public static final Seal SEAL =
            new Seal(ATTESTATION, signedBy(Layer.EXECUTION, 2, ATTESTATION), FINALIZATION, SUMMARY);
    public static final Receipt RECEIPT = new Receipt(
            new ProvenResult(RESULTS.getFirst(), 0, RESULTS_TREE.path(0)),
            new ProvenBlock(RECORD_1, HISTORY.path(0)),
            SEAL);
    public static final ProvenAccounts ACCOUNT_3 =
            new ProvenAccounts(AccountRange.of(3), List.of(STATE.get(3)), STATE_TREE.path(3));
    public static final Evidence DOUBLE_VOTE = new Evidence.ConflictingVotes(
            signed(NodeId.ordering(1), Vote.toNullify(3)), signed(NodeId.ordering(1), FINALIZATION.vote()));

    private Samples() {}

    /** One of every kind. */
    public static List<Message> messages() {
        Hash batch = CERTIFICATE.batch();
        Signed<Vote> vote = signed(NodeId.ordering(0), Vote.toNotarize(1, BLOCK_1.digest()));
        Signed<Attestation> attestation = signed(NodeId.execution(0), ATTESTATION);
        return List.of(
                new StorageMessage.Store(HEADER, BATCH.pieces().get(3)),
                new StorageMessage.Stored(
                        batch, CERTIFICATE.holders().entries().getFirst().signature()),
                new StorageMessage.Deferred(batch, 50),
                new StorageMessage.Available(CERTIFICATE),
                new StorageMessage.PieceRequest(batch, 30_000),
                new StorageMessage.Healing(),
                new ExecutionMessage.Capacity(8_000_000, 44_000),
                new ExecutionMessage.Voided(3),
                new StorageMessage.Pieces(batch, BATCH.pieces().subList(0, 2)),
                new OrderingMessage.Proposal(BLOCK_1, vote),
                new OrderingMessage.Cast(vote),
                new OrderingMessage.Certified(FINALIZATION),
                new OrderingMessage.CertificatesRequest(3, Long.MAX_VALUE),
                new OrderingMessage.BlockRequest(BLOCK_1.digest()),
                new OrderingMessage.BlockBody(BLOCK_1),
                new OrderingMessage.HistoryRequest(1, 2),
                new OrderingMessage.History(SEGMENT),
                new OrderingMessage.StartRequest(0),
                new OrderingMessage.StartAnswer(-7, true, List.of(FINALIZATION), List.of(vote)),
                new ChainMessage.BlocksRequest(1),
                new ChainMessage.Blocks(SEGMENT),
                new ChainMessage.TipRequest(-7),
                new ChainMessage.Tip(-7, BLOCK_2.header(), FINALIZATION),
                new ChainMessage.Tip(0, BlockHeader.first(GENESIS), null),
                new ExecutionMessage.Attested(attestation),
                new ExecutionMessage.Progress(0),
                new ExecutionMessage.AttestationRequest(7),
                new ExecutionMessage.ChunkRequest(1, new Wanted.Head()),
                new ExecutionMessage.ChunkRequest(2, new Wanted.Accounts(7, 3)),
                new ExecutionMessage.ChunkRequest(3, new Wanted.Records(1, 7)),
                new ExecutionMessage.ChunkRequest(5, new Wanted.Filings(7, Branch.WHOLE)),
                new ExecutionMessage.ChunkRequest(4, new Wanted.Results(2, 5)),
                new ExecutionMessage.ChunkRequest(9, new Wanted.Entries(2, 5, 0)),
                new ExecutionMessage.Chunk(4, 1, 2, Bytes.wrap(new byte[] {1, 2, 3})),
                ExecutionMessage.Chunk.refusal(3),
                new ClientMessage.Submit(1, List.of(ALONE.bytes(), Bytes.EMPTY)),
                new ClientMessage.Invalid(1, 1, Fault.MALFORMED),
                new ClientMessage.Dispersed(1),
                new ClientMessage.Busy(1, 100),
                new ClientMessage.Watch(List.of(ALONE.key())),
                new ClientMessage.Outcomes(
                        SEAL, List.of(new ClientMessage.BlockResults(RECEIPT.block(), List.of(RECEIPT.proven())))),
                new ClientMessage.Absent(signed(
                        NodeId.execution(2), new Absence(SHARED.getFirst().key()))),
                new ClientMessage.Displaced(signed(NodeId.execution(2), new Displacement(ALONE.key()))),
                new ClientMessage.FeedRequest(6, 0, 2, 3, 1000),
                new ClientMessage.Feed(6, StatementSamples.feed(2, 2, 3, 4, 5)),
                new ClientMessage.ChainRequest(7, new ChainQuery(5, 0, NOW_MILLIS, 4, batch), 3),
                new ClientMessage.Chain(7, StatementSamples.PAST.chain()),
                new ClientMessage.NotIndexed(7),
                new ClientMessage.Read(2, AccountRange.of(3), 2),
                new ClientMessage.Accounts(2, SEAL, ACCOUNT_3),
                new ClientMessage.Lookup(3, Branch.of(new RecordKey.OfBook(1)), 2),
                new ClientMessage.Found(3, SEAL, new ProvenRecords(List.of(MemberBook.empty(1)), MerklePath.EMPTY)),
                new OperatorMessage.StatusRequest(3),
                new OperatorMessage.Status(3, NodeStatus.ready(2), new TreeMap<>(Map.of("view", 4L))),
                new OperatorMessage.RootsRequest(4, 0),
                new OperatorMessage.Roots(4, List.of(attestation)),
                new OperatorMessage.RecordsRequest(6, 1),
                new OperatorMessage.Records(6, SEAL, List.of(RECEIPT.block())),
                new OperatorMessage.StateRequest(),
                new OperatorMessage.OwnState(NodeStatus.State.REFILLING),
                new OperatorMessage.EvidenceRequest(5, 0),
                new OperatorMessage.EvidenceItem(5, DOUBLE_VOTE),
                new OperatorMessage.EvidenceItem(5, null));
    }

    public static Genesis genesis(String name, int ordering, int storage, int execution) {
        return new Genesis(
                name,
                NOW_MILLIS,
                Timing.STANDARD,
                List.of(new Member("Prairie Cooperative", key("member:0").publicKey())),
                List.of(
                        committee(Layer.ORDERING, ordering),
                        committee(Layer.STORAGE, storage),
                        committee(Layer.EXECUTION, execution)),
                ACCOUNTS.pin());
    }

    /** The private key is the name's bytes, padded with zeros. */
    public static Signer key(String name) {
        return Ed25519.SCHEME.signer(Arrays.copyOf(name.getBytes(StandardCharsets.UTF_8), 32));
    }

    public static Signer payer(long account) {
        return key("account:" + account);
    }

    public static Body body(int serial, long from) {
        var id = new TransactionId(NOW_MILLIS << 16 | 0x7000, 1L << 63 | serial);
        var memo = Bytes.wrap("wheat".getBytes(StandardCharsets.UTF_8));
        return Body.transfer(
                GENESIS, id, payer(from).publicKey(), new Operation.Transfer(from, 4, 250L * serial), memo);
    }

    public static BatchCode.Coded code(List<Bytes> transactions) {
        return VERIFIER.batches().code().encode(BatchBytes.join(transactions));
    }

    public static SignedHeader cut(BatchCode.Coded coded) {
        return sign(new BatchHeader(2, coded.batch().length(), coded.root(), NOW_MILLIS, NOW_MILLIS + 30_000));
    }

    public static SignedHeader sign(BatchHeader header) {
        return new SignedHeader(
                header,
                signed(NodeId.storage(header.disperser()), SignedHeader.cut(header.id()))
                        .signature());
    }

    public static <S extends Statement> Signed<S> signed(NodeId node, S statement) {
        return new Identity(node, key(node.toString()), VERIFIER).signed(statement);
    }

    public static Signatures signedBy(Layer layer, int count, Statement statement) {
        return new Signatures(IntStream.range(0, count)
                .mapToObj(index -> new Signatures.Entry(
                        index, signed(new NodeId(layer, index), statement).signature()))
                .toList());
    }

    public static VoteCertificate certify(Vote vote, int voters) {
        return new VoteCertificate(vote, signedBy(Layer.ORDERING, voters, vote));
    }

    private static List<Transaction> shared(List<Body> bodies, Signer signer) {
        List<Authorisation> signed = Authorisation.sign(
                GENESIS, signer, bodies.stream().map(Body::hash).toList());
        return IntStream.range(0, bodies.size())
                .mapToObj(i -> Transaction.of(bodies.get(i), List.of(signed.get(i))))
                .toList();
    }

    private static BlockRecord record(Block block, int results, Hash resultsRoot) {
        return new BlockRecord(
                block.height(), block.digest(), block.header().timeMillis(), results, resultsRoot, 0, Hash.ZERO);
    }

    private static Committee committee(Layer layer, int size) {
        return new Committee(
                layer,
                IntStream.range(0, size)
                        .mapToObj(index -> new Seat(
                                0,
                                key(new NodeId(layer, index).toString()).publicKey(),
                                "127.0.0.1",
                                7000 + 300 * layer.ordinal() + index))
                        .toList());
    }
}
