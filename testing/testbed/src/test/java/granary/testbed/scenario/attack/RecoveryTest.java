package granary.testbed.scenario.attack;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.Answer;
import granary.execution.archive.GivenUpBlocks;
import granary.execution.chain.LogTable;
import granary.member.charter.AmendmentDraft;
import granary.member.charter.RecoveryDraft;
import granary.ordering.chain.OrderingTable;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.charter.Amendment;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.ExecutionMessage;
import granary.protocol.message.MembershipMessage.Notice;
import granary.protocol.message.NodeStatus;
import granary.protocol.message.OperatorMessage.StopRequest;
import granary.protocol.port.DiskHeader;
import granary.protocol.port.Writes;
import granary.protocol.recovery.Adoption;
import granary.protocol.recovery.RecoveryPlan;
import granary.protocol.recovery.Stop;
import granary.protocol.state.Outcome;
import granary.testbed.byzantine.ordering.ForkingOrdering;
import granary.testbed.byzantine.ordering.ForkingOrdering.Branch;
import granary.testbed.byzantine.ordering.ForkingOrdering.Growth;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimAmendment;
import granary.testbed.sim.SimDisk;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.SimRecovery;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Members end an epoch whose orderers cannot. The checkers take the chain from what is attested, and hold orderers to all their votes. */
class RecoveryTest {
    private final Simulation ledger = Simulation.small(1);
    private final SimWorld world = ledger.world();
    private final List<NodeId> executors = world.genesis().execution().nodes();
    private final long savedHeight;

    RecoveryTest() {
        ledger.checkers().chain().allowRecoveries();
        world.allowWaitsOf(30_000);
        savedHeight = ledger.save(ledger.transfer(0, 1, 5)).height();
    }

    @Test
    void orderersThatNeverStoppedDropTheirLaterBlocksAndRaiseNoAlarm() {
        var recovery = new SimRecovery(world, 1);
        RecoveryPlan plan = recovery.gather(false).orElseThrow();
        CompletableFuture<Answer> waiting = ledger.submit(ledger.transfer(3, 4, 1), Simulation.TIMEOUT_MILLIS);
        world.runFor(4000);
        assertThat(waiting).isNotDone();
        assertThat(ledger.ordering())
                .allMatch(orderer -> orderer.height() > plan.adoption().block().height());
        assertThat(ledger.execution())
                .allMatch(executor -> executor.status().detail().contains("members have stopped"));

        recovery.enact(plan);

        assertThat(ledger.await(waiting)).isInstanceOf(Answer.Saved.class);
        assertGoesOn();
        assertThat(world.nodes()).noneMatch(node -> node.monitor().counts().containsKey("alarm.fork"));
        assertThat(ledger.storage())
                .as("holders that followed the whole chain again")
                .noneMatch(holder -> holder.monitor().counts().containsKey("losses"));
    }

    @ParameterizedTest(name = "{0} ms into each step")
    @ValueSource(ints = {0, 1, 2, 3, 5, 8, 13, 30})
    void everyNodeMayLosePowerAtEachStep(int millis) {
        wipeOrdering();
        var recovery = new SimRecovery(world, 1);
        world.runFor(1000);
        recovery.ask();
        losePowerAfter(millis);
        RecoveryPlan plan = recovery.gather(false).orElseThrow();
        losePowerAfter(millis);
        recovery.submit(plan, executors);
        losePowerAfter(millis);
        assertThat(recovery.enact(plan)).isEqualTo(plan.adoption().block());
        losePowerAfter(millis);

        assertGoesOn();
    }

    @Test
    void aLaterRoundShutsOutThePlanOfAnEarlierOneEvenAfterALossOfPower() {
        wipeOrdering();
        var first = new SimRecovery(world, 1);
        RecoveryPlan overtaken = first.gather(false).orElseThrow();
        var second = new SimRecovery(world, 2);
        RecoveryPlan plan = second.gather(false).orElseThrow();
        losePowerAfter(0);

        first.submit(overtaken, executors);
        world.runFor(2000);

        assertThat(first.hasEnded()).isFalse();
        assertThat(second.enact(plan)).isNotEqualTo(overtaken.adoption().block());
        assertGoesOn();
    }

