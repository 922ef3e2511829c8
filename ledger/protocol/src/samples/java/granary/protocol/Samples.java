package granary.protocol;

import granary.protocol.batch.BatchBytes;
import granary.protocol.batch.BatchCode;
import granary.protocol.certificate.Acknowledgement;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.CertificateBuilder;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.ChainSegment;
import granary.protocol.chain.Reservations;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.charter.AmendmentRefusal;
import granary.protocol.charter.ReadySignatures;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerkleMultiPath;
import granary.protocol.crypto.MerkleTree;
import granary.protocol.crypto.Signer;
import granary.protocol.evidence.Evidence;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Member;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Principal;
import granary.protocol.genesis.Seat;
import granary.protocol.genesis.Signable;
import granary.protocol.genesis.Signed;
import granary.protocol.genesis.Timing;
import granary.protocol.list.ListAnswer;
import granary.protocol.list.ListQuery;
import granary.protocol.list.Selection;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.ChunkQuery;
import granary.protocol.message.ClientMessage;
import granary.protocol.message.ExecutionMessage;
import granary.protocol.message.MembershipMessage;
import granary.protocol.message.Message;
import granary.protocol.message.NodeStatus;
import granary.protocol.message.OperatorMessage;
import granary.protocol.message.OrderingMessage;
import granary.protocol.message.StorageMessage;
import granary.protocol.recovery.Adoption;
import granary.protocol.recovery.LogReport;
import granary.protocol.recovery.RecoveryPlan;
import granary.protocol.recovery.Stop;
import granary.protocol.register.Account;
import granary.protocol.register.Asset;
import granary.protocol.register.Catalogue;
import granary.protocol.register.LeafRange;
import granary.protocol.register.MemberBook;
import granary.protocol.register.OpeningAccounts;
import granary.protocol.register.ProvenLeaves;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RecordProof;
import granary.protocol.register.RegisterRecord;
import granary.protocol.state.Absence;
import granary.protocol.state.Attestation;
import granary.protocol.state.BlockRecord;
import granary.protocol.state.Displacement;
import granary.protocol.state.Outcome;
import granary.protocol.state.ProvenBlock;
import granary.protocol.state.ProvenResult;
import granary.protocol.state.Receipt;
import granary.protocol.state.RefusalPage;
import granary.protocol.state.RefusalQuery;
import granary.protocol.state.Result;
import granary.protocol.state.Seal;
import granary.protocol.state.StateSummary;
import granary.protocol.statement.EntryChainQuery;
import granary.protocol.statement.EntryPlace;
import granary.protocol.statement.EntrySpan;
import granary.protocol.transaction.AccountStatus;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Authorisation;
import granary.protocol.transaction.Goods;
import granary.protocol.transaction.Keyring;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import granary.protocol.verify.Verifier;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** One small network with fixed keys, and a true value of every signed type in it. The golden vectors come from here. */
public final class Samples {
    public static final long NOW_MILLIS = 1_800_000_000_000L;
    public static final AssetId UNIT = new AssetId(0, "UNIT");
    public static final Operation.DefineAsset UNIT_DEFINED =
            new Operation.DefineAsset(UNIT, new Goods.Currency("units", 0), 0);
    public static final OpeningAccounts ACCOUNTS = OpeningAccounts.of(
            List.of(UNIT_DEFINED),
            IntStream.range(0, 5)
                    .mapToObj(account -> new OpeningAccounts.Opening(
                            account, UNIT, Keyring.of(payer(account).publicKey()), 1000)));
    public static final Genesis GENESIS = genesis("samples", 4, 6, 4);
    public static final Verifier VERIFIER = new Verifier(GENESIS, Ed25519.SCHEME);

