package granary.testbed.scenario.attack;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.Answer;
import granary.ordering.vote.FinalitySurvey;
import granary.ordering.vote.JointRecovery;
import granary.ordering.vote.JointRecovery.Plan;
import granary.ordering.vote.JointRecovery.Report;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.ChainSegment;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.OperatorMessage.LastFinal;
import granary.protocol.message.OperatorMessage.LastFinalRequest;
import granary.protocol.port.VoteMark.Stamp;
import granary.protocol.transaction.Transaction;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimDisk;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.ledger.Simulation;
import granary.testkit.KnownBug;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Three of four orderers are restored from backups, and their operators survey real storage nodes and executors. */
class RestoredOrderersTest {
    private final Simulation ledger = Simulation.small(1);
    private final SimWorld world = ledger.world();
    private final List<SimNode> lost = ledger.ordering().subList(0, 3);
    private final SimNode survivor = ledger.ordering().getLast();
    private final List<SimDisk.Copy> backups =
            lost.stream().map(node -> node.disk().copy()).toList();
    private final Transaction transfer = ledger.transfer(0, 1, 5);

    @Test
    void theLedgerGoesOnAndKeepsTheSavedTransfer() {
        Answer.Saved saved = ledger.save(transfer);
        long balance = ledger.balance(1);
        restoreAndStop();
        ledger.execution().getFirst().restart();

        recover();
        ledger.start();

        assertThat(ledger.save(transfer).receipt().height())
                .isEqualTo(saved.receipt().height());
        ledger.save(ledger.transfer(2, 1, 7));
        ledger.execution().getLast().wipe();
        ledger.awaitReady();
        assertThat(ledger.balance(1)).isEqualTo(balance + 7);
    }

    /** The recovered orderers are a quorum, but only the survivor knows how far the chain had come. */
    @Test
    void noNodeTakesTheTipOfTheBackupsForThatOfTheChain() {
        long height = ledger.save(transfer).receipt().height();
        restoreAndStop();
        recover();
        lost.forEach(SimNode::start);
        ledger.execution().forEach(SimNode::wipe);
        SimNode executor = ledger.execution().getFirst();

        assertThat(world.reaches(() -> executor.isReady() && executor.height() < height, 5000))
                .as("ready below a saved transfer")
                .isFalse();
        lost.forEach(SimNode::crash);
        assertThat(survey().answers().values()).noneMatch(seen -> seen.complete() && seen.height() < height);

        ledger.start();
        ledger.awaitReady();
    }

    @Test
    void aQuorumThatHasAbandonedARecoveryWaitsForTheNextOne() {
        long height = ledger.save(transfer).receipt().height();
        restoreAndStop();
        recover();
        for (SimNode node : ledger.ordering()) {
            if (JointRecovery.isArmed(
                    node.disk().inspect(),
                    Objects.requireNonNull(node.voteMark().stamp()))) {
                node.voteMark().replace(JointRecovery.freshStamp(world.random()));
            }
        }
        long finalHeight = ledger.checkers().chain().tip().height();

        ledger.start();
        world.runFor(10_000);

        assertThat(ledger.checkers().chain().tip().height()).isEqualTo(finalHeight);
        ledger.ordering().forEach(SimNode::crash);
        recover();
        world.allowWaitsOf(10_000);
        ledger.start();
        ledger.save(ledger.transfer(2, 1, 7));
        assertThat(ledger.save(transfer).receipt().height()).isEqualTo(height);
    }

    /** The paused executors are the snapshots, and their twins are the lives that they forget. */
    @Test
    @KnownBug(value = "B421", failsWith = "to be an instance of")
    void itIsRefusedIfTheExecutorsThatSealedABlockWereResumedFromMemory() {
        saveAndResumeTheExecutors();

        assertRefused("may have sealed a block and forgotten it");
    }

    @Test
    void itIsRefusedOnceSuchExecutorsHaveBeenRestartedAsTheManualSays() {
        saveAndResumeTheExecutors();
        ledger.execution().forEach(SimNode::restart);

        assertRefused("may have sealed a block and forgotten it");
    }

    @Test
    void itIsRefusedIfATransferWasSavedWithoutTheSurvivor() {
        world.links().isolate(List.of(survivor));
        ledger.save(transfer);
        restoreAndStop();

        assertRefused("no orderer holds it");
    }

    /** No node knows of the block any more, but the client has its receipt. */
    @Test
    void itIsRefusedIfTheExecutorsMayHaveForgottenWhatTheySealed() {
        world.links().isolate(List.of(survivor));
        world.links()
                .drop(sent -> sent.message() instanceof ChainMessage
                        && ledger.storage().contains(sent.to()));
        ledger.save(transfer);
        restoreAndStop();
        ledger.execution().forEach(SimNode::wipe);

        assertRefused("may have sealed a block and forgotten it");
    }