    @ParameterizedTest(name = "echoed by {0}")
    @ValueSource(ints = {2, 3})
    void aLaterRoundRepeatsABlockThatMayHaveAHandover(int echoers) {
        wipeOrdering();
        var first = new SimRecovery(world, 1);
        RecoveryPlan echoed = first.gather(false).orElseThrow();
        hideEchoesOfRound(1);
        first.submit(echoed, executors.subList(0, echoers));
        losePowerAfter(500);
        ledger.execution().getFirst().crash();

        assertThat(new SimRecovery(world, 2).carryOut(false))
                .isEqualTo(echoed.adoption().block());
        assertGoesOn();
    }

    /** That block lists no nonces, so it takes a second recovery to clear the orderers. */
    @Test
    void anOpeningBlockThatOrderersFinalizedIsEnactedFirst() {
        hideEchoesOfRound(0);
        SimAmendment pending = ledger.replacing(List.of(NodeId.storage(1))).begin();
        world.allowWaitsOf(90_000);
        world.pollUntil(
                () -> "the opening block",
                () -> ledger.ordering().getFirst().status().detail().contains("opening block is final"));
        wipeOrdering();

        new SimRecovery(world, 1).carryOut(false);

        assertThat(pending.isEnacted()).isTrue();
        new SimRecovery(world, 1).carryOut(false);
        assertGoesOn();
    }

    @Test
    void aPendingAmendmentThatWasNotOrderedLapses() {
        wipeOrdering();
        SimAmendment pending =
                new SimAmendment(world).expel(NodeId.execution(1)).begin();
        world.runFor(2000);

        new SimRecovery(world, 1).carryOut(false);

        assertGoesOn();
        assertThat(pending.isEnacted()).isFalse();
        assertThat(world.epoch().number()).isOne();
    }

    @Test
    void aSecondWipeVoidsTheNoncesAndNeedsASecondRecovery() {
        wipeOrdering();
        var first = new SimRecovery(world, 1);
        RecoveryPlan plan = first.gather(false).orElseThrow();
        wipeOrdering();
        Block opening = first.enact(plan);
        world.runFor(5000);
        assertThat(ledger.ordering())
                .allMatch(orderer -> orderer.status().detail().contains("disk was lost"));

        assertThat(new SimRecovery(world, 1).carryOut(false).header().parent()).isEqualTo(opening.digest());
        assertGoesOn();
    }

    @Test
    void aCopyOfADiskWithAListedNonceClearsNothing() {
        wipeOrdering();
        var recovery = new SimRecovery(world, 1);
        RecoveryPlan plan = recovery.gather(false).orElseThrow();
        List<SimDisk.Copy> copies =
                ledger.ordering().stream().map(orderer -> orderer.disk().copy()).toList();
        recovery.enact(plan);
        assertGoesOn();

        ledger.ordering()
                .forEach(orderer -> orderer.rollBack(copies.get(orderer.id().index())));
        losePowerAfter(3000);

        assertThat(ledger.ordering())
                .allMatch(orderer -> orderer.status().detail().contains("disk was lost"));
    }

    @Test
    void itWorksInALaterEpochWithAVacantSeatAndAnAmendmentCanFollow() {
        world.allowWaitsOf(90_000);
        ledger.replacing(List.of(NodeId.ordering(0), NodeId.ordering(4)))
                .expel(NodeId.ordering(3))
                .enact();
        world.runFor(2000);
        ledger.ordering().subList(0, 2).forEach(SimNode::wipe);

        new SimRecovery(world, 1).carryOut(false);
        new SimAmendment(world).enact();

        assertGoesOn();
        assertThat(world.epoch().number()).isEqualTo(3);
    }

