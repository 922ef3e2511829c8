package granary.testbed.fuzz;

import granary.client.ClientMachine;
import granary.client.answer.Answer;
import granary.client.file.ReceiptFile;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Handover;
import granary.protocol.chain.OpeningEcho;
import granary.protocol.chain.Reservations;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.charter.Amendment;
import granary.protocol.charter.AmendmentRefusal;
import granary.protocol.charter.Ready;
import granary.protocol.charter.ReadySignatures;
import granary.protocol.charter.SignedAddress;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Hash;
import granary.protocol.evidence.Evidence;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.Signed;
import granary.protocol.keys.KeyLog;
import granary.protocol.list.ListQuery;
import granary.protocol.list.Selection;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.ChunkQuery;
import granary.protocol.message.ClientMessage;
import granary.protocol.message.DirectoryContents;
import granary.protocol.message.ExecutionMessage;
import granary.protocol.message.MembershipMessage;
import granary.protocol.message.Message;
import granary.protocol.message.NodeStatus;
import granary.protocol.message.OperatorMessage;
import granary.protocol.message.OrderingMessage;
import granary.protocol.message.StorageMessage;
import granary.protocol.port.NodeIdentity;
import granary.protocol.recovery.Adoption;
import granary.protocol.recovery.LogReport;
import granary.protocol.recovery.RecoveryPlan;
import granary.protocol.recovery.Stop;
import granary.protocol.register.RecordKey;
import granary.protocol.state.Absence;
import granary.protocol.state.Displacement;
import granary.protocol.state.RefusalPage;
import granary.protocol.state.RefusalQuery;
import granary.protocol.statement.EntryPlace;
import granary.protocol.transaction.Transaction;
import granary.protocol.verify.Verifier;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.Observer;
import granary.testbed.sim.SimAmendment;
import granary.testbed.sim.SimClient;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.CheckedClient;
import granary.testbed.sim.ledger.Simulation;
import granary.testbed.sim.ledger.Workload;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** True values for mutations to start from, out of one short run in which a node of each layer recovers from a wipe. */
final class Recording implements Observer {
    private static final int EACH_KIND = 6;

    static final Recording ONE = new Recording();

    final Simulation ledger = new Simulation(1, new TestGenesis(NetworkSize.SMALL));
    final Verifier verifier = ledger.world().keys().verifier();
    final List<Message> messages = new ArrayList<>();
    final ReceiptFile receipt;
    final Evidence evidence;

    private final Map<Class<?>, Integer> seen = new HashMap<>();

    Recording() {
        ledger.world().allowWaitsOf(Simulation.TIMEOUT_MILLIS);
        ledger.world().observe(this);
        Workload workload = new Workload(ledger.start().awaitReady()).start(100);
        ledger.world().runFor(4_000);
        List.of(ledger.storage(), ledger.ordering(), ledger.execution())
                .forEach(layer -> layer.getFirst().wipe());
        forceSnapshot(ledger.execution().getFirst());
        workload.finish();
        Transaction paid = ledger.awaitReady().transfer(0, 1, 5);
        Answer.Saved saved = ledger.save(paid);
        receipt = new ReceiptFile(paid, saved.proof());
        NodeIdentity traitor = ledger.world().keys().identity(NodeId.ordering(0));
        evidence = new Evidence.ConflictingVotes(
                traitor.signed(Vote.toNullify(1)),
                traitor.signed(Vote.toFinalize(1, verifier.genesis().network())));
        readEverything();
        addWhatTheRunLacks();
        addRarerKinds(saved);
        addChangeOfEpoch();
        readLists();
    }

    @Override
    public void sent(SimProcess from, Collection<? extends Peer> to, Message message) {
        int count = seen.merge(message.getClass(), 1, Integer::sum);
        // Ever rarer, so that some come from late in the run.
        if (count <= EACH_KIND || Integer.bitCount(count) == 1) {
            messages.add(message);
        }
    }

    /** With pieces to read, the executor might replay the chain before any chunk is sent. */
    private void forceSnapshot(SimNode executor) {
        SimNetwork.Rule noPieces = ledger.world()
                .links()
                .drop(sent -> sent.to().equals(executor) && sent.carries(StorageMessage.PiecesAnswer.class));
        ledger.world().runUntil(() -> executor.monitor().metric("snapshot.adopted") > 0);
        noPieces.lift();
    }

    private void readEverything() {
        ledger.save(ledger.note(0, ledger.world().keys().memberSigner(0), 1));
        CheckedClient client = ledger.clientOf(0);
        long timeout = Simulation.TIMEOUT_MILLIS;
        client.feed(0, 0, 0, timeout, _ -> {});
        client.statement(0, 0, ledger.world().wallMillis(), timeout, _ -> {});
        client.keyLog(new RecordKey.OfKeyLog(0, KeyLog.REQUESTS), 0, 0, timeout, _ -> {});
        client.account(0, timeout, _ -> {});
        ledger.world().runFor(3000);
    }

