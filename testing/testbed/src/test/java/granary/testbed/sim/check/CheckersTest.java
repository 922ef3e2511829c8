package granary.testbed.sim.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.client.answer.Answer;
import granary.client.answer.RangeReading;
import granary.protocol.certificate.Acknowledgement;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Reservations;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.Signature;
import granary.protocol.evidence.Evidence;
import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.Signed;
import granary.protocol.message.ClientMessage;
import granary.protocol.message.ExecutionMessage;
import granary.protocol.message.Message;
import granary.protocol.message.OrderingMessage;
import granary.protocol.message.StorageMessage;
import granary.protocol.port.Machine;
import granary.protocol.port.Writes;
import granary.protocol.register.LeafRange;
import granary.protocol.state.Absence;
import granary.protocol.state.Attestation;
import granary.protocol.verify.Fault;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.NodeFactory;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.Violation;
import granary.testbed.sim.ledger.Simulation;
import java.util.Collections;
import java.util.List;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

/** The checkers can fail. Each test makes a node misbehave without telling them that it is faulty. */
class CheckersTest {
    private final Simulation ledger = new Simulation(1, new TestGenesis(NetworkSize.SMALL));
    private final SimWorld world = ledger.world();

    @Test
    void voteThatWasNotSynced() {
        ledger.ordering().getFirst().wrap(CheckersTest::neverSyncing);

        assertCaught("before ordering:0 had synced it", () -> ledger.start().save(ledger.transfer(0, 1, 1)));
    }

    @Test
    void signatureOnAPieceThatWasNotSynced() {
        ledger.storage().forEach(node -> node.wrap(CheckersTest::neverSyncing));

        assertCaught(
                "signed for a piece that it has not synced",
                () -> ledger.start().save(ledger.transfer(0, 1, 1)));
    }

    @Test
    void voteThatConflictsWithAnEarlierOne() {
        ledger.start().save(ledger.transfer(0, 1, 1));
        SimNode orderer = ledger.ordering().getFirst();

        assertCaught("ordering:0 voted both", () -> {
            castSynced(orderer, Vote.toFinalize(1_000, Hash.ZERO));
            castSynced(orderer, Vote.toNullify(1_000));
        });
    }

    @Test
    void secondFinalBlockAtOneHeight() {
        ledger.start().save(ledger.transfer(0, 1, 1));
        ledger.ordering().forEach(SimNode::markFaulty);
        SimNode liar = ledger.ordering().getFirst();
        Block fork = Block.after(
                BlockHeader.first(world.genesis()),
                1_000,
                world.wallMillis(),
                AvailabilityCertificate.EMPTY,
                Reservations.FULL);

        assertCaught("two blocks are final at height 1", () -> finalizeByForce(liar, fork));
    }

    @Test
    void finalBlockWithACertificateOneSignatureShort() {
        Answer.Saved saved = ledger.start().save(ledger.transfer(0, 1, 1));
        ledger.ordering().forEach(SimNode::markFaulty);
        SignedHeader real = ledger.checkers().batchOf(saved.receipt()).signedHeader();
        CommitteeSignatures two = world.keys()
                .signedBy(
                        Layer.STORAGE,
                        2,
                        Acknowledgement.held(List.of(real.header().id())));
        var shortOne = new AvailabilityCertificate(
                List.of(real), List.of(), List.of(new AvailabilityCertificate.Group(List.of(0), two)));
        BlockHeader tip = ledger.checkers().chain().tip();
        Block block = Block.after(tip, 1_000, tip.timeMillis() + 1, shortOne, Reservations.FULL);

        assertCaught(
                "without a valid certificate",
                () -> finalizeByForce(ledger.ordering().getFirst(), block));
    }

