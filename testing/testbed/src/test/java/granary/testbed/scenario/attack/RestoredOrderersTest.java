package granary.testbed.scenario.attack;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.Answer;
import granary.execution.chain.LogState;
import granary.execution.chain.LogState.Standing;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.ChainSegment;
import granary.protocol.genesis.Layer;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.OrderingMessage;
import granary.protocol.transaction.Transaction;
import granary.testbed.sim.SimDisk;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimRecovery;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Three of four orderers are restored from backups, and the members recover. A recovery may give up final
 * blocks, so the checkers take the chain from what is attested.
 */
class RestoredOrderersTest {
    private final Simulation ledger = Simulation.small(1);
    private final SimWorld world = ledger.world();
    private final List<SimNode> lost = ledger.ordering().subList(0, 3);
    private final SimNode survivor = ledger.ordering().getLast();
    private final List<SimDisk.Copy> backups =
            lost.stream().map(node -> node.disk().copy()).toList();
    private final Transaction transfer = ledger.transfer(0, 1, 5);
    private int round;

    RestoredOrderersTest() {
        ledger.checkers().chain().allowForks();
    }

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

    /** The recovered orderers are a quorum, and every executor is wiped before it has served them. */
    @Test
    void noNodeTakesTheTipOfTheBackupsForThatOfTheChain() {
        long height = ledger.save(transfer).receipt().height();
        restoreAndStop();
        lost.forEach(SimNode::start);
        new SimRecovery(world, 1).carryOut(false);
        world.runFor(500);
        ledger.execution().forEach(SimNode::wipe);

        SimNode executor = ledger.execution().getFirst();
        assertThat(world.reaches(() -> executor.isReady() && executor.height() < height, 5000))
                .as("ready below a saved transfer")
                .isFalse();
        lost.forEach(SimNode::crash);
        assertThat(logEnds())
                .noneMatch(
                        seen -> seen.standing() == Standing.INTACT && seen.tip().height() < height);
        ledger.start();
        ledger.awaitReady();
    }

    @Test
    void aQuorumThatHasAbandonedARecoveryWaitsForTheNextOne() {
        long height = ledger.save(transfer).receipt().height();
        restoreAndStop();
        assertThat(nextRound().gather(false)).isPresent();
        long finalHeight = ledger.checkers().chain().tip().height();

        SimNetwork.Rule watch = world.links().rewrite(sent -> {
            assertThat(lost.contains(sent.from()) && sent.carries(OrderingMessage.Cast.class))
                    .as("a vote from a lost disk")
                    .isFalse();
            return sent.message();
        });
        ledger.start();
        world.runFor(10_000);
        watch.lift();
        assertThat(ledger.ordering()).allMatch(orderer -> orderer.height() <= finalHeight);

        ledger.ordering().forEach(SimNode::crash);
        assertGoesOnWith(height);
    }

    /** The paused executors are the snapshots, and their twins are the lives that they forget. */
    @Test
    void anExecutorThatWasResumedFromMemoryHidesNoSavedBlock() {
        long height = saveAndResume(ledger.execution().subList(0, 1));

        assertGoesOnWith(height);
    }

    @Test
    void itIsRefusedIfAllWereResumedFromMemoryAndThenLostTheirMarksAsTheManualSays() {
        saveAndResume(ledger.execution());
        for (SimNode executor : ledger.execution()) {
            executor.crash();
            executor.voteMark().replace(null);
            executor.start();
        }

        assertRefused("intact logs");
    }

    /** The snapshot and the executor that was away agree on an old block, and they are not enough. */
    @Test
    void itIsRefusedUntilAnExecutorThatRemembersTheBlockAnswers() {
        SimNode away = ledger.execution().getLast();
        world.runFor(2000);
        away.crash();
        long height = saveAndResume(ledger.execution().subList(0, 1));
        ledger.execution().subList(1, 3).forEach(SimNode::crash);
        away.start();
        assertRefused("none from [execution:1");

        ledger.execution().get(1).start();
        assertGoesOnWith(height);
    }

    @Test
    void aTransferThatWasSavedWithoutTheSurvivorIsKept() {
        SimNetwork.Rule cutOff = world.links().isolate(List.of(survivor));
        long height = ledger.save(transfer).receipt().height();
        restoreAndStop();
        cutOff.lift();

        assertGoesOnWith(height);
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

        assertRefused("intact logs");
    }