    public static final Transaction ALONE = Transaction.signAlone(GENESIS, body(1, 0), payer(0));
    public static final List<Transaction> SHARED = shared(List.of(body(2, 1), body(3, 1), body(4, 1)), payer(1));
    public static final BatchCode.Coded BATCH =
            code(List.of(ALONE.bytes(), SHARED.get(2).bytes()));
    /** This header and the next have no epoch, so the vectors that follow from them are still those of release 0.2. */
    public static final SignedHeader HEADER = inEpoch(BatchHeader.NO_EPOCH, cut(BATCH));
    /** A batch in the member's own lane. */
    public static final SignedHeader OWN_HEADER = inEpoch(BatchHeader.NO_EPOCH, header(new MemberId(0), 20, 1));
    /** Two of its quorum of four name a second batch too, which the certificate then lists without certifying it. */
    public static final List<Acknowledgement> ACKNOWLEDGEMENTS = List.of(
            acknowledge(0, List.of(HEADER)),
            acknowledge(1, List.of(HEADER)),
            acknowledge(2, List.of(OWN_HEADER, HEADER)),
            acknowledge(3, List.of(OWN_HEADER, HEADER)));

    public static final AvailabilityCertificate CERTIFICATE = certificate();

    public static final Block BLOCK_1 = Block.after(
            BlockHeader.first(GENESIS), 1, NOW_MILLIS + 10, CERTIFICATE, new Reservations(16_000, List.of()));
    public static final Block BLOCK_2 =
            Block.after(BLOCK_1.header(), 3, NOW_MILLIS + 90, AvailabilityCertificate.EMPTY, Reservations.FULL);
    public static final VoteCertificate FINALIZATION = certify(Vote.toFinalize(3, BLOCK_2.digest()), 3);
    public static final ChainSegment SEGMENT =
            new ChainSegment(List.of(BLOCK_1), List.of(BLOCK_2.header()), FINALIZATION);

    private static final List<Result> RESULTS = List.of(
            new Result(ALONE.key(), Outcome.SETTLED), new Result(SHARED.get(2).key(), Outcome.INSUFFICIENT_FUNDS));
    private static final MerkleTree RESULTS_TREE =
            new MerkleTree(RESULTS.stream().map(Result::leaf).toList());
    private static final BlockRecord RECORD_1 = record(BLOCK_1, RESULTS.size(), RESULTS_TREE.root());
    private static final MerkleTree HISTORY = new MerkleTree(
            List.of(RECORD_1.leaf(), record(BLOCK_2, 0, Hash.ZERO).leaf()));
    /** The five accounts, each with 1000 plus its number, and then the asset, the book and the catalogue. */
    public static final SampleRegister REGISTER = register();

    private static final StateSummary SUMMARY = REGISTER.summary(HISTORY.root());

    public static final Attestation ATTESTATION =
            new Attestation(2, BLOCK_2.digest(), BLOCK_2.header().timeMillis(), SUMMARY.root(), Hash.ZERO);
    public static final Seal SEAL =
            new Seal(ATTESTATION, signedBy(Layer.EXECUTION, 2, ATTESTATION), FINALIZATION, SUMMARY);
    public static final Receipt RECEIPT = new Receipt(
            new ProvenResult(RESULTS.getFirst(), 0, RESULTS_TREE.path(0)),
            new ProvenBlock(RECORD_1, HISTORY.path(0)),
            SEAL);
    public static final RecordProof ACCOUNT_3 = REGISTER.prove(new RecordKey.OfAccount(3), SEAL);
    public static final Evidence DOUBLE_VOTE = new Evidence.ConflictingVotes(
            signed(NodeId.ordering(1), Vote.toNullify(3)), signed(NodeId.ordering(1), FINALIZATION.vote()));

    private Samples() {}

