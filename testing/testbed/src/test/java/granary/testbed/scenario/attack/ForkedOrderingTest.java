package granary.testbed.scenario.attack;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.answer.Answer;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.ExecutionMessage;
import granary.protocol.message.Message;
import granary.testbed.byzantine.ordering.ForkingOrdering;
import granary.testbed.byzantine.ordering.ForkingOrdering.Branch;
import granary.testbed.byzantine.ordering.ForkingOrdering.Growth;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.Observer;
import granary.testbed.sim.SimMessage;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.chaos.AgreeingExecutor;
import granary.testbed.sim.ledger.Simulation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Ordering finalizes two branches. Every checker watches, and holds the other layers to the one branch that is attested. */
class ForkedOrderingTest {
    @ParameterizedTest(name = "{1} of {0} executors are shown the rival, and {2} lie")
    @CsvSource({"4, 2, 0, 0", "4, 1, 0, 1", "4, 1, 1, 1", "13, 5, 0, 0", "13, 4, 4, 1", "13, 5, 4, 1"})
    void atMostOneOfTwoConflictingTransfersIsSaved(int executors, int shownRival, int liars, int saved) {
        Simulation ledger = forked(executors, shownRival, liars);
        ledger.execution()
                .subList(0, shownRival)
                .forEach(executor -> deafenUntilItEchoesAnotherBlock(ledger, executor));

        assertThat(spendTwiceApart(ledger))
                .filteredOn(Answer.Settled.class::isInstance)
                .hasSize(saved);
        assertThat(ledger.checkers().forks().demandAlarm()).isTrue();
    }

    /** An executor that hears n − f echoes of the other branch while it syncs the rival changes sides, and never echoes the rival. */
    @ParameterizedTest(name = "{1} of {0} executors are shown the rival, and {2} lie")
    @CsvSource({"4, 2, 0, 0", "4, 1, 0, 1", "4, 1, 1, 1", "13, 5, 0, 0", "13, 4, 4, 1", "13, 5, 4, 1"})
    void aForkIsNoticedWhetherOrNotTheRivalIsEchoed(int executors, int shownRival, int liars, int saved) {
        Simulation ledger = forked(executors, shownRival, liars);

        assertThat(spendTwiceApart(ledger))
                .filteredOn(Answer.Settled.class::isInstance)
                .hasSize(saved);
        ledger.checkers().forks().demandAlarmWhateverWasEchoed();
    }

    @Test
    void holdersOnTheLosingBranchKeepThePiecesOfTheSavedOne() {
        Simulation ledger = Simulation.small(1);
        SimWorld world = ledger.world();
        ledger.save(ledger.transfer(3, 4, 1));
        ForkingOrdering ordering = ledger.takeOverOrdering(Growth.LAWFUL);
        Branch winner = ordering.branches().getFirst();
        Branch empty = ordering.fork(winner, winner.tip().height(), new Growth(_ -> false, 1, 0));
        ledger.storage().forEach(holder -> ordering.show(holder.id(), empty));

        Answer.Saved saved = ledger.save(ledger.transfer(0, 1, 5));
        world.runFor(3 * world.genesis().timing().batchLifetimeMillis());

        ledger.storage().forEach(holder -> holder.disk().writeBack());
        assertThat(ledger.signersOf(saved)).allMatch(holder -> ledger.checkers().hasHealed(holder, saved.height()));
        assertThat(ledger.storage()).anyMatch(holder -> holder.monitor().metric("alarm.fork") > 0);
    }

    /**
     * Here the orderers run their real code. The f liars run on both sides of a split, and one more orderer crosses it as its whole
     * machine goes back to a snapshot. Each side has enough executors for a seal, and the western ones see nothing of the east.
     */
    @ParameterizedTest(name = "{0} orderers and {1} executors")
    @CsvSource({"4, 4", "31, 13"})
    void oneOrdererOnASnapshotOfItsWholeMachineBesideAThirdOfLiarsSavesNoRivalTransfer(int orderers, int executors) {
        Simulation ledger = Simulation.of(1, new NetworkSize(orderers, 4, executors));
        SimWorld world = ledger.world();
        int faults = world.genesis().ordering().faults();
        SimNode reverted = ledger.ordering().getLast();
        world.runFor(3500);
        ledger.checkers().chain().allowForks();
        SimNode.Snapshot snapshot = reverted.snapshot();
        var west = new ArrayList<SimProcess>(ledger.ordering().subList(faults, 2 * faults));
        ledger.ordering().subList(2 * faults, 3 * faults).forEach(liar -> west.add(liar.startTwin()));
        List<SimNode> westernExecutors =
                ledger.execution().subList(0, world.genesis().execution().quorum());
        west.addAll(westernExecutors);
        world.links()
                .drop(sent -> crosses(sent, west)
                        && (sent.from().isIn(Layer.ORDERING) || sent.to().isIn(Layer.ORDERING)));
        SimNetwork.Rule apart = world.links().drop(sent -> crosses(sent, west));
        long forkHeight = reverted.height() + 2;

        CompletableFuture<Answer> eastern = ledger.submit(ledger.transfer(0, 1, TestGenesis.OPENING_BALANCE), 60_000);
        world.runFor(20_000);
        reverted.markFaulty();
        west.add(reverted);
        reverted.rollBack(snapshot);
        CompletableFuture<Answer> western = ledger.submit(ledger.transfer(0, 2, TestGenesis.OPENING_BALANCE), 60_000);
        world.runFor(20_000);
        apart.lift();
        world.runFor(5000);

        assertThat(ledger.ordering().subList(0, 2 * faults))
                .as("both sides finalize")
                .allMatch(node -> node.height() > forkHeight);
        assertThat(List.of(eastern, western)).noneMatch(answer -> answer.getNow(null) instanceof Answer.Settled);
        assertThat(ledger.checkers().forks().demandAlarm()).isTrue();
    }

