package granary.ordering.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.ordering.OrderingNode;
import granary.ordering.chain.OrderingTable;
import granary.ordering.vote.FinalitySurvey;
import granary.ordering.vote.JointRecovery;
import granary.ordering.vote.JointRecovery.Plan;
import granary.ordering.vote.JointRecovery.Report;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.ChainSegment;
import granary.protocol.chain.Reservations;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ChainMessage.Ancestors;
import granary.protocol.message.ChainMessage.AncestorsRequest;
import granary.protocol.message.OperatorMessage.LastFinal;
import granary.protocol.message.OrderingMessage;
import granary.protocol.port.VoteMark.Stamp;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimConditions;
import granary.testbed.sim.SimDisk;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testkit.Slow;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Too many orderers lose their disks at once, and their operators recover together. Nobody lies here. */
@Slow
class RestoreFromBackupsTest {
    private enum Executors {
        INTACT,
        WIPED
    }

    private enum Finalized {
        NEVER,
        WITHOUT_THE_SURVIVOR
    }

    @ParameterizedTest(name = "the fence is forced: {0}")
    @CsvSource({"true", "false"})
    void fewerThanAThirdRecoverUnaidedAndMayNotRecoverJointly(boolean fenced) {
        Cluster cluster = withDisksRestored(2, fenced);

        cluster.awaitProgress();

        assertThat(recoverJointly(cluster)).isInstanceOf(Plan.Refused.class);
    }

    @ParameterizedTest(name = "{0} of 7 disks are lost, and the fence is forced: {1}")
    @CsvSource({"3, true", "3, false", "4, true", "4, false"})
    void moreThanAThirdWaitForTheirOperatorsAndThenLoseNoBlock(int lostDisks, boolean fenced) {
        Cluster cluster = withDisksRestored(lostDisks, fenced);
        int height = cluster.chain().size();
        cluster.world.runFor(20_000);
        assertThat(cluster.chain()).hasSize(height);

        recoverJointly(cluster);

        assertGoesOnWithItsWholeChain(cluster);
    }

    /** The five may have finalized a block that the other two never saw, but the other layers saw none either. */
    @Test
    void orderingGoesOnOnceTwoThirdsOfTheDisksAreRestored() {
        Cluster cluster = withDisksRestored(5, false);

        assertThat(recoverJointly(cluster)).isInstanceOf(Plan.Refused.class);
        recoverAfterSurvey(cluster, Executors.INTACT);

        cluster.awaitProgress();
        assertGoesOnWithItsWholeChain(cluster);
    }

    /** A reboot has emptied the marks' folders. */
    @Test
    void orderingGoesOnOnceTwoThirdsOfTheVoteMarksAreLost() {
        Cluster cluster = withDisksRestored(0, false);
        cluster.orderers().forEach(SimNode::crash);
        cluster.orderers().subList(0, 5).forEach(node -> node.voteMark().replace(null));
        assertThat(recoverAfterSurvey(cluster, Executors.WIPED)).isInstanceOf(Plan.Refused.class);

        recoverAfterSurvey(cluster, Executors.INTACT);

        assertGoesOnWithItsWholeChain(cluster);
    }

    @Test
    void theBlocksSinceEveryBackupComeFromTheExecutors() {
        var cluster = new Cluster(1, 7);
        List<SimDisk.Copy> backups =
                cluster.orderers().stream().map(node -> node.disk().copy()).toList();
        cluster.awaitProgress();
        for (SimNode node : cluster.orderers()) {
            node.replaceDisk(backups.get(node.id().index()));
            node.voteMark().replace(null);
        }

        recoverAfterSurvey(cluster, Executors.INTACT);

        assertGoesOnWithItsWholeChain(cluster);
    }

    /** The liar answers first, with blocks that have a true finalization and are not of this chain. */
    @Test
    void anExecutorCannotSlipAnotherBranchIntoTheChain() {
        var cluster = new Cluster(1, 4);
        cluster.world.allowWaitsOf(10_000);
        cluster.world.runFor(5000);
        cluster.orderers().forEach(SimNode::wipe);
        ScriptedMachine liar = cluster.executor(1);
        liar.on(AncestorsRequest.class, (orderer, request) -> {
            BlockHeader parent = cluster.checkers.chain().header(request.throughHeight() - 1);
            Block rival = Block.after(
                    parent,
                    parent.view() + 1,
                    parent.timeMillis() + 1,
                    AvailabilityCertificate.EMPTY,
                    Reservations.FULL);
            Vote vote = Vote.toFinalize(rival.header().view(), rival.digest());
            var finalization = new VoteCertificate(vote, cluster.world.keys().quorum(Layer.ORDERING, vote));
            liar.send(orderer, new Ancestors(new ChainSegment(List.of(rival), List.of(), finalization)));
        });

        recoverAfterSurvey(cluster, Executors.INTACT);

        assertGoesOnWithItsWholeChain(cluster);
        assertThat(liar.received(AncestorsRequest.class)).isNotEmpty();
    }