    /** One of every kind. */
    public static List<Message> messages() {
        Hash batch = HEADER.header().id();
        Signed<Vote> vote = signed(NodeId.ordering(0), Vote.toNotarize(1, BLOCK_1.digest()));
        Signed<Attestation> attestation = signed(NodeId.execution(0), ATTESTATION);
        return List.of(
                new StorageMessage.Store(HEADER, BATCH.pieces().get(3)),
                new StorageMessage.PiecesOffered(List.of(HEADER.header(), OWN_HEADER.header())),
                new StorageMessage.PiecesWanted(List.of(batch)),
                new StorageMessage.LaneSuspended(),
                new StorageMessage.LaneShared(16),
                new StorageMessage.Acknowledged(ACKNOWLEDGEMENTS.getLast()),
                new StorageMessage.SignAlone(List.of(HEADER.header(), OWN_HEADER.header())),
                new StorageMessage.Forwarded(
                        List.of(new StorageMessage.Store(HEADER, BATCH.pieces().get(1)))),
                new StorageMessage.SignatureHints(Bytes.wrap(new byte[36])),
                new StorageMessage.MissedPieces(
                        List.of(new StorageMessage.Store(HEADER, BATCH.pieces().get(1)))),
                new StorageMessage.PieceRequest(batch, 30_000),
                new StorageMessage.StripeRequest(-7, List.of(new StorageMessage.PieceRequest(batch, 30_000))),
                new StorageMessage.StripeRequest(
                        8,
                        List.of(new StorageMessage.PieceRequest(batch, 30_000)),
                        new StorageMessage.PackPlace(2, 900, 70)),
                new StorageMessage.StripePieces(
                        -7, new TreeMap<>(Map.of(255, BATCH.pieces().get(1))), 0),
                new StorageMessage.Repairing(),
                new StorageMessage.SealRequest(),
                new StorageMessage.DeferAcknowledgements(true, List.of(7L)),
                new StorageMessage.ShardRequest(7, 9, true, true),
                new StorageMessage.ShardPart(7, 1 << 16, 2 + (1 << 16), Bytes.wrap(new byte[] {1, 2}), 3),
                new StorageMessage.ReadBack(5, 4),
                new StorageMessage.WantForwarding(true),
                new StorageMessage.Sealed(SEAL),
                new ExecutionMessage.Voided(HEADER),
                new ExecutionMessage.Voided(OWN_HEADER),
                new StorageMessage.Pieces(batch, BATCH.pieces().subList(0, 2)),
                new StorageMessage.Pieces(batch, List.of(), 250),
                new OrderingMessage.Proposal(BLOCK_1, vote),
                new OrderingMessage.OpeningProposal(
                        BLOCK_1, vote, ReadySignatures.of(Map.of(NodeId.storage(2), vote.signature()))),
                new OrderingMessage.RepeatedProposal(BLOCK_1, vote, 7),
                new OrderingMessage.Cast(vote),
                new OrderingMessage.Certified(FINALIZATION),
                new OrderingMessage.CertificatesRequest(3, Long.MAX_VALUE),
                new OrderingMessage.BlockRequest(BLOCK_1.digest()),
                new OrderingMessage.BlockBody(BLOCK_1),
                new OrderingMessage.HistoryRequest(1, 2),
                new OrderingMessage.History(SEGMENT),
                new OrderingMessage.ProposalPiece(
                        vote, Hash.ZERO, 100, BATCH.pieces().get(3)),
                new OrderingMessage.EchoRequest(7),
                new OrderingMessage.Echo(7, 3, 12, true),
                new OrderingMessage.StartRequest(0),
                new OrderingMessage.StartAnswer(-7, true, List.of(FINALIZATION), List.of(vote)),
                new ChainMessage.BlocksRequest(1),
                new ChainMessage.Blocks(SEGMENT),
                new ChainMessage.AncestorsRequest(1, 2),
                new ChainMessage.Ancestors(SEGMENT),
                new ChainMessage.HeadersRequest(1, 2),
                new ChainMessage.Headers(List.of(BLOCK_1.header(), BLOCK_2.header())),
                new ChainMessage.Notarized(BLOCK_1, FINALIZATION),
                new ChainMessage.TipRequest(-7),
                new ChainMessage.Tip(-7, BLOCK_2.header(), FINALIZATION, FINALIZATION),
                new ChainMessage.Tip(0, BlockHeader.first(GENESIS), null, null),
                new ExecutionMessage.Attested(attestation),
                new ExecutionMessage.Echoed(BLOCK_2.header()),
                new ExecutionMessage.Progress(0),
                new ExecutionMessage.AttestationRequest(7),
                new ExecutionMessage.ChunkRequest(1, new ChunkQuery.Head()),
                new ExecutionMessage.ChunkRequest(2, new ChunkQuery.Page(7, 3)),
                new ExecutionMessage.ChunkRequest(3, new ChunkQuery.Records(1, 7)),
                new ExecutionMessage.ChunkRequest(4, new ChunkQuery.Results(2, 5)),
                new ExecutionMessage.ChunkRequest(9, new ChunkQuery.Entries(2, 5, 0)),
                new ExecutionMessage.ChunkRequest(12, new ChunkQuery.Uses(KeySamples.LOG, 5)),
                new ExecutionMessage.ChunkRequest(13, new ChunkQuery.FilePart(1L << 32, 7)),
                new ExecutionMessage.Chunk(4, 1, 2, Bytes.wrap(new byte[] {1, 2, 3})),
                ExecutionMessage.Chunk.refusal(3),
                new ExecutionMessage.ChunkBusy(3, 250),
                new ExecutionMessage.ChunkCancel(3),
                new ExecutionMessage.Archived(385_000, true),
                new ExecutionMessage.ChunkRequest(14, new ChunkQuery.Period(1_800_000_000_000L, 1L << 32)),
                new ClientMessage.Submit(7, List.of(ALONE.bytes(), Bytes.EMPTY)),
                new ClientMessage.SubmitReply(ClientMessage.SubmitReply.Intent.BEST_EFFORT, List.of(7L, 9L), 3, true),
                new ClientMessage.Watch(List.of(ALONE.key())),
                new ClientMessage.TransactionsRequest(9, List.of(ALONE.key())),
                new ClientMessage.Transactions(List.of(ALONE.bytes())),
                new ClientMessage.Outcomes(
                        SEAL, List.of(new ClientMessage.BlockResults(RECEIPT.block(), List.of(RECEIPT.proven())))),
                new ClientMessage.Absent(signed(
                        NodeId.execution(2), new Absence(SHARED.getFirst().key()))),
                new ClientMessage.Displaced(signed(NodeId.execution(2), new Displacement(ALONE.key()))),
                new ClientMessage.FeedRequest(6, 0, 2, 3, 1000),
                new ClientMessage.Feed(6, StatementSamples.feed(2, 2, 3, 4, 5)),
                new ClientMessage.ChainRequest(7, new EntryChainQuery(5, 0, NOW_MILLIS, 4, batch), 3),
                new ClientMessage.Chain(7, StatementSamples.PAST.chain()),
                new ClientMessage.NotIndexed(7),
                new ClientMessage.SpanRequest(10, EntryPlace.FIRST, 2, 1000),
                new ClientMessage.Span(
                        10,
                        new EntrySpan(
                                EntryPlace.FIRST,
                                List.of(RECEIPT.block().record()),
                                MerkleMultiPath.EMPTY,
                                List.of(),
                                SEAL)),
                new ClientMessage.ListRequest(
                        11, new ListQuery(new Selection.AccountsOf(1), ACCOUNT_3.key(), 5, 2), NOW_MILLIS),
                new ClientMessage.Listed(
                        11,
                        2,
                        new ListAnswer(List.of(ACCOUNT_3.key()), Optional.empty()),
                        SEAL.executors().entries().getFirst().signature()),
                new ClientMessage.LeavesRequest(12, List.of(ACCOUNT_3.key()), 2),
                new ClientMessage.Leaves(
                        12,
                        SEAL,
                        new ProvenLeaves(
                                List.of(new ProvenLeaves.InSlot(
                                        3, ACCOUNT_3.proven().leaves().getFirst())),
                                new MerkleMultiPath(ACCOUNT_3.proven().path().siblings()))),
                new ClientMessage.KeyLogRequest(9, KeySamples.LOG, 3, 2, 1000),
                new ClientMessage.KeyUses(9, REGISTER.prove(KeySamples.LOG, SEAL), KeySamples.PAGE),
                new ClientMessage.RefusalsRequest(8, new RefusalQuery(1, 2, 3)),
                new ClientMessage.Refusals(
                        8, new RefusalPage(List.of(new Result(ALONE.key(), Outcome.INSUFFICIENT_FUNDS)), 4, 0)),
                new ClientMessage.Read(2, new LeafRange(2, 1), 2),
                new ClientMessage.Found(2, SEAL, REGISTER.prove(new LeafRange(2, 1))),
                new ClientMessage.Lookup(3, ACCOUNT_3.key(), 2),
                new ClientMessage.Found(3, SEAL, ACCOUNT_3.proven()),
                new OperatorMessage.StatusRequest(3),
                new OperatorMessage.Status(3, NodeStatus.verifiedAt(2), new TreeMap<>(Map.of("view", 4L)), "1.2.3"),
                new OperatorMessage.Status(
                        3, NodeStatus.verifiedAt(2), new TreeMap<>(), "1.2.3", MembershipSamples.STATUS),
                MembershipSamples.NOTICE,
                new MembershipMessage.DirectoryRequest(1, Hash.ZERO),
                new MembershipMessage.DirectoryPage(Hash.ZERO, MembershipSamples.CONTENTS),
                new MembershipMessage.Amend(1, MembershipSamples.AMENDMENT, MembershipSamples.CONTENTS.addresses()),
                new MembershipMessage.AmendAnswer(1, null),
                new MembershipMessage.AmendAnswer(1, new AmendmentRefusal(AmendmentRefusal.Reason.STALE, "late")),
                new MembershipMessage.EpochRequest(2),
                new MembershipMessage.EpochConfirmed(2),
                new OperatorMessage.RootsRequest(4, 0),
                new OperatorMessage.StopRequest(8, new Stop(Hash.ZERO, 2, CommitteeSignatures.NONE), 7),
                new OperatorMessage.NonceGiven(8, BLOCK_1.digest()),
                new OperatorMessage.Reported(8, recoveryPlan().reports().getFirst(), null, CommitteeSignatures.NONE),
                new OperatorMessage.Reported(
                        8,
                        recoveryPlan().reports().getFirst(),
                        recoveryPlan().adoption().block(),
                        recoveryPlan().earlier()),
                new OperatorMessage.AdoptRequest(9, recoveryPlan()),
                new OperatorMessage.Roots(4, List.of(attestation)),
                new OperatorMessage.RecordsRequest(6, 1),
                new OperatorMessage.Records(6, SEAL, List.of(RECEIPT.block())),
                new OperatorMessage.StateRequest(),
                new OperatorMessage.OwnState(NodeStatus.State.REFILLING, false),
                new OperatorMessage.OwnState(NodeStatus.State.READY, false),
                new OperatorMessage.OwnState(NodeStatus.State.READY, true),
                new OperatorMessage.EvidenceRequest(5, 0),
                new OperatorMessage.EvidenceItem(5, DOUBLE_VOTE),
                new OperatorMessage.EvidenceItem(5, null));
    }