    /** The executors log blocks under the finalization of one that no disk holds. They attest none, so none is given up. */
    @Test
    void blocksThatWereFinalOnlyAtTheEndOfALostBridgeAreNotAttested() {
        world.runFor(2000);
        SimNetwork.Rule unheard = world.links()
                .drop(sent -> sent.carries(ChainMessage.class) && sent.from().isIn(Layer.ORDERING));
        CompletableFuture<Answer> answer = ledger.submit(transfer, Simulation.TIMEOUT_MILLIS);
        world.runFor(2000);
        long held = survivor.height();
        world.runFor(3000);
        SimNetwork.Rule bridging = world.links().rewrite(sent -> switch (sent.message()) {
            case ChainMessage.Blocks(ChainSegment segment) -> bridgedAbove(held, segment);
            case ChainMessage.Tip _ -> null;
            default -> sent.message();
        });
        unheard.lift();
        world.runFor(3000);
        assertThat(answer)
                .as("only a block with a finalization of its own is sealed")
                .isNotDone();
        ledger.ordering().forEach(node -> node.replaceDisk(SimDisk.Copy.EMPTY));
        bridging.lift();

        recover();
        world.allowWaitsOf(20_000);
        ledger.start();

        ledger.save(ledger.transfer(2, 1, 7));
        ledger.awaitReady();
    }

    @Test
    void anExecutorThatHasLostPowerStillNamesTheLastBlockThatItAttested() {
        long height = ledger.save(transfer).receipt().height();
        restoreAndStop();
        SimNode executor = ledger.execution().getFirst();
        executor.cutPower();
        executor.start();

        assertThat(logEnds())
                .hasSize(4)
                .allMatch(end -> end.tip().height() >= height && end.standing() == Standing.INTACT);
    }

    private static ChainMessage.@Nullable Blocks bridgedAbove(long height, ChainSegment segment) {
        List<Block> kept = segment.blocks().stream()
                .filter(block -> block.height() <= height)
                .toList();
        List<BlockHeader> bridge =
                segment.blocks().stream().skip(kept.size()).map(Block::header).toList();
        return kept.isEmpty() ? null : new ChainMessage.Blocks(new ChainSegment(kept, bridge, segment.finalization()));
    }

    /** Only the three lost orderers and the executors ever see the block of the transfer, whose height is returned. */
    private long saveAndResume(List<SimNode> resumed) {
        world.runFor(2000);
        SimNetwork.Rule cutOff = world.links().isolate(List.of(survivor));
        SimNetwork.Rule unseen = world.links()
                .drop(sent -> sent.carries(ChainMessage.class) && sent.to().isIn(Layer.STORAGE));
        resumed.forEach(SimNode::pause);
        SimNetwork.Rule away = world.links().isolate(resumed);
        List<SimNode> twins = resumed.stream().map(SimNode::startTwin).toList();
        world.allowWaitsOf(10_000);
        long height = ledger.save(ledger.transfer(0, 1, 5)).receipt().height();
        restoreAndStop();
        twins.forEach(SimNode::crash);
        List.of(cutOff, unseen, away).forEach(SimNetwork.Rule::lift);
        resumed.forEach(SimNode::resume);
        return height;
    }

    private void assertGoesOnWith(long savedHeight) {
        assertThat(recover()).isGreaterThanOrEqualTo(savedHeight);
        world.allowWaitsOf(10_000);
        ledger.start();
        ledger.save(ledger.transfer(2, 1, 7));
        assertThat(ledger.balance(1)).isEqualTo(TestGenesis.OPENING_BALANCE + 12);
    }

    private void restoreAndStop() {
        lost.forEach(node -> node.replaceDisk(backups.get(node.id().index())));
        world.runFor(2000);
        survivor.crash();
    }

    private void assertRefused(String reason) {
        SimRecovery recovery = nextRound();
        assertThat(recovery.gather(false)).isEmpty();
        assertThat(recovery.lack()).contains(reason);
    }

    /** Returns the height of the base. */
    private long recover() {
        return nextRound().carryOut(false).height() - 1;
    }

    private SimRecovery nextRound() {
        ledger.ordering().forEach(SimNode::start);
        return new SimRecovery(world, ++round);
    }

    private List<LogState> logEnds() {
        world.runFor(5500);
        return ledger.execution().stream()
                .flatMap(executor -> LogState.storedOn(executor.disk().inspect()).stream())
                .toList();
    }
}