    @Test
    void finalBlockThatMisstatesTheReservations() {
        ledger.start().save(ledger.transfer(0, 1, 1));
        ledger.ordering().forEach(SimNode::markFaulty);
        BlockHeader tip = ledger.checkers().chain().tip();
        Block block = Block.after(
                tip, 1_000, tip.timeMillis() + 1_000, AvailabilityCertificate.EMPTY, new Reservations(0, List.of(1)));

        assertCaught(
                "misstates the reservations",
                () -> finalizeByForce(ledger.ordering().getFirst(), block));
    }

    /** A millisecond refills 70 units, and the first block has taken all of the spare. */
    @Test
    void finalBlockThatOverdrawsTheSpare() {
        var checker = new KeptReservations(world.genesis());
        Block all = drawingOnTheSpare(BlockHeader.first(world.genesis()), 16, 1024, 16_384_000);
        checker.onFinal(all);
        Block justFits = drawingOnTheSpare(all.header(), 1, 70, 16_384_000);
        checker.onFinal(justFits);

        assertCaught("overdraws", () -> checker.onFinal(drawingOnTheSpare(justFits.header(), 1, 71, 16_385_000)));
    }

    private static Block drawingOnTheSpare(BlockHeader parent, int batches, int work, int deficit) {
        var batch = new SignedHeader(
                new BatchHeader(NodeId.storage(0), 1, work, Hash.ZERO, 0, 0), Signature.of(new byte[Signature.BYTES]));
        var certificate = new AvailabilityCertificate(Collections.nCopies(batches, batch), List.of(), List.of());
        return Block.after(
                parent, parent.view() + 1, parent.timeMillis() + 1, certificate, new Reservations(deficit, List.of()));
    }

    @Test
    void orderedBatchThatCannotBeRebuilt() {
        ledger.start().save(ledger.transfer(0, 1, 1));

        assertCaught("honest disks hold only", () -> ledger.storage().forEach(SimNode::wipe));
    }

    @Test
    void rootThatOthersDoNotSign() {
        Answer.Saved saved = ledger.start().save(ledger.transfer(0, 1, 1));
        SimNode executor = ledger.execution().getFirst();
        Attestation truth = saved.receipt().seal().attestation();
        var lie = new Attestation(truth.height(), truth.block(), truth.timeMillis(), Hash.ZERO, truth.resultsRoot());

        assertCaught(
                "execution:0 vouches for",
                () -> say(
                        executor,
                        new ExecutionMessage.Attested(executor.identity().signed(lie))));
    }

    @Test
    void absenceOfATransferThatRan() {
        Answer.Saved saved = ledger.start().save(ledger.transfer(0, 1, 1));
        world.runFor(2 * TestGenesis.SHORT_TIMING.idWindowMillis());
        SimNode executor = ledger.execution().getFirst();

        assertCaught(
                "expired, but it or its id ran",
                () -> say(executor, new ClientMessage.Absent(executor.identity().signed(new Absence(saved.key())))));
    }

    @Test
    void readBelowTheFloor() {
        world.allowWaitsOf(4000);
        RangeReading old = ledger.start().read(ledger.clientOf(0), LeafRange.of(0));
        Answer.Saved saved = ledger.save(ledger.transfer(0, 1, 1));

        assertCaught(
                "having seen " + saved.height() + " saved",
                () -> ledger.checkers()
                        .answers()
                        .checkReading(ledger.clientOf(0).process(), LeafRange.of(0), saved.height(), old));
    }

    @Test
    void readinessThatComesTooSoon() {
        ledger.start().save(ledger.transfer(0, 1, 1));
        world.runFor(2_000);
        SimNode node = ledger.storage().getFirst();
        // A machine with no status of its own is taken to be ready at height 0.
        node.wrap(_ -> (_, _, _) -> new Mute());

        assertCaught("storage:0 is ready at height 0", () -> {
            node.wipe();
            world.runFor(1_000);
        });
    }

    @Test
    void blameOfAnHonestNode() {
        assertCaught(
                "blames honest storage:1",
                () -> ledger.execution().getFirst().monitor().blame(NodeId.storage(1), Fault.BAD_PIECE));
    }