    public static Genesis genesis(String name, int ordering, int storage, int execution) {
        return new Genesis(
                        name,
                        NOW_MILLIS,
                        Timing.STANDARD,
                        List.of(new Member(
                                "Prairie Cooperative", key("member:0").publicKey())),
                        List.of(
                                committee(Layer.ORDERING, ordering),
                                committee(Layer.STORAGE, storage),
                                committee(Layer.EXECUTION, execution)),
                        ACCOUNTS.pin())
                .atVersion(2);
    }

    /** The private key is the name's bytes, padded with zeros. */
    public static Signer key(String name) {
        return Ed25519.SCHEME.signer(Arrays.copyOf(name.getBytes(StandardCharsets.UTF_8), 32));
    }

    public static Signer payer(long account) {
        return key("account:" + account);
    }

    public static TransactionBody body(int serial, long from) {
        var id = new TransactionId(NOW_MILLIS << 16 | 0x7000, 1L << 63 | serial);
        var memo = Bytes.wrap("wheat".getBytes(StandardCharsets.UTF_8));
        return TransactionBody.transfer(
                        GENESIS, id, payer(from).publicKey(), new Operation.Transfer(from, 4, 250L * serial), memo)
                .withReference("Invoice 42");
    }

    public static BatchCode.Coded code(List<Bytes> transactions) {
        return VERIFIER.batches().code().encode(BatchBytes.join(transactions));
    }

