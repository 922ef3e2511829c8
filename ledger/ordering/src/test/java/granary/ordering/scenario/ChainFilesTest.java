package granary.ordering.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.ordering.OrderingInventory;
import granary.ordering.chain.OrderingTable;
import granary.protocol.message.NodeStatus;
import granary.protocol.port.ImmutableFiles.Name;
import granary.protocol.rows.ClosedChain;
import granary.protocol.rows.FileCatalogue;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimDisk;
import granary.testbed.sim.SimFiles;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testkit.Slow;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Slow
class ChainFilesTest {
    private static final int VOLUME_BLOCKS = 16;
    private static final Name EARLY = new Name(ClosedChain.KIND, 1);

    private final Cluster cluster = loaded(VOLUME_BLOCKS);
    private final SimWorld world = cluster.world;
    private final SimNode node = cluster.orderer(0);

    @Test
    void closedVolumesLeaveTheDatabaseAndAreStillServed() {
        assertThat(node.disk().inspect().get(OrderingTable.FINAL_BLOCKS.key(2 * VOLUME_BLOCKS)))
                .isNull();
        assertThat(OrderingInventory.absentFrom(node.disk().inspect())).isEmpty();
        cluster.assertHoldsWholeChain(node);

        node.wipe();

        awaitFiled(cluster);
        assertIntact();
    }

    /** F18. */
    @Test
    void aBadSectorOrAMissingFileCostsNeitherTheDatabaseNorAFence() {
        node.disk().files().rot(EARLY, -1);
        node.disk().files().remove(new Name(ClosedChain.KIND, 0));

        world.runUntil(() -> node.status().state() == NodeStatus.State.REFILLING);
        world.runUntil(() -> node.monitor().metric("history.files_repaired") == 2);

        assertIntact();
        assertThat(OrderingTable.FENCE.number(node.disk().inspect())).isZero();
    }

    /** B1120. */
    @Test
    void anOrdererWhoseFileWentWhileItWasStoppedIsNotVerifiedUntilItHasItAgain() {
        for (int start = 0; start < 5; start++) {
            node.crash();
            node.disk().files().remove(EARLY);
            node.start();

            world.runUntil(node::isVerified);

            assertThat(node.disk().files().durable().containsKey(EARLY)).isTrue();
            world.runFor(1000);
        }
    }

    @Test
    void orderersWhoseCopiesOfOneFileAreAllDamagedRepairThemFromEachOthersSoundParts() {
        Cluster longer = loaded(400);
        for (SimNode orderer : longer.orderers()) {
            orderer.disk().files().rot(EARLY, orderer.id().index() % 2 * 50_000);
            orderer.restart();
        }

        longer.world.runUntil(() -> longer.orderers().stream()
                .noneMatch(orderer -> orderer.disk().files().hasRot()));

        longer.awaitReady(longer.orderers());
        longer.orderers().forEach(longer::assertHoldsWholeChain);
    }

    @Test
    void anOrdererThatHasLostOnlyItsDatabaseTakesItsFilesBackWithoutItsPeers() {
        Cluster longer = loaded(400);
        SimNode survivor = longer.orderer(0);
        for (SimNode peer : longer.orderers().subList(1, 4)) {
            peer.disk().files().remove(EARLY);
            peer.restart();
        }

        survivor.rollBack(new SimDisk.Copy(List.of(), survivor.disk().copy().files()));

        longer.world.runUntil(() -> longer.orderers().stream()
                .allMatch(orderer -> orderer.disk().files().durable().containsKey(EARLY)));
        longer.awaitReady(longer.orderers());
        longer.orderers().forEach(longer::assertHoldsWholeChain);
    }

    @ParameterizedTest
    @EnumSource
    void aPowerCutAtAnyStepAndARollbackLoseNoBlock(SimFiles.Step step) {
        SimDisk.Copy older = node.disk().copy();
        node.disk().files().rot(EARLY, 0);
        for (int cut = 0; cut < 4; cut++) {
            node.disk().files().crashAt(step);
            world.runUntil(() -> !node.isUp());
            node.start();
        }
        world.runUntil(() -> !node.disk().files().hasRot());
        assertIntact();

        node.rollBack(new SimDisk.Copy(older.entries(), node.disk().copy().files()));
        assertIntact();
    }

    /** B3330. Another run with the same keys stands for a branch that a recovery gave up. */
    @Test
    void filesOfAnotherBranchThatAreRestoredWithoutTheirDatabaseAreReplaced() {
        Cluster givenUp = loaded(2, VOLUME_BLOCKS);
        var stale = givenUp.orderer(0).disk().copy().files();
        node.crash();

        node.rollBack(new SimDisk.Copy(node.disk().copy().entries(), stale));
        world.runUntil(node::isVerified);

        assertThat(node.disk().files().durable().get(EARLY)).isNotEqualTo(stale.get(EARLY));
        assertIntact();
    }

    private void assertIntact() {
        cluster.awaitReady(List.of(node));
        cluster.assertHoldsWholeChain(node);
    }

    private static Cluster loaded(int volumeBlocks) {
        return loaded(1, volumeBlocks);
    }

    private static Cluster loaded(long seed, int volumeBlocks) {
        var cluster =
                new Cluster(new SimWorld(seed, new TestGenesis(NetworkSize.SMALL).withVolumeBlocks(volumeBlocks)));
        cluster.world.allowWaitsOf(120_000);
        cluster.startLoad();
        awaitFiled(cluster);
        cluster.world.runFor(1000);
        return cluster;
    }

    private static void awaitFiled(Cluster cluster) {
        cluster.world.pollUntil(
                EARLY::toString,
                () -> cluster.orderers().stream()
                        .allMatch(orderer ->
                                FileCatalogue.FILED.has(orderer.disk().inspect(), EARLY)));
    }
}