    @Test
    void blameOfAReclaimedNodeOnceItsLiesHaveBeenChecked() {
        ledger.start().save(ledger.transfer(0, 1, 1));
        SimNode seat = world.node(NodeId.storage(1));
        SimNode accuser = world.node(NodeId.execution(1));
        seat.markFaulty();
        say(seat, new StorageMessage.Pieces(Hash.ZERO, List.of()));
        world.runFor(100);
        seat.reclaim();

        accuser.monitor().blame(seat.id(), Fault.UNEXPECTED_MESSAGE);
        assertCaught("blames honest storage:1", () -> accuser.monitor().blame(seat.id(), Fault.BAD_PIECE));

        world.runFor(2000);
        say(seat, new StorageMessage.Pieces(Hash.ZERO, List.of()));
        world.runFor(100);
        assertCaught("blames honest storage:1", () -> accuser.monitor().blame(seat.id(), Fault.BAD_PIECE));
        assertCaught("blames honest storage:1", () -> accuser.monitor().blame(seat.id(), Fault.BAD_CODING));
        assertCaught("blames honest storage:1", () -> accuser.monitor().blame(seat.id(), Fault.UNEXPECTED_MESSAGE));
    }

    /** B1300. */
    @Test
    void aSecondProposalIsExcusedOnlyIfALiarHadTheSeat() {
        SimNode leader = ledger.ordering().getFirst();
        var pastLies = new PastLies(world::verifier);
        LongFunction<Signed<Vote>> proposeAt = millis -> {
            Block block = Block.after(
                    BlockHeader.first(world.genesis()), 1, millis, AvailabilityCertificate.EMPTY, Reservations.FULL);
            Signed<Vote> vote = leader.identity().signed(Vote.toNotarize(1, block.digest()));
            pastLies.sent(leader, List.of(), new OrderingMessage.Proposal(block, vote));
            return vote;
        };
        Signed<Vote> first = proposeAt.apply(world.wallMillis() + 1);
        Signed<Vote> owners = proposeAt.apply(world.wallMillis() + 2);
        leader.markFaulty();
        Signed<Vote> liars = proposeAt.apply(world.wallMillis() + 3);

        assertThat(pastLies.explain(new Evidence.ConflictingVotes(first, liars)))
                .isTrue();
        assertThat(pastLies.explain(new Evidence.ConflictingVotes(liars, first)))
                .isTrue();
        assertThat(pastLies.explain(new Evidence.ConflictingVotes(first, owners)))
                .isFalse();
    }

    @Test
    void blameOfAnHonestMember() {
        assertCaught(
                "blames honest member:1",
                () -> ledger.execution().getFirst().monitor().blame(new ClientId(1, 0), Fault.BAD_CODING));
    }

    private void finalizeByForce(SimNode liar, Block block) {
        long view = block.header().view();
        Vote last = Vote.toFinalize(view, block.digest());
        say(liar, new OrderingMessage.Proposal(block, liar.identity().signed(Vote.toNotarize(view, block.digest()))));
        say(
                liar,
                new OrderingMessage.Certified(
                        new VoteCertificate(last, world.keys().quorum(Layer.ORDERING, last))));
    }

    private void castSynced(SimNode orderer, Vote vote) {
        Signed<Vote> signed = orderer.identity().signed(vote);
        orderer.disk().tamper(new Writes().put(vote.encode(), signed.encode()));
        say(orderer, new OrderingMessage.Cast(signed));
    }

    private static void say(SimNode node, Message message) {
        node.send(NodeId.execution(1), message);
    }

    private static void assertCaught(String problem, Runnable misbehaviour) {
        assertThatThrownBy(misbehaviour::run).isInstanceOf(Violation.class).hasMessageContaining(problem);
    }

    private static NodeFactory neverSyncing(NodeFactory honest) {
        return (identity, host, disk) -> honest.create(identity, host, new DiskWithOddSync(disk, disk::write));
    }

    private record Mute() implements Machine {
        @Override
        public void start() {}

        @Override
        public void receive(Peer sender, Message message) {}
    }
}