    /** Declares the work of two plain transfers. */
    public static SignedHeader cut(BatchCode.Coded coded) {
        return cut(coded, 2);
    }

    public static SignedHeader cut(BatchCode.Coded coded, int work) {
        return sign(new BatchHeader(
                NodeId.storage(0), coded.batch().length(), work, coded.root(), NOW_MILLIS, NOW_MILLIS + 30_000));
    }

    /** A header with no batch behind it, which the serial tells from any other. */
    public static SignedHeader header(Principal lane, int work, int serial) {
        return sign(new BatchHeader(lane, 100, work, Hash.ZERO, NOW_MILLIS + serial, NOW_MILLIS + 30_000));
    }

    public static SignedHeader inEpoch(long epoch, SignedHeader signed) {
        BatchHeader like = signed.header();
        return sign(new BatchHeader(
                like.disperser(),
                like.length(),
                like.work(),
                like.root(),
                like.cutMillis(),
                like.expiryMillis(),
                epoch));
    }

    public static SignedHeader sign(BatchHeader header) {
        return new SignedHeader(
                header, key(header.disperser().toString()).sign(GENESIS.bytesToSign(SignedHeader.cut(header.id()))));
    }

    public static Acknowledgement acknowledge(int holder, List<SignedHeader> batches) {
        Signable held = Acknowledgement.held(
                batches.stream().map(signed -> signed.header().id()).toList());
        return new Acknowledgement(
                batches, holder, signed(NodeId.storage(holder), held).signature());
    }

