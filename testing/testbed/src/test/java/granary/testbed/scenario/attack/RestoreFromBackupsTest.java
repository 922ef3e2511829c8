package granary.testbed.scenario.attack;

import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.chain.LogState;
import granary.ordering.OrderingNode;
import granary.ordering.chain.OrderingTable;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.ChainSegment;
import granary.protocol.chain.Reservations;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.genesis.Layer;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.OrderingMessage;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimConditions;
import granary.testbed.sim.SimDisk;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimRecovery;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.check.OneChain;
import granary.testbed.sim.ledger.Simulation;
import granary.testbed.sim.ledger.Workload;
import granary.testkit.Slow;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Too many orderers lose their disks or marks at once. After the members' recovery, every one of them holds each block that was final on any node. */
@Slow(seconds = 100)
class RestoreFromBackupsTest {
    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("sweep.seeds", 30));
    }

    @ParameterizedTest(name = "the fence is forced: {0}")
    @ValueSource(booleans = {true, false})
    void fewerThanAThirdRecoverUnaided(boolean fenced) {
        assertGoesOnWithItsWholeChain(withDisksRestored(2, fenced));
    }

    @ParameterizedTest(name = "{0} of 7 disks are lost, and the fence is forced: {1}")
    @CsvSource({"3, true", "3, false", "4, true", "4, false", "5, false", "7, false"})
    void moreThanAThirdWaitForTheMembersAndThenLoseNoBlock(int lostDisks, boolean fenced) {
        Simulation ledger = withDisksRestored(lostDisks, fenced);
        BlockHeader tip = ledger.checkers().chain().tip();
        ledger.world().runFor(20_000);
        assertThat(ledger.checkers().chain().tip()).isEqualTo(tip);

        assertThat(recover(ledger).header().parent()).isEqualTo(tip.digest());
    }

    /** The liar answers with blocks that have a true finalization and are not of this chain. */
    @Test
    void anExecutorCannotSlipAnotherBranchIntoTheChain() {
        Simulation ledger = ledgerOf(1, 4);
        SimWorld world = ledger.world();
        world.runFor(5000);
        ledger.ordering().forEach(SimNode::wipe);
        SimNode liar = ledger.execution().get(1);
        liar.markFaulty();
        var lies = new AtomicInteger();
        world.links().rewrite(sent -> {
            if (!(sent.from().equals(liar) && sent.message() instanceof ChainMessage.Ancestors(ChainSegment truth))) {
                return sent.message();
            }
            lies.incrementAndGet();
            BlockHeader parent = ledger.checkers().chain().header(truth.last().height() - 1);
            Block rival = Block.after(
                    parent,
                    parent.view() + 1,
                    parent.timeMillis() + 1,
                    AvailabilityCertificate.EMPTY,
                    Reservations.FULL);
            Vote vote = Vote.toFinalize(rival.header().view(), rival.digest());
            return new ChainMessage.Ancestors(new ChainSegment(
                    List.of(rival),
                    List.of(),
                    new VoteCertificate(vote, world.keys().quorum(Layer.ORDERING, vote))));
        });

        recover(ledger);

        assertThat(lies).hasPositiveValue();
    }

    /** The survivor keeps the notarization, and hears of neither the block nor any finalization. */
    @ParameterizedTest(name = "the others finalize it: {0}")
    @ValueSource(booleans = {true, false})
    void everyOrderersCopyOfANotarizedBlockMayBeLost(boolean finalized) {
        Simulation ledger = ledgerOf(1, 4);
        ledger.world().runFor(2500);
        SimNode survivor = ledger.ordering().getLast();
        SimNetwork.Rule losses = ledger.world().links().drop(sent -> switch (sent.message()) {
            case OrderingMessage.Cast(var vote) ->
                vote.statement().choice() == Vote.Choice.FINALIZE
                        && (!finalized || sent.to().equals(survivor));
            case OrderingMessage.Certified(var certificate)
            when finalized ->
                certificate.vote().choice() == Vote.Choice.FINALIZE && sent.to().equals(survivor);
            case OrderingMessage.History _ when finalized -> sent.to().equals(survivor);
            case OrderingMessage.Proposal _, OrderingMessage.BlockBody _ ->
                sent.to().equals(survivor);
            default -> false;
        });
        ledger.world().runFor(5000);
        ledger.ordering().subList(0, 3).forEach(SimNode::wipe);
        ledger.world().runFor(1000);
        losses.lift();

        recover(ledger);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void nothingIsLostWheneverAPowerCutTakesEveryMark(long seed) {
        Simulation ledger = ledgerOf(seed, seed % 2 == 0 ? 4 : 7);
        ledger.world().setConditions(SimConditions.ROUGH);
        Workload load = new Workload(ledger).start(200);
        ledger.world().runFor(ledger.world().random().nextInt(3000));
        ledger.ordering().forEach(SimNode::cutPower);
        ledger.ordering().forEach(node -> node.voteMark().replace(null));
        load.stop();

        recover(ledger);
        load.finish();
    }

    /**
     * The disks are lost at a random moment on a rough network: first over a third of them, and then at least two thirds. All but a
     * quorum have been cut off, so that the last blocks may be on one orderer's disk, or on none.
     */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void nothingIsLostWheneverTheDisksAre(long seed) {
        Simulation ledger = ledgerOf(seed, seed % 2 == 0 ? 4 : 7);
        loseDisksAndRecover(ledger, 1, true);
        loseDisksAndRecover(ledger, 2, true);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void twoThirdsMayBeLostInTheFirstEpochWhetherTheRestWereCutOffOrNot(long seed) {
        loseDisksAndRecover(ledgerOf(seed, seed % 2 == 0 ? 4 : 7), 2, seed % 4 >= 2);
    }

    @Test
    void theIntactOrderersChainIsKeptThoughEveryExecutorIsWipedToo() {
        Simulation ledger = withDisksRestored(4, false);
        BlockHeader tip = ledger.checkers().chain().tip();
        ledger.execution().forEach(SimNode::wipe);

        Block opening = new SimRecovery(ledger.world(), 1).carryOut(true);

        assertThat(opening.header().parent()).isEqualTo(tip.digest());
        assertGoesOnWithItsWholeChain(ledger);
    }

    private static void loseDisksAndRecover(Simulation ledger, int thirds, boolean cutOff) {
        SimWorld world = ledger.world();
        RandomGenerator random = world.random();
        world.setConditions(SimConditions.ROUGH);
        int faults = world.genesis().ordering().faults();
        Workload load = new Workload(ledger).start(200);
        var nodes = new ArrayList<>(ledger.ordering());
        Collections.shuffle(nodes, random);
        List<SimNode> lost = nodes.subList(0, thirds * faults + 1 + random.nextInt(faults));
        List<SimDisk.Copy> backups =
                lost.stream().map(node -> node.disk().copy()).toList();
        awaitProgress(ledger);
        SimNetwork.Rule isolation =
                world.links().isolate(cutOff ? nodes.subList(2 * faults + 1, nodes.size()) : List.of());
        awaitProgress(ledger);
        world.runFor(random.nextInt(1500));
        (random.nextBoolean() ? nodes : lost).forEach(SimNode::cutPower);
        for (int i = 0; i < lost.size(); i++) {
            lost.get(i).replaceDisk(random.nextBoolean() ? backups.get(i) : SimDisk.Copy.EMPTY);
            if (random.nextBoolean()) {
                lost.get(i).voteMark().replace(null);
            }
        }
        ledger.start();
        world.runFor(random.nextInt(3000));
        isolation.lift();
        load.stop();

        recover(ledger);
        load.finish();
    }

    private static Simulation ledgerOf(long seed, int orderers) {
        Simulation ledger = Simulation.of(seed, new NetworkSize(orderers, 4, 4));
        ledger.checkers().chain().allowRecoveries();
        ledger.world().allowWaitsOf(30_000);
        return ledger;
    }

    private static Simulation withDisksRestored(int lostDisks, boolean fenced) {
        Simulation ledger = ledgerOf(1, 7);
        SimWorld world = ledger.world();
        Workload load = new Workload(ledger).start(200);
        world.runFor(1000);
        List<SimNode> lost = ledger.ordering().subList(0, lostDisks);
        List<SimDisk.Copy> backups =
                lost.stream().map(node -> node.disk().copy()).toList();
        world.runFor(2000);
        lost.forEach(SimNode::crash);
        load.stop();
        for (SimNode node : lost) {
            node.replaceDisk(backups.get(node.id().index()));
            if (fenced) {
                node.disk().tamper(OrderingNode.forceFence(world.genesis(), node.id()));
            }
            node.start();
            world.runFor(5000);
        }
        return ledger;
    }

    private static Block recover(Simulation ledger) {
        ledger.start();
        List<BlockHeader> stored = finalOnAnyDisk(ledger);
        Block opening = new SimRecovery(ledger.world(), 1).carryOut(false);
        assertGoesOnWithItsWholeChain(ledger);
        assertThat(stored)
                .allMatch(block -> block.equals(ledger.checkers().chain().header(block.height())));
        return opening;
    }

    private static List<BlockHeader> finalOnAnyDisk(Simulation ledger) {
        Stream<BlockHeader> ofOrderers = ledger.ordering().stream()
                .flatMap(node -> OrderingTable.FINAL_BLOCKS.all(node.disk().inspect(), Block::read).stream())
                .map(Block::header);
        Stream<BlockHeader> logEnds = ledger.execution().stream()
                .flatMap(node -> LogState.storedOn(node.disk().inspect()).stream())
                .map(LogState::tip);
        return Stream.concat(ofOrderers, logEnds).distinct().toList();
    }

    private static void awaitProgress(Simulation ledger) {
        OneChain chain = ledger.checkers().chain();
        long height = chain.tip().height() + 2;
        ledger.world().runUntil(() -> chain.tip().height() > height);
    }

    private static void assertGoesOnWithItsWholeChain(Simulation ledger) {
        awaitProgress(ledger);
        OneChain chain = ledger.checkers().chain();
        long height = chain.tip().height();
        ledger.awaitReady(ledger.ordering());
        awaitProgress(ledger);
        ledger.world().runFor(2000);
        for (SimNode orderer : ledger.ordering()) {
            assertThat(OrderingTable.FINAL_BLOCKS.all(orderer.disk().inspect(), Block::read))
                    .startsWith(LongStream.rangeClosed(1, height)
                            .mapToObj(chain::block)
                            .toArray(Block[]::new));
        }
    }
}
