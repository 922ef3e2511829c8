package granary.testbed.fuzz;

import granary.client.answer.Answer;
import granary.client.file.ReceiptFile;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Vote;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Hash;
import granary.protocol.evidence.Evidence;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.Signed;
import granary.protocol.message.ClientMessage;
import granary.protocol.message.ExecutionMessage;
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
import granary.protocol.state.RefusalPage;
import granary.protocol.state.RefusalQuery;
import granary.protocol.transaction.Transaction;
import granary.protocol.verify.Verifier;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.Observer;
import granary.testbed.sim.SimAmendment;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;
import granary.testbed.sim.ledger.Workload;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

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
        workload.finish();
        Transaction paid = ledger.awaitReady().transfer(0, 1, 5);
        Answer.Saved saved = ledger.save(paid);
        receipt = new ReceiptFile(paid, saved.proof());
        NodeIdentity traitor = ledger.world().keys().identity(NodeId.ordering(0));
        evidence = new Evidence.ConflictingVotes(
                traitor.signed(Vote.toNullify(1)),
                traitor.signed(Vote.toFinalize(1, verifier.genesis().network())));
        addWhatTheRunLacks();
    }

    @Override
    public void sent(SimProcess from, Collection<? extends Peer> to, Message message) {
        int count = seen.merge(message.getClass(), 1, Integer::sum);
        // Ever rarer, so that some come from late in the run.
        if (count <= EACH_KIND || Integer.bitCount(count) == 1) {
            messages.add(message);
        }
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
                new OperatorMessage.Status(1, NodeStatus.ready(2), new TreeMap<>(Map.of("view", 4L))),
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