    @Test
    void aBackupWithBlocksThatWereGivenUpIsAnOldDiskLikeAnyOther() {
        var recovery = new SimRecovery(world, 1);
        RecoveryPlan plan = recovery.gather(false).orElseThrow();
        world.runFor(4000);
        SimNode restored = ledger.ordering().getFirst();
        SimDisk.Copy backup = restored.disk().copy();
        Block opening = recovery.enact(plan);
        assertGoesOn();

        restored.rollBack(backup);
        ledger.awaitReady();

        assertThat(OrderingTable.FINAL_BLOCKS.all(restored.disk().inspect(), Block::read))
                .contains(opening)
                .noneMatch(block ->
                        block.height() >= opening.height() && block.header().epoch() == 0);
    }

    @Test
    void anOrdererThatGaveNoNonceTakesAFenceInTheNewEpoch() {
        wipeOrdering();
        SimNode late = ledger.ordering().getLast();
        late.crash();

        new SimRecovery(world, 1).carryOut(false);

        assertGoesOn();
        assertThat(late.monitor().metric("fence")).isGreaterThan(world.epoch().openingView());
    }

    @Test
    void aTipThatIsDatedInTheFutureIsNotTheBase() {
        ledger.takeOverOrdering(new Growth(_ -> true, 1, 3_600_000));
        world.runFor(2000);

        Block opening = replacingAllOrderers().carryOut(false);

        assertThat(opening.header().timeMillis()).isLessThan(world.wallMillis());
        assertGoesOn();
    }

    @Test
    void anEvenSplitMustBeForcedAndGoesBackToWhereTheBranchesPart() {
        ForkingOrdering ordering = ledger.takeOverOrdering(Growth.LAWFUL);
        Branch first = ordering.branches().getFirst();
        BlockHeader shared = first.tip();
        Branch rival = ordering.fork(first, shared.height(), Growth.LAWFUL);
        executors.subList(0, 2).forEach(executor -> ordering.show(executor, rival));
        SimNetwork.Rule apart = world.links()
                .drop(sent -> sent.from().isIn(Layer.EXECUTION)
                        && sent.to().isIn(Layer.EXECUTION)
                        && sent.carries(ChainMessage.class));
        world.runFor(5000);
        apart.lift();
        SimRecovery recovery = replacingAllOrderers();

        assertThat(recovery.gather(false)).isEmpty();
        assertThat(recovery.lack()).contains("one branch");
        assertThat(recovery.carryOut(true).header().parent()).isEqualTo(shared.digest());
        assertGoesOn();
    }

    @Test
    void evenAForcedPlanGivesUpNothingThatAReporterKnowsToBeConfirmed() {
        SimNode behind = ledger.execution().getFirst();
        SimNetwork.Rule starved =
                world.links().drop(sent -> sent.to().equals(behind) && sent.carries(ChainMessage.class));
        world.links()
                .drop(sent -> sent.to().equals(behind)
                        && sent.carries(ExecutionMessage.class)
                        && world.epoch().number() == 0);
        long height = ledger.save(ledger.transfer(3, 4, 1)).height();
        wipeOrdering();
        ledger.execution().getLast().crash();
        var recovery = new SimRecovery(world, 1);

        assertThat(recovery.gather(true)).isEmpty();
        starved.lift();

        assertThat(recovery.carryOut(false).height()).isGreaterThan(height);
        assertGoesOn();
    }

    /** B2500. */
    @Test
    void aForcedPlanKeepsTheCheckpointOfAnExecutorThatLacksItsBlock() {
        NodeId upgraded = upgradeWithoutTheChain(1).getFirst();
        var recovery = new SimRecovery(world, 1);

        assertThat(recovery.gather(true)).isEmpty();
        assertThat(recovery.planner().claims()).contains("[" + upgraded + "]: block ");
    }