    @Test
    void orderingGoesOnOnceEveryCopyOfAFinalBlockIsLost() {
        Cluster cluster = new Cluster(1, 7);
        cluster.awaitProgress();
        cluster.orderers().forEach(SimNode::wipe);

        recoverAfterSurvey(cluster, Executors.INTACT);

        assertGoesOnWithItsWholeChain(cluster);
    }

    /** The survivor holds the notarization, so no leader may build on an earlier block until it is deleted. */
    @Test
    void orderingGoesOnOnceEveryCopyOfANotarizedBlockIsLost() {
        Cluster cluster = withANotarizedBlockLost();

        recoverAfterSurvey(cluster, Executors.INTACT);

        cluster.awaitProgress();
        assertGoesOnWithItsWholeChain(cluster);
    }

    @Test
    void aNotarizedBlockIsNotGivenUpIfTheExecutorsMayHaveSealedIt() {
        Cluster cluster = withANotarizedBlockLost();

        assertThat(recoverAfterSurvey(cluster, Executors.WIPED)).isInstanceOf(Plan.Refused.class);
    }

    /** The survivor hears of the notarization, but of neither the block nor its finalization. */
    @Test
    void aNotarizedBlockIsNotGivenUpIfTheExecutorsHaveSeenItFinal() {
        Cluster cluster = withANotarizedBlockLost(Finalized.WITHOUT_THE_SURVIVOR);

        recoverAfterSurvey(cluster, Executors.INTACT);

        assertGoesOnWithItsWholeChain(cluster);
    }

    @Test
    void goingBackCanBeBegunAgainAfterOnlySomeOperatorsHaveDoneIt() {
        Cluster cluster = withANotarizedBlockLost();
        List<Report> reports = stopAndReport(cluster);
        var plan = (Plan.FenceThrough)
                JointRecovery.plan(cluster.world.keys().verifier(), reports, survey(cluster, Executors.INTACT));
        fence(cluster, cluster.orderer(3).id(), plan);

        recoverAfterSurvey(cluster, Executors.INTACT);

        assertGoesOnWithItsWholeChain(cluster);
    }