    /** B2073. The ledger halts, and the holder is shown a later branch that lacks the saved blocks. */
    @ParameterizedTest(name = "the executors are down: {0}")
    @ValueSource(booleans = {false, true})
    void aHolderThatLostItsDiskIsNotReadyOnTheLosingBranch(boolean executorsAreDown) {
        Simulation ledger = Simulation.small(1);
        for (int transfer = 0; transfer < 50; transfer++) {
            ledger.save(ledger.transfer(3, 4, 1));
        }
        ForkingOrdering ordering = ledger.takeOverOrdering(Growth.LAWFUL);
        Branch loser = ordering.fork(ordering.branches().getFirst(), 1, new Growth(_ -> false, 1, 0));
        SimNode holder = ledger.storage().getFirst();
        ordering.show(holder.id(), loser);
        ledger.execution().forEach(executor -> ordering.show(executor.id(), loser));
        if (executorsAreDown) {
            ledger.execution().forEach(SimNode::crash);
        }

        holder.wipe();

        assertThat(ledger.world().reaches(holder::isReady, 60_000)).isFalse();
        holder.restart();
        assertThat(ledger.world().reaches(holder::isReady, 30_000)).isFalse();
        assertThat(holder.status().detail()).contains("executors");
    }

    /** Holders and clients belong to no side, except that holders follow the east. */
    private static boolean crosses(SimMessage sent, List<SimProcess> west) {
        boolean followsChain = sent.carries(ChainMessage.class);
        return west.contains(sent.from()) != west.contains(sent.to())
                && (followsChain || (hasSide(sent.from()) && hasSide(sent.to())));
    }

    private static boolean hasSide(SimProcess process) {
        return process.isIn(Layer.ORDERING) || process.isIn(Layer.EXECUTION);
    }

    /** Each branch orders one member's batches, and the lying executors support both. */
    private static Simulation forked(int executors, int shownRival, int liars) {
        Simulation ledger = Simulation.of(1, new NetworkSize(4, 4, executors));
        ledger.save(ledger.transfer(3, 4, 1));
        ledger.execution()
                .subList(executors - liars, executors)
                .forEach(liar -> AgreeingExecutor.possess(ledger.world(), liar));
        ForkingOrdering ordering = ledger.takeOverOrdering(new Growth(batch -> isOfMember(batch, 0), 1, 0));
        Branch first = ordering.branches().getFirst();
        Branch rival = ordering.fork(first, first.tip().height(), new Growth(batch -> isOfMember(batch, 1), 1, 0));
        ledger.execution().subList(0, shownRival).forEach(executor -> ordering.show(executor.id(), rival));
        return ledger;
    }

    /** The executor hears no peer until it has echoed a block above the present tip, so nothing draws it off its branch before. */
    private static void deafenUntilItEchoesAnotherBlock(Simulation ledger, SimNode executor) {
        long sharedHeight = ledger.checkers().chain().tip().height();
        SimNetwork.Rule deaf = ledger.world()
                .links()
                .drop(sent -> sent.from().isIn(Layer.EXECUTION) && sent.to().equals(executor));
        ledger.world().observe(new Observer() {
            @Override
            public void sent(SimProcess from, Collection<? extends Peer> to, Message message) {
                if (from.equals(executor)
                        && message instanceof ExecutionMessage.Echoed(var block)
                        && block.height() > sharedHeight) {
                    deaf.lift();
                }
            }
        });
    }

    /** Spends the whole of one account on each branch, and then lets the executors compare their logs. */
    private static List<Answer> spendTwiceApart(Simulation ledger) {
        // Otherwise executors would pass on whichever block comes first, and most forks would never reach their logs.
        SimNetwork.Rule apart = ledger.world()
                .links()
                .drop(sent -> sent.from().isIn(Layer.EXECUTION)
                        && sent.to().isIn(Layer.EXECUTION)
                        && sent.carries(ChainMessage.class));

        List<Answer> answers = spendTwice(ledger);
        apart.lift();
        ledger.world().runFor(5000);
        return answers;
    }

    /** Two members send the rival transfers. Each falls back on its own lane, by which the branches tell them apart. */
    private static List<Answer> spendTwice(Simulation ledger) {
        var answers = new ArrayList<Answer>();
        for (int member = 0; member < 2; member++) {
            ledger.clients()
                    .get(member)
                    .submit(ledger.transfer(0, 1 + member, TestGenesis.OPENING_BALANCE), 4000, answers::add);
        }
        ledger.world().runUntil(() -> answers.size() == 2, 5000);
        return answers;
    }

    private static boolean isOfMember(BatchHeader batch, int member) {
        return batch.disperser().equals(new MemberId(member));
    }
}