    /** The executors run blocks that the survivor holds, under the finalization of one that it does not hold. */
    @Test
    void itIsRefusedIfALostBlockWasSeenFinalAtTheEndOfABridge() {
        world.runFor(2000);
        SimNetwork.Rule unheard = world.links().drop(sent -> sent.carries(ChainMessage.class));
        CompletableFuture<Answer> answer = ledger.submit(transfer, Simulation.TIMEOUT_MILLIS);
        world.runFor(2000);
        world.links().isolate(List.of(survivor));
        long held = survivor.height();
        world.runFor(5000);
        world.links().rewrite(sent -> switch (sent.message()) {
            case ChainMessage.Blocks(ChainSegment segment) -> bridgedAbove(held, segment);
            case ChainMessage.Tip _ -> null;
            default -> sent.message();
        });
        unheard.lift();
        world.runFor(5000);
        assertThat(ledger.execution()).allMatch(executor -> executor.height() == held);
        assertThat(answer)
                .as("only a block with a finalization of its own is sealed")
                .isNotDone();
        restoreAndStop();

        assertRefused("no orderer holds it");
    }

    @Test
    void anExecutorThatHasRestartedStillNamesTheLastBlockThatItRan() {
        long height = ledger.save(transfer).receipt().height();
        restoreAndStop();
        SimNode executor = ledger.execution().getFirst();
        executor.disk().writeBack();
        executor.restart();

        assertThat(survey().answers().get(executor.id())).matches(seen -> seen.height() >= height && !seen.complete());
    }

    @Test
    void nobodyAnswersWhileAnOrdererCanStillTellItOfABlock() {
        lost.forEach(SimNode::crash);

        assertThat(survey().answers()).isEmpty();
    }

    @Test
    void itIsRefusedWithoutTheAnswerOfOneStorageNode() {
        ledger.save(transfer);
        restoreAndStop();
        ledger.storage().getLast().crash();

        assertRefused("did not answer");
    }

    private static ChainMessage.@Nullable Blocks bridgedAbove(long height, ChainSegment segment) {
        List<Block> kept = segment.blocks().stream()
                .filter(block -> block.height() <= height)
                .toList();
        List<BlockHeader> bridge =
                segment.blocks().stream().skip(kept.size()).map(Block::header).toList();
        return kept.isEmpty() ? null : new ChainMessage.Blocks(new ChainSegment(kept, bridge, segment.finalization()));
    }

    private void saveAndResumeTheExecutors() {
        world.runFor(2000);
        world.links().isolate(List.of(survivor));
        world.links()
                .drop(sent -> sent.message() instanceof ChainMessage
                        && ledger.storage().contains(sent.to()));
        ledger.execution().forEach(SimNode::pause);
        SimNetwork.Rule away = world.links().isolate(ledger.execution());
        List<SimNode> twins =
                ledger.execution().stream().map(SimNode::startTwin).toList();
        ledger.save(transfer);
        restoreAndStop();
        lost.forEach(SimNode::crash);
        twins.forEach(SimNode::crash);
        away.lift();
        ledger.execution().forEach(SimNode::resume);
    }

    private void recover() {
        var plan = (Plan.FenceThrough) plan();
        ledger.checkers().onJointRecovery(world.genesis().ordering().nodes(), plan.view());
        for (SimNode node : ledger.ordering()) {
            Stamp fresh = JointRecovery.freshStamp(world.random());
            node.disk().tamper(JointRecovery.writes(world.genesis(), node.id(), plan, fresh));
            node.voteMark().replace(fresh);
        }
    }

    private void restoreAndStop() {
        lost.forEach(node -> node.replaceDisk(backups.get(node.id().index())));
        world.runFor(2000);
        survivor.crash();
    }

    private void assertRefused(String reason) {
        assertThat(plan())
                .isInstanceOfSatisfying(
                        Plan.Refused.class,
                        refused -> assertThat(refused.reason()).contains(reason));
    }

    private Plan plan() {
        List<Report> reports = ledger.ordering().stream()
                .map(node -> Report.of(
                        world.genesis(),
                        node.id(),
                        node.disk().inspect(),
                        Objects.requireNonNull(node.voteMark().stamp())))
                .toList();
        return JointRecovery.plan(world.genesis(), reports, survey());
    }

    private FinalitySurvey survey() {
        var answers = new TreeMap<NodeId, LastFinal>();
        ScriptedMachine operator =
                world.scriptedClient(4).on(LastFinal.class, (node, seen) -> answers.put((NodeId) node, seen));
        world.runFor(5000);
        operator.sendToAll(FinalitySurvey.nodesIn(world.genesis()), new LastFinalRequest(1));
        world.runFor(1000);
        return new FinalitySurvey(answers);
    }
}