    /** B2500. */
    @Test
    void aPlanCanBeForcedOnACheckpointThatEnoughExecutorsShare() {
        upgradeWithoutTheChain(4);
        ledger.execution().forEach(SimNode::crash);
        SimDisk.Copy shared = ledger.execution().getFirst().disk().copy();
        for (SimNode executor : ledger.execution()) {
            executor.replaceDisk(shared);
            executor.disk().tamper(DiskHeader.of(world.epoch(), executor.id()));
        }
        ledger.start();
        var recovery = new SimRecovery(world, 1);

        assertThat(recovery.gather(false)).isEmpty();
        assertThat(recovery.carryOut(true).height()).isGreaterThan(savedHeight);
        ledger.save(ledger.transfer(2, 1, 7));
        assertThat(ledger.balance(1)).isEqualTo(TestGenesis.OPENING_BALANCE + 12);
    }

    /** B2501. */
    @Test
    void noPlanGivesUpTheOldChainAndOneOrderersBackupBringsItAllBack() {
        world.runFor(3000);
        long lastSaved = ledger.save(ledger.transfer(2, 3, 1)).height();
        world.runFor(1000);
        SimNode backedUp = ledger.ordering().getFirst();
        backedUp.disk().writeBack();
        ledger.ordering().forEach(SimNode::crash);
        SimDisk.Copy backup = backedUp.disk().copy();
        world.runFor(2000);
        ledger.execution().forEach(SimNode::crash);
        ledger.execution().forEach(RecoveryTest::removeLogAndMark);
        wipeOrdering();
        ledger.start();
        assertThat(new SimRecovery(world, 1).gather(false)).isEmpty();

        backedUp.rollBack(backup);
        ledger.start();
        world.runFor(10_000);

        assertThat(new SimRecovery(world, 2).carryOut(true).height()).isGreaterThan(lastSaved);
        assertGoesOn();
    }

    @Test
    void aHalfAdoptedForcedPlanGivesWayToAnExecutorThatComesBackWithMore() {
        world.runFor(2000);
        forcePlanWithoutTheOnlyWitness(1);
        ledger.execution().getFirst().crash();

        assertThat(new SimRecovery(world, 2).demandPlan(true).adoption().block().height())
                .isGreaterThan(savedHeight);
    }

    /** B2620. With more than f adopters, no other plan is possible. */
    @ParameterizedTest(name = "the witness fails {0} ms after it has signed")
    @ValueSource(ints = {0, 2000})
    void anExecutorKeepsWhatAForcedPlanGaveUp(int millis) {
        world.runUntil(() -> ledger.execution().getLast().height() >= savedHeight);
        world.runFor(millis);
        ledger.execution().getLast().disk().writeBack();
        RecoveryPlan plan = forcePlanWithoutTheOnlyWitness(2);
        SimNode witness = ledger.execution().getLast();

        // The checkers would rightly call the loss a violation.
        world.processes().forEach(SimProcess::markFaulty);
        witness.crash();
        new SimRecovery(world, 1).enact(plan);
        witness.start();
        world.runFor(20_000);

        assertThat(witness.status().state()).isEqualTo(NodeStatus.State.HALTED);
        assertThat(witness.status().detail()).contains("granary recovery given-up");
        GivenUpBlocks lost =
                GivenUpBlocks.on(witness.disk().inspect(), world.verifier()).orElseThrow();
        assertThat(lost.records().filter(block -> block.results() > 0))
                .singleElement()
                .satisfies(block -> {
                    assertThat(block.height()).isEqualTo(savedHeight);
                    assertThat(lost.resultsOf(block).get(0).outcome()).isEqualTo(Outcome.SETTLED);
                });
        assertThat(GivenUpBlocks.on(ledger.execution().getFirst().disk().inspect(), world.verifier()))
                .isEmpty();
    }