    private void readLists() {
        TestGenesis keys = ledger.world().keys();
        SimClient<ClientMachine> reader =
                ledger.world().startClient(1, host -> new ClientMachine(verifier, 1, keys.memberSigner(1), host));
        long timeout = Simulation.TIMEOUT_MILLIS;
        reader.run(() -> {
            Stream.of(
                            new Selection.AccountsOf(0),
                            new Selection.HoldersOf(TestGenesis.ASSET),
                            Selection.HoldsOf.onSide(0, "both"))
                    .forEach(list -> reader.machine().list(new ListQuery(list, list.start(), 4, 0), timeout, _ -> {}));
            reader.machine().assetFeed(TestGenesis.ASSET, EntryPlace.FIRST, 0, timeout, _ -> {});
        });
        ledger.world().runFor(1000);
    }

    private <M extends Message> M last(Class<M> kind) {
        return messages.reversed().stream()
                .filter(kind::isInstance)
                .map(kind::cast)
                .findFirst()
                .orElseThrow();
    }

    private void addRarerKinds(Answer.Saved saved) {
        Block block = ledger.checkers().chain().block(saved.height());
        ClientMessage.Outcomes outcomes = last(ClientMessage.Outcomes.class);
        Vote notarize = Vote.toNotarize(block.header().view(), block.digest());
        messages.addAll(List.of(
                new StorageMessage.LaneSuspended(),
                new StorageMessage.LaneShared(3),
                new StorageMessage.StripeRequest(
                        1, List.of(last(StorageMessage.PieceRequest.class)), new StorageMessage.PackPlace(1, 1, 1)),
                new StorageMessage.StripePieces(
                        1,
                        new TreeMap<>(Map.of(0, last(StorageMessage.Store.class).piece())),
                        0),
                new StorageMessage.MissedPieces(List.of(last(StorageMessage.Store.class))),
                new StorageMessage.SignatureHints(Bytes.wrap(new byte[36])),
                new StorageMessage.Repairing(),
                new StorageMessage.SealRequest(),
                new StorageMessage.DeferAcknowledgements(true),
                new StorageMessage.ShardRequest(7, 9, true, true),
                new StorageMessage.ShardPart(7, 1 << 16, 2 + (1 << 16), Bytes.wrap(new byte[] {1, 2}), 3),
                new StorageMessage.ReadBack(5, 4),
                new StorageMessage.WantForwarding(false),
                new StorageMessage.Sealed(outcomes.seal()),
                new OrderingMessage.ProposalPiece(
                        last(OrderingMessage.Proposal.class).vote(),
                        Hash.ZERO,
                        1,
                        last(StorageMessage.Store.class).piece()),
                new OrderingMessage.EchoRequest(1),
                new OrderingMessage.Echo(1, 0, 1, false),
                new ChainMessage.AncestorsRequest(1, 3),
                new ChainMessage.Ancestors(last(ChainMessage.Blocks.class).segment()),
                new ChainMessage.HeadersRequest(1, 3),
                new ChainMessage.Headers(List.of(block.header())),
                new ChainMessage.Notarized(
                        block,
                        new VoteCertificate(notarize, ledger.world().keys().quorum(Layer.ORDERING, notarize))),
                new ExecutionMessage.ChunkBusy(1, 10),
                new ExecutionMessage.ChunkCancel(1),
                new ExecutionMessage.Archived(1, true),
                new ClientMessage.Displaced(ledger.execution()
                        .getFirst()
                        .identity()
                        .signed(new Displacement(ledger.transfer(0, 1, 1).key()))),
                new ClientMessage.Absent(ledger.execution()
                        .getFirst()
                        .identity()
                        .signed(new Absence(ledger.transfer(0, 1, 1).key()))),
                new MembershipMessage.EpochRequest(1),
                new MembershipMessage.EpochConfirmed(1),
                new ClientMessage.NotIndexed(1),
                new ClientMessage.TransactionsRequest(
                        1, last(ClientMessage.Watch.class).keys().subList(0, 1)),
                new ClientMessage.Transactions(List.of(Bytes.EMPTY)),
                new OperatorMessage.StateRequest(),
                new OperatorMessage.OwnState(NodeStatus.State.READY, true),
                new OperatorMessage.Records(
                        4, saved.receipt().seal(), List.of(saved.receipt().block()))));
        Stream.of(
                        new ChunkQuery.Head(),
                        new ChunkQuery.Page(saved.height(), 0),
                        new ChunkQuery.Records(1, 3),
                        new ChunkQuery.Results(1, 3),
                        new ChunkQuery.Entries(1, 3, 0),
                        new ChunkQuery.FilePart(1, 0),
                        new ChunkQuery.Period(0, 1),
                        new ChunkQuery.Uses(new RecordKey.OfKeyLog(0, KeyLog.REQUESTS), 1))
                .forEach(query -> messages.add(new ExecutionMessage.ChunkRequest(1, query)));
    }