    /**
     * At least two thirds of the disks are lost at a random moment on a rough network. In half of the runs the other
     * orderers have been cut off, so that the last blocks are on no disk of theirs.
     */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void withASurveyNoBlockThatWasSeenIsLostWheneverTheDisksAre(long seed) {
        var cluster = new Cluster(seed, seed % 2 == 0 ? 4 : 7);
        SimWorld world = cluster.world;
        // The follower has covered its start only once a quorum has answered its second question.
        world.runFor(1000);
        world.allowWaitsOf(30_000);
        world.setConditions(SimConditions.ROUGH);
        cluster.startLoad();
        List<SimNode> nodes = new ArrayList<>(cluster.orderers());
        Collections.shuffle(nodes, world.random());
        List<SimNode> lost = nodes.subList(
                0, world.random().nextInt(world.genesis().ordering().quorum(), nodes.size()));
        List<SimDisk.Copy> backups =
                lost.stream().map(node -> node.disk().copy()).toList();
        cluster.awaitProgress();
        boolean cutOff = seed % 4 >= 2;
        SimNetwork.Rule isolation =
                world.links().isolate(cutOff ? nodes.subList(lost.size(), nodes.size()) : List.of());
        cluster.awaitProgress();
        world.runFor(world.random().nextInt(1500));

        lost.forEach(SimNode::cutPower);
        world.runFor(5000);
        for (int i = 0; i < lost.size(); i++) {
            lost.get(i).replaceDisk(world.random().nextBoolean() ? backups.get(i) : SimDisk.Copy.EMPTY);
            lost.get(i).start();
        }
        isolation.lift();
        world.runFor(world.random().nextInt(3000));
        Plan plan = recoverAfterSurvey(cluster, Executors.INTACT);

        assertThat(plan).isInstanceOf(Plan.FenceThrough.class);
        assertGoesOnWithItsWholeChain(cluster);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void noFinalBlockIsLostWheneverAPowerCutTakesEveryMark(long seed) {
        var cluster = new Cluster(seed, seed % 2 == 0 ? 4 : 7);
        SimWorld world = cluster.world;
        world.allowWaitsOf(30_000);
        world.setConditions(SimConditions.ROUGH);
        cluster.startLoad();
        world.runFor(world.random().nextInt(3000));
        cluster.orderers().forEach(SimNode::cutPower);
        cluster.orderers().forEach(node -> node.voteMark().replace(null));

        recoverAfterSurvey(cluster, Executors.INTACT);

        assertGoesOnWithItsWholeChain(cluster);
    }

    @Test
    void recoveryNeedsOneReportFromEveryOrderer() {
        Cluster cluster = withDisksRestored(3, false);
        List<Report> reports = new ArrayList<>(stopAndReport(cluster));
        var orderers = cluster.world.genesis().ordering();

        reports.removeLast();
        assertThat(JointRecovery.plan(orderers, reports)).isInstanceOf(Plan.Refused.class);
        reports.add(reports.getLast());
        assertThat(JointRecovery.plan(orderers, reports)).isInstanceOf(Plan.Refused.class);
    }

    /** The command accepts only a report that describes the disk, so this one must not describe it twice. */
    @Test
    void reportOfOneRecoveryDoesNotFitTheSameBackupAfterIt() {
        Cluster cluster = withDisksRestored(3, false);
        SimNode node = cluster.orderer(0);
        Report spent = stopAndReport(cluster).getFirst();
        SimDisk.Copy backup = node.disk().copy();
        recoverJointly(cluster);
        cluster.awaitProgress();

        node.replaceDisk(backup);

        assertThat(reportOn(cluster, node)).isNotEqualTo(spent);
    }

    /** One operator is sent stale reports, and so fences too low. The views differ, and the operators begin again. */
    @Test
    void ordererThatWasFencedByAnAbandonedRecoveryDoesNotPassForWhole() {
        var cluster = new Cluster(1, 7);
        cluster.awaitProgress();
        cluster.world.runFor(500);
        List<SimNode> lost = cluster.orderers().subList(0, 3);
        // A start syncs the last finalization, so the backups hold a final block of the highest view.
        lost.forEach(SimNode::restart);
        cluster.awaitReady(lost);
        List<Report> reports = new ArrayList<>(stopAndReport(cluster));
        List<SimDisk.Copy> backups =
                lost.stream().map(node -> node.disk().copy()).toList();
        cluster.orderers().forEach(SimNode::start);
        cluster.awaitProgress();
        cluster.orderers().forEach(SimNode::crash);
        for (int i = 0; i < lost.size(); i++) {
            lost.get(i).replaceDisk(backups.get(i));
            reports.set(i, reportOn(cluster, lost.get(i)));
        }
        var tooLow =
                (Plan.FenceThrough) JointRecovery.plan(cluster.world.genesis().ordering(), reports);

        fence(cluster, lost.getFirst().id(), tooLow);

        assertThat(recoverJointly(cluster)).isInstanceOf(Plan.FenceThrough.class);
        assertGoesOnWithItsWholeChain(cluster);
    }

    /** Only one disk is lost this time. Its operator uses the others' reports from an earlier recovery. */
    @Test
    void ordererThatWasFencedByAnAbandonedRecoveryTakesANewFenceIfAQuorumIsWhole() {
        Cluster cluster = withDisksRestored(3, false);
        var genesis = cluster.world.genesis();
        SimNode node = cluster.orderer(0);
        List<Report> reports = new ArrayList<>(stopAndReport(cluster));
        recoverJointly(cluster);
        assertGoesOnWithItsWholeChain(cluster);
        // No peer hears the votes that it will forget, so none can show them to it.
        SimNetwork.Rule unheard = cluster.world.links().drop(sent -> sent.from().equals(node));
        SimDisk.Copy backup = node.disk().copy();
        cluster.awaitProgress();
        cluster.world.runFor(5000);
        long forgottenView = stopAndReport(cluster).getFirst().certifiedView();
        unheard.lift();
        node.replaceDisk(backup);
        reports.set(0, reportOn(cluster, node));
        fence(cluster, node.id(), (Plan.FenceThrough) JointRecovery.plan(genesis.ordering(), reports));

        var refused = (Plan.Refused) JointRecovery.plan(genesis.ordering(), stopAndReport(cluster));
        if (refused.reason().contains("Run 'node fence' on " + List.of(node.id()))) {
            node.disk().tamper(OrderingNode.forceFence(genesis, node.id()));
        }
        cluster.orderers().forEach(SimNode::start);
        cluster.awaitReady(cluster.orderers());

        assertThat(OrderingTable.FENCE.number(node.disk().inspect())).isGreaterThanOrEqualTo(forgottenView);
    }

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("sweep.seeds", 30));
    }

    /**
     * The disks are lost at a random moment on a rough network, twice over. As few survivors as will do have been in the
     * quorum, and the rest are cut off, so that the last blocks may be on one disk alone.
     */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void noFinalBlockIsLostWheneverTheDisksAre(long seed) {
        var cluster = new Cluster(seed, seed % 2 == 0 ? 4 : 7);
        SimWorld world = cluster.world;
        world.allowWaitsOf(30_000);
        world.setConditions(SimConditions.ROUGH);
        int faults = world.genesis().ordering().faults();
        for (int round = 0; round < 2; round++) {
            cluster.startLoad();
            List<SimNode> nodes = new ArrayList<>(cluster.orderers());
            Collections.shuffle(nodes, world.random());
            List<SimNode> lost = nodes.subList(0, world.random().nextInt(faults + 1, 2 * faults + 1));
            List<SimDisk.Copy> backups =
                    lost.stream().map(node -> node.disk().copy()).toList();
            cluster.awaitProgress();
            SimNetwork.Rule isolation = world.links().isolate(nodes.subList(2 * faults + 1, nodes.size()));
            cluster.awaitProgress();
            world.runFor(world.random().nextInt(1500));

            boolean allAtOnce = world.random().nextBoolean();
            (allAtOnce ? nodes : lost).forEach(SimNode::cutPower);
            for (int i = 0; i < lost.size(); i++) {
                lost.get(i).replaceDisk(world.random().nextBoolean() ? backups.get(i) : SimDisk.Copy.EMPTY);
                lost.get(i).voteMark().replace(null);
            }
            if (!allAtOnce) {
                lost.forEach(SimNode::start);
                world.runFor(world.random().nextInt(3000));
            }
            isolation.lift();

            assertThat(recoverJointly(cluster)).isInstanceOf(Plan.FenceThrough.class);
            assertGoesOnWithItsWholeChain(cluster);
        }
    }

    private static Cluster withANotarizedBlockLost() {
        return withANotarizedBlockLost(Finalized.NEVER);
    }

    private static Cluster withANotarizedBlockLost(Finalized finalized) {
        Cluster cluster = new Cluster(1, 4);
        cluster.awaitProgress();
        cluster.world.runFor(500);
        SimNode survivor = cluster.orderer(3);
        SimNetwork.Rule losses = cluster.world.links().drop(sent -> switch (sent.message()) {
            case OrderingMessage.Cast(var vote) ->
                vote.statement().choice() == Vote.Choice.FINALIZE
                        && (finalized == Finalized.NEVER || sent.to().equals(survivor));
            case OrderingMessage.Certified(var certificate)
            when finalized != Finalized.NEVER ->
                certificate.vote().choice() == Vote.Choice.FINALIZE && sent.to().equals(survivor);
            case OrderingMessage.History _
            when finalized != Finalized.NEVER -> sent.to().equals(survivor);
            case OrderingMessage.Proposal _, OrderingMessage.BlockBody _ ->
                sent.to().equals(survivor);
            default -> false;
        });
        cluster.world.runFor(5000);
        cluster.orderers().subList(0, 3).forEach(SimNode::wipe);
        cluster.world.runFor(1000);
        losses.lift();
        return cluster;
    }

    private static Cluster withDisksRestored(int lostDisks, boolean fenced) {
        var cluster = new Cluster(1, 7);
        cluster.startLoad();
        cluster.world.runFor(1000);
        List<SimNode> lost = cluster.orderers().subList(0, lostDisks);
        List<SimDisk.Copy> backups =
                lost.stream().map(node -> node.disk().copy()).toList();
        cluster.world.runFor(2000);
        lost.forEach(SimNode::crash);
        cluster.stopLoad();

        for (int i = 0; i < lostDisks; i++) {
            SimNode node = lost.get(i);
            node.replaceDisk(backups.get(i));
            if (fenced) {
                node.disk().tamper(OrderingNode.forceFence(cluster.world.genesis(), node.id()));
            }
            node.start();
            cluster.world.runFor(5000);
        }
        cluster.world.allowWaitsOf(120_000);
        return cluster;
    }

    private static List<Report> stopAndReport(Cluster cluster) {
        cluster.orderers().forEach(SimNode::cutPower);
        cluster.world.runFor(5000);
        return cluster.orderers().stream().map(node -> reportOn(cluster, node)).toList();
    }

    /** Like the command, this gives an orderer that has no vote mark a random one. */
    private static Report reportOn(Cluster cluster, SimNode node) {
        Stamp marked = Objects.requireNonNullElseGet(node.voteMark().stamp(), () -> freshStamp(cluster));
        node.voteMark().replace(marked);
        return Report.of(cluster.world.genesis(), node.id(), node.disk().inspect(), marked);
    }

    /** The cluster's one follower stands for every executor's log, and from now on the executors serve it. */
    private static FinalitySurvey survey(Cluster cluster, Executors executors) {
        ChainSegment base = cluster.segments().reversed().stream()
                .filter(segment -> segment.bridge().isEmpty())
                .map(segment ->
                        new ChainSegment(List.of(segment.blocks().getLast()), List.of(), segment.finalization()))
                .findFirst()
                .orElse(null);
        BlockHeader end = base == null ? BlockHeader.first(cluster.world.genesis()) : base.last();
        var answers = new TreeMap<NodeId, LastFinal>();
        for (NodeId id : cluster.world.genesis().execution().nodes()) {
            answers.put(id, new LastFinal(0, end.height(), end.digest(), executors == Executors.INTACT));
            ScriptedMachine executor = cluster.executor(id.index());
            executor.on(AncestorsRequest.class, (orderer, request) -> executor.send(orderer, logged(cluster, request)));
        }
        return new FinalitySurvey(answers, base);
    }

    private static Ancestors logged(Cluster cluster, AncestorsRequest request) {
        int through = Math.toIntExact(request.throughHeight());
        ChainSegment proof = cluster.segments().stream()
                .filter(segment -> segment.last().height() >= through)
                .findFirst()
                .orElseThrow();
        return new Ancestors(new ChainSegment(
                cluster.chain().subList(Math.max(0, through - 64), through),
                proof.finalized().height() == through ? List.of() : List.of(proof.finalized()),
                proof.finalization()));
    }

    private static void fence(Cluster cluster, NodeId id, Plan.FenceThrough plan) {
        Stamp fresh = freshStamp(cluster);
        SimNode node = cluster.world.node(id);
        node.disk()
                .tamper(JointRecovery.writes(
                        cluster.world.genesis(), id, node.disk().inspect(), plan, fresh));
        node.voteMark().replace(fresh);
    }

    private static Stamp freshStamp(Cluster cluster) {
        return JointRecovery.freshStamp(cluster.world.random());
    }

    /** Does what the manual tells the operators to do, and starts the orderers again whatever the plan is. */
    private static Plan recoverJointly(Cluster cluster) {
        List<Report> reports = stopAndReport(cluster);
        return carryOut(
                cluster, reports, JointRecovery.plan(cluster.world.genesis().ordering(), reports));
    }

    private static Plan recoverAfterSurvey(Cluster cluster, Executors executors) {
        List<Report> reports = stopAndReport(cluster);
        return carryOut(
                cluster,
                reports,
                JointRecovery.plan(cluster.world.keys().verifier(), reports, survey(cluster, executors)));
    }

    private static Plan carryOut(Cluster cluster, List<Report> reports, Plan plan) {
        if (plan instanceof Plan.FenceThrough fence) {
            List<NodeId> lost =
                    reports.stream().filter(fence::changes).map(Report::node).toList();
            if (fence.survey() != null) {
                ChainSegment base = fence.survey().base();
                cluster.checkers.onGoingBack(base == null ? 0 : base.last().height());
            } else {
                cluster.checkers.onJointRecovery(lost, fence.view());
            }
            lost.forEach(id -> fence(cluster, id, fence));
        }
        cluster.orderers().forEach(SimNode::start);
        return plan;
    }

    private static void assertGoesOnWithItsWholeChain(Cluster cluster) {
        cluster.awaitProgress();
        cluster.awaitReady(cluster.orderers());
        cluster.stopLoad();
        cluster.orderers().forEach(cluster::assertHoldsWholeChain);
    }
}