    @Test
    void lostLogsCountOnlyByForceAndTakeTheChainFromTheirPeers() {
        wipeOrdering();
        ledger.execution().subList(0, 2).forEach(SimNode::wipe);
        var recovery = new SimRecovery(world, 1);

        assertThat(recovery.gather(false)).isEmpty();
        recovery.carryOut(true);

        assertGoesOn();
    }

    @Test
    void aPlanCanBeForcedThoughOrderingAddsBlocksFasterThanTheMembersAsk() {
        new SimRecovery(world, 1).gather(false).orElseThrow();
        ledger.execution().getFirst().wipe();
        ledger.execution().getLast().crash();
        var recovery = new SimRecovery(world, 2);
        Optional<RecoveryPlan> plan = Optional.empty();

        for (int polls = 0; polls < 20 && plan.isEmpty(); polls++) {
            recovery.ask();
            world.runFor(2250);
            plan = recovery.planner().plan(true);
        }

        recovery.enact(recovery.signed(plan.orElseThrow()));
        assertGoesOn();
    }

    @Test
    void aPlanThatRepeatsAForcedOneClaimsNoProof() {
        wipeOrdering();
        ledger.execution().getFirst().wipe();
        ledger.execution().getLast().crash();
        var first = new SimRecovery(world, 1);
        RecoveryPlan forced = first.gather(true).orElseThrow();
        first.submit(forced, executors.subList(1, 2));
        ledger.start();
        world.runFor(1000);
        var second = new SimRecovery(world, 2);
        RecoveryPlan repeat = second.gather(false).orElseThrow();
        var charter = new AmendmentDraft(world.verifier(), new SimAmendment(world).signed(), List.of());

        assertThat(forced.isForced()).isTrue();
        assertThat(repeat.adoption().block()).isEqualTo(forced.adoption().block());
        assertThat(new RecoveryDraft(charter, second.stop(), repeat).inWords())
                .contains("only as safe as the earlier plan")
                .doesNotContain("reports prove");
    }

    @Test
    void tooFewMembersStopNothing() {
        Stop stop = new SimRecovery(world, 1).stop();
        ScriptedMachine member = world.scriptedClient(0);
        world.runFor(1000);

        member.sendToAll(executors, new StopRequest(1, new Stop(stop.opening(), 1, butOne(stop.members())), 0));
        world.runFor(1000);
        member.sendToAll(executors, new StopRequest(2, new Stop(stop.opening(), 2, stop.members()), 0));

        assertGoesOn();
        assertThat(member.received()).isEmpty();
    }

    @Test
    void aStopOfAnEndedEpochStopsNothing() {
        var recovery = new SimRecovery(world, 1);
        recovery.carryOut(false);
        world.runFor(2000);

        recovery.ask();

        assertGoesOn();
    }

    @Test
    void executorsEchoNoFlawedPlanThoughTheMembersSignIt() {
        wipeOrdering();
        var recovery = new SimRecovery(world, 1);
        RecoveryPlan sound = recovery.gather(false).orElseThrow();
        Block block = sound.adoption().block();
        Amendment amendment = block.amendment().orElseThrow();
        BlockHeader base = sound.reports().getFirst().statement().base();
        Map<String, RecoveryPlan> flawed = new TreeMap<>(Map.of(
                "does not follow",
                        with(
                                sound,
                                Block.recoveryAfter(
                                        ledger.checkers().chain().header(savedHeight - 1), amendment, block.nonces()),
                                1),
                "one nonce from each",
                        with(
                                sound,
                                Block.recoveryAfter(
                                        base, amendment, block.nonces().subList(0, 2)),
                                1),
                "only the seats of ordering",
                        with(
                                sound,
                                Block.recoveryAfter(
                                        base,
                                        new SimAmendment(world)
                                                .expel(executors.getFirst())
                                                .signed(),
                                        block.nonces()),
                                1),
                "cannot end epoch",
                        with(sound, Block.recoveryAfter(base, new SimAmendment(world).signedBy(0), block.nonces()), 1),
                "another round", with(sound, block, 2),
                "one report from each",
                        new RecoveryPlan(
                                sound.adoption(),
                                Collections.nCopies(3, sound.reports().getFirst()),
                                sound.earlier())));

        flawed.forEach((why, plan) -> {
            assertThat(world.verifier().recoveries().flawIn(plan).orElseThrow()).contains(why);
            recovery.submit(recovery.signed(plan), executors);
            world.runFor(1000);
        });
        recovery.submit(
                new RecoveryPlan(
                        new Adoption(block, 1, butOne(sound.adoption().members())), sound.reports(), sound.earlier()),
                executors);
        world.runFor(1000);

        assertThat(recovery.hasEnded()).isFalse();
        assertThat(recovery.enact(sound)).isEqualTo(block);
    }