    /** Its charter lacks signatures, so that no node enacts it. */
    private void addChangeOfEpoch() {
        Amendment amendment = new SimAmendment(ledger.world()).signedBy(0);
        BlockHeader tip = ledger.checkers().chain().tip();
        Block opening = Block.openingAfter(tip, tip.timeMillis() + 1, amendment, Reservations.FULL);
        NodeIdentity node = ledger.execution().getFirst().identity();
        Signed<Vote> vote = node.signed(Vote.toNotarize(tip.view() + 1, opening.digest()));
        List<SignedAddress> addresses = List.of(SignedAddress.sign(node.epoch(), node.signer(), 1, "moved", 1));
        var handover = new Handover(opening, Handover.standInFor(opening.header()), CommitteeSignatures.NONE);
        messages.addAll(List.of(
                new OrderingMessage.OpeningProposal(opening, vote, ReadySignatures.NONE),
                new OrderingMessage.RepeatedProposal(opening, vote, tip.view()),
                new MembershipMessage.Notice(
                        0,
                        opening.digest(),
                        true,
                        List.of(node.signed(Ready.at(amendment.charter().hash(), tip.timeMillis()))),
                        node.signed(new OpeningEcho(0, opening.digest()))),
                new MembershipMessage.DirectoryRequest(0, verifier.opening().digest()),
                new MembershipMessage.DirectoryPage(
                        opening.digest(), new DirectoryContents(List.of(handover), amendment, addresses)),
                new MembershipMessage.Amend(1, amendment, addresses),
                new MembershipMessage.AmendAnswer(
                        1, new AmendmentRefusal(AmendmentRefusal.Reason.STALE, "it is late"))));
    }

    private void addWhatTheRunLacks() {
        var block = ledger.checkers().chain().block(receipt.receipt().height());
        messages.addAll(List.of(
                new StorageMessage.PiecesOffered(block.batches()),
                new StorageMessage.PiecesWanted(
                        List.of(block.batches().getFirst().id())),
                new StorageMessage.SignAlone(block.batches()),
                new OrderingMessage.BlockRequest(block.digest()),
                new OrderingMessage.BlockBody(block),
                new OrderingMessage.CertificatesRequest(1, Long.MAX_VALUE),
                new OrderingMessage.HistoryRequest(1, 3),
                new ExecutionMessage.Voided(block.certificate().batches().getFirst()),
                new ExecutionMessage.AttestationRequest(2),
                new ClientMessage.RefusalsRequest(5, new RefusalQuery(1, 0, 3)),
                new ClientMessage.Refusals(
                        5, new RefusalPage(List.of(receipt.receipt().proven().result()), 4, 0)),
                new OperatorMessage.StatusRequest(1),
                new OperatorMessage.Status(1, NodeStatus.verifiedAt(2), new TreeMap<>(Map.of("view", 4L))),
                new OperatorMessage.RootsRequest(2, 1),
                new OperatorMessage.Roots(2, List.of()),
                new OperatorMessage.RecordsRequest(4, 1),
                new OperatorMessage.EvidenceRequest(3, 0),
                new OperatorMessage.EvidenceItem(3, evidence)));
        addRecoveryAbove(block.header());
    }

    /** No member has signed it, so that it stops no node. */
    private void addRecoveryAbove(BlockHeader base) {
        Hash first = ledger.world().verifier().opening().digest();
        CommitteeSignatures none = CommitteeSignatures.NONE;
        Block opening = Block.recoveryAfter(base, new SimAmendment(ledger.world()).signed(), List.of(first));
        Signed<LogReport> report = ledger.execution()
                .getFirst()
                .identity()
                .signed(new LogReport(first, 2, base, true, 1, opening.digest()));
        messages.addAll(List.of(
                new OperatorMessage.StopRequest(6, new Stop(first, 2, none), base.height()),
                new OperatorMessage.NonceGiven(6, first),
                new OperatorMessage.Reported(6, report, opening, none),
                new OperatorMessage.AdoptRequest(
                        7, new RecoveryPlan(new Adoption(opening, 2, none), List.of(report), none))));
    }
}
