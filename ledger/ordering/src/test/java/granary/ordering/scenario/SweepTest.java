package granary.ordering.scenario;

import granary.protocol.genesis.Layer;
import granary.testbed.byzantine.plan.Lie;
import granary.testbed.sim.SimConditions;
import granary.testbed.sim.SimDisk;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.SimWorld;
import granary.testkit.Slow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random crashes, power cuts, pauses, partitions, skews, lost disks, twins and equivocators, on a rough network. Then all
 * but the liars are healed, and every honest orderer must become ready with the one chain. For a longer sweep, set
 * {@code -Dsweep.seeds} and {@code -Dsweep.from}.
 */
@Slow
class SweepTest {
    private static final int FAULTS = 25;

    private final List<SimNetwork.Rule> cuts = new ArrayList<>();
    private final Set<SimNode> lost = new LinkedHashSet<>();
    private final Map<SimNode, SimDisk.Copy> backups = new HashMap<>();

    static Stream<Object[]> runs() {
        long from = Long.getLong("sweep.from", 0);
        long seeds = Long.getLong("sweep.seeds", 40);
        return LongStream.range(from, from + seeds).mapToObj(seed ->
                new Object[] {seed, seed % 40 == 39 ? 31 : seed % 2 == 0 ? 4 : 7});
    }

    @ParameterizedTest(name = "seed {0}, {1} orderers")
    @MethodSource("runs")
    void oneChainSurvivesAndGrowsAgain(long seed, int size) {
        var cluster = new Cluster(seed, size);
        SimWorld world = cluster.world;
        world.allowWaitsOf(20_000);
        int spare = world.genesis().ordering().faults();
        List<SimNode> liars = cluster.nextLeaders(world.random().nextInt(spare + 1));
        corrupt(cluster, liars);
        List<SimNode> honest =
                cluster.orderers().stream().filter(SimNode::isHonest).toList();
        world.setConditions(SimConditions.ROUGH);
        cluster.startLoad();

        for (int fault = 0; fault < FAULTS; fault++) {
            world.runFor(world.random().nextInt(1 << world.random().nextInt(4, 12)));
            strike(cluster, honest, spare - liars.size());
        }
        heal(honest);
        if (world.random().nextBoolean()) {
            world.processes().stream()
                    .filter(process -> process.isIn(Layer.ORDERING) && !process.isHonest())
                    .forEach(SimProcess::pause);
        }

        cluster.awaitProgress();
        cluster.awaitReady(honest);
        cluster.stopLoad();
        honest.forEach(cluster::assertHoldsWholeChain);
    }

    private static void corrupt(Cluster cluster, List<SimNode> liars) {
        SimWorld world = cluster.world;
        switch (world.random().nextInt(4)) {
            case 0 -> liars.forEach(SimNode::startTwin);
            case 1 ->
                cluster.lie(
                        BadLeaderTest.late(Lie.SLOW_LEADER, 1 + world.random().nextInt(600)), liars);
            default -> new ScriptedAttacks(cluster, liars).equivocateAndEcho();
        }
    }

    private void strike(Cluster cluster, List<SimNode> honest, int disksToSpare) {
        RandomGenerator random = cluster.world.random();
        SimNode node = honest.get(random.nextInt(honest.size()));
        lost.removeIf(SimNode::isReady);
        boolean mayLoseDisk = lost.contains(node) || lost.size() < disksToSpare;
        switch (random.nextInt(12)) {
            case 0 -> node.crash();
            case 1 -> node.restart();
            case 2 -> node.pause();
            case 3 -> node.setClockSkew(random.nextInt(-3000, 3000));
            case 4 -> cuts.add(cluster.world.links().isolate(someOrderers(cluster)));
            case 5 -> cuts.add(cluster.world.links().cutOneWay(someOrderers(cluster), someOrderers(cluster)));
            case 6 -> {
                honest.forEach(SimNode::cutPower);
                honest.forEach(SimNode::start);
            }
            case 7, 8 -> {
                if (mayLoseDisk) {
                    loseDisk(cluster.world, node);
                }
            }
            default -> {
                backups.putIfAbsent(node, node.disk().copy());
                heal(honest);
            }
        }
    }

    private void loseDisk(SimWorld world, SimNode node) {
        lost.add(node);
        SimDisk.Copy backup = backups.remove(node);
        node.replaceDisk(backup == null ? SimDisk.Copy.EMPTY : backup);
        if (world.random().nextInt(4) == 0) {
            node.voteMark().replace(null);
        }
        node.start();
    }

    private static List<SimProcess> someOrderers(Cluster cluster) {
        return cluster.world.processes().stream()
                .filter(process ->
                        process.isIn(Layer.ORDERING) && cluster.world.random().nextInt(3) == 0)
                .toList();
    }

    private void heal(List<SimNode> honest) {
        cuts.forEach(SimNetwork.Rule::lift);
        cuts.clear();
        for (SimNode node : honest) {
            node.setClockSkew(0);
            node.resume();
            node.start();
        }
    }
}