    private static RecoveryPlan with(RecoveryPlan plan, Block block, int round) {
        return new RecoveryPlan(new Adoption(block, round, CommitteeSignatures.NONE), plan.reports(), plan.earlier());
    }

    private static CommitteeSignatures butOne(CommitteeSignatures all) {
        return new CommitteeSignatures(all.entries().subList(1, all.count()));
    }

    private SimRecovery replacingAllOrderers() {
        return new SimRecovery(
                world,
                1,
                ledger.replacing(world.epoch().ordering().nodes()).begin().signed());
    }

    private void hideEchoesOfRound(int round) {
        world.links()
                .drop(sent -> sent.message() instanceof Notice notice
                        && notice.echo() != null
                        && notice.epoch() == 0
                        && notice.echo().statement().round() == round);
    }

    /** Leaves that many executors a checkpoint and no log, as 0.2.0 did, and wipes the others and the orderers. */
    private List<NodeId> upgradeWithoutTheChain(int count) {
        SimNode first = ledger.execution().getFirst();
        world.runFor(10_000);
        long earlier = first.monitor().metric("checkpoint_height");
        world.runUntil(() -> first.monitor().metric("checkpoint_height") > earlier);
        ledger.ordering().forEach(SimNode::crash);
        world.runFor(2000);
        ledger.execution().forEach(SimNode::crash);
        ledger.execution().subList(0, count).forEach(RecoveryTest::removeLogAndMark);
        ledger.execution().subList(count, executors.size()).forEach(SimNode::wipe);
        wipeOrdering();
        ledger.start();
        return executors.subList(0, count);
    }

    private static void removeLogAndMark(SimNode stopped) {
        stopped.disk()
                .tamper(new Writes().deleteRange(LogTable.STAMPS.key(), LogTable.FINALIZATIONS.key(Long.MAX_VALUE)));
        stopped.voteMark().replace(null);
    }

    /** Only the last executor has the saved transfer. It is back once that many have adopted a plan without it. */
    private RecoveryPlan forcePlanWithoutTheOnlyWitness(int adopters) {
        ledger.execution().getLast().crash();
        wipeOrdering();
        ledger.execution().subList(0, 3).forEach(SimNode::wipe);
        var first = new SimRecovery(world, 1);
        RecoveryPlan plan = first.demandPlan(true);
        first.submit(plan, executors.subList(0, adopters));
        world.runFor(1000);
        ledger.start();
        return plan;
    }

    private void wipeOrdering() {
        ledger.ordering().forEach(SimNode::wipe);
    }

    private void losePowerAfter(long millis) {
        world.runFor(millis);
        world.nodes().forEach(SimNode::cutPower);
        ledger.start();
        world.runFor(2000);
    }

    private void assertGoesOn() {
        ledger.start();
        assertThat(ledger.save(ledger.transfer(2, 1, 7)).height()).isGreaterThan(savedHeight);
        assertThat(ledger.balance(1)).isEqualTo(TestGenesis.OPENING_BALANCE + 12);
        world.allowWaitsOf(60_000);
        ledger.awaitReady();
    }
}