    public static <S extends Signable> Signed<S> signed(NodeId node, S statement) {
        return new Signed<>(
                statement,
                node.index(),
                key(node.toString()).sign(VERIFIER.epoch().bytesToSign(statement)));
    }

    public static CommitteeSignatures signedBy(Layer layer, int count, Signable statement) {
        return new CommitteeSignatures(IntStream.range(0, count)
                .mapToObj(index -> new CommitteeSignatures.Entry(
                        index, signed(new NodeId(layer, index), statement).signature()))
                .toList());
    }

    public static VoteCertificate certify(Vote vote, int voters) {
        return new VoteCertificate(vote, signedBy(Layer.ORDERING, voters, vote));
    }

    static Account foundingAccount(long number, long balance, Hash entries) {
        var keys = Keyring.of(payer(number).publicKey());
        return new Account(number, 0, UNIT, AccountStatus.OPEN, number == 0, keys, balance, 0, entries);
    }

    private static SampleRegister register() {
        var records = new ArrayList<RegisterRecord>();
        IntStream.range(0, 5).forEach(number -> records.add(foundingAccount(number, 1000 + number, Hash.ZERO)));
        records.add(new Asset(UNIT, UNIT_DEFINED.goods(), 0, BigInteger.valueOf(5010)));
        records.add(new MemberBook(0, 0, 5, 0, 4));
        records.add(new Catalogue(0, List.of(UNIT)));
        return new SampleRegister(records);
    }

    private static AvailabilityCertificate certificate() {
        var builder = new CertificateBuilder(GENESIS.storage());
        builder.add(
                HEADER,
                ACKNOWLEDGEMENTS.stream().map(CertificateBuilder.Part::of).toList());
        return builder.build();
    }

    private static List<Transaction> shared(List<TransactionBody> bodies, Signer signer) {
        List<Authorisation> signed = Authorisation.sign(
                GENESIS, signer, bodies.stream().map(TransactionBody::hash).toList());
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

    private static RecoveryPlan recoveryPlan() {
        Block opening = Block.recoveryAfter(BLOCK_1.header(), MembershipSamples.AMENDMENT, List.of(Hash.ZERO));
        CommitteeSignatures members = MembershipSamples.AMENDMENT.signatures();
        var report = new LogReport(Hash.ZERO, 2, BLOCK_1.header(), true, 1, opening.digest());
        return new RecoveryPlan(
                new Adoption(opening, 2, members), List.of(signed(NodeId.execution(0), report)), members);
    }
}
