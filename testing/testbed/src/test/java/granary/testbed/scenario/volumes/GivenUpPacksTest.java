package granary.testbed.scenario.volumes;

import static org.assertj.core.api.Assertions.assertThat;

import granary.ordering.OrderingInventory;
import granary.protocol.chain.BlockHeader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Pruning;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.NodeStatus;
import granary.protocol.message.StorageMessage;
import granary.protocol.port.ImmutableFiles.Name;
import granary.protocol.port.Writes;
import granary.storage.pack.Packs;
import granary.storage.store.StorageTable;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.Observer;
import granary.testbed.sim.SimDisk;
import granary.testbed.sim.SimFiles;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimRecovery;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A recovery gives up volumes that the holders have packed (B3240, B3241). Two runs of one seed share a past. One goes on, and gives its holders'
 * disks to the other, whose executors have stopped. So the checkers see no saved transfer lost, and can all stay on.
 */
class GivenUpPacksTest {
    @ParameterizedTest(name = "pruning: {0}, later epoch: {1}, databases set aside: {2}")
    @CsvSource({
        "false, false, 0",
        "false, true, 1",
        "false, false, 4",
        "true, true, 0",
        "true, false, 1",
        "true, false, 4"
    })
    void allHistoryOutlivesTheRecovery(boolean prunes, boolean inLaterEpoch, int setAside) {
        var outage = new Outage(prunes, inLaterEpoch);
        outage.holders().stream()
                .limit(setAside)
                .forEach(holder -> holder.replaceDisk(holder.disk().copy().onlyFiles()));

        outage.recover();
        outage.ledger.start();

        outage.demandAllHistory();
    }

    /** Empty blocks are sealed meanwhile, so the holders jump over the base's volume, and have its pieces only in the old packs. */
    @ParameterizedTest(name = "pruning: {0}")
    @ValueSource(booleans = {false, true})
    void holdersThatComeLateLosePowerBetweenTwoFilesOfTheBasesVolume(boolean prunes) {
        var outage = new Outage(prunes, false);
        outage.recover();
        outage.world.runFor(40_000);
        outage.world
                .links()
                .drop(sent -> sent.to().isIn(Layer.STORAGE)
                        && sent.carries(ChainMessage.Blocks.class)
                        && sent.to().monitor().metric("chain_jumps") == 0);
        var replacedFirst = new Name(prunes ? Packs.MANIFESTS : Packs.PROOFS, outage.baseVolume);
        var interrupted = new HashSet<SimNode>();
        outage.world.observe(new Observer() {
            @Override
            public void fileChanged(SimNode holder, Name file) {
                if (file.equals(replacedFirst) && interrupted.add(holder)) {
                    holder.disk().files().crashAt(SimFiles.Step.AFTER_RENAME);
                }
            }
        });

        outage.ledger.start();
        outage.world.runUntil(() -> interrupted.size() > outage.world.genesis().piecesNeeded());
        outage.world.runFor(10_000);
        outage.ledger.start();
        outage.world.runUntil(() -> interrupted.size() == outage.holders().size());
        outage.ledger.start();

        outage.demandAllHistory();
    }

    /**
     * B3390. Release 0.5.0 jumped over the base's volume, restored no proof file, and kept its floor. The orderers hear of that floor only
     * afterwards, since the checkers rightly forbid what 0.5.0 had them delete.
     */
    @Test
    void holdersWhoseFloorStayedAboveTheBaseRestoreItsVolume() {
        var outage = new Outage(true, false);
        outage.recover();
        outage.world.runFor(40_000);
        var stranding = outage.world
                .links()
                .drop(sent -> sent.to().isIn(Layer.STORAGE)
                        && (sent.carries(StorageMessage.ShardPart.class)
                                || (sent.carries(ChainMessage.Blocks.class)
                                        && sent.to().monitor().metric("chain_jumps") == 0)));
        outage.ledger.start();
        outage.world.runUntil(() ->
                outage.holders().stream().allMatch(holder -> holder.monitor().metric("chain_jumps") > 0));
        outage.world.runFor(1000);
        byte[] floor = new LayoutWriter().i64(outage.baseVolume + 2).toArray();
        for (SimNode holder : outage.holders()) {
            holder.disk().writeBack();
            holder.crash();
            holder.disk().tamper(new Writes().put(StorageTable.FLOOR.first(), floor));
            assertThat(holder.disk().files().durable()).doesNotContainKey(new Name(Packs.PROOFS, outage.baseVolume));
        }
        stranding.lift();
        var deaf = outage.world
                .links()
                .drop(sent -> sent.to().isIn(Layer.ORDERING) && sent.carries(StorageMessage.ReadBack.class));

        outage.ledger.start();

        outage.packing.awaitPacked(outage.holders());
        deaf.lift();
        outage.demandAllHistory();
    }

    /** After a fork, a holder follows the chain from block 0, and has no sealed block for the recovery to rule out. */
    @ParameterizedTest(name = "back at block 0: {0}")
    @ValueSource(booleans = {false, true})
    void nothingCountsAsPrunedAboveTheBase(boolean wentBack) {
        var outage = new Outage(true, false);
        if (wentBack) {
            var writes = new Writes().delete(StorageTable.SEALED.first()).delete(StorageTable.FOLLOWED.first());
            outage.holders().forEach(holder -> holder.disk().tamper(writes));
        }
        outage.recover();
        outage.ledger.start();

        outage.world.runFor(3000);

        assertThat(outage.holders())
                .allSatisfy(holder ->
                        assertThat(holder.monitor().metric("volumes_pruned")).isLessThanOrEqualTo(outage.baseVolume));
        outage.demandAllHistory();
    }

    /** B3331. The holders' notices are withheld, so that no later floor can hide the old one. */
    @ParameterizedTest(name = "a further epoch has begun: {0}")
    @ValueSource(booleans = {false, true})
    void anOrdererThatHadPrunedAboveTheBaseComesBackWithItsDisk(boolean afterFurtherEpoch) {
        var outage = new Outage(true, false);
        outage.recover();
        outage.ledger.start().awaitReady();
        if (afterFurtherEpoch) {
            outage.ledger.replacing(List.of()).enact();
        }
        SimNode orderer = outage.ledger.ordering().getLast();
        var deaf = outage.world
                .links()
                .drop(sent -> sent.to().equals(orderer) && sent.carries(StorageMessage.ReadBack.class));
        // The checkers have never seen its blocks.
        orderer.markFaulty();

        orderer.rollBack(outage.lastOrderersDisk);
        outage.world.runFor(3000);

        assertThat(orderer.monitor().metric(NodeStatus.OLDEST_HEIGHT))
                .isLessThanOrEqualTo(outage.world.genesis().volumes().firstHeight(outage.baseVolume));
        deaf.lift();
        outage.payPastTheOldBranch();
        outage.ledger.awaitReady(List.of(orderer));
        assertThat(OrderingInventory.absentFrom(orderer.disk().inspect())).isEmpty();
    }

    /** No handover says that anything was given up. */
    @Test
    void orderersAndExecutorsGoBackToSnapshotsAndSealASecondBranch() {
        var outage = new Outage(false, false);

        outage.ledger.start();
        outage.world.runFor(15_000);
        outage.packing.payFor(1000);

        outage.demandAllHistory();
    }

    /** The database knows the new chain, and has no reason to doubt its files. */
    @Test
    void packsOfTheOldBranchThatAreRestoredBesideANewerDatabaseAreReplaced() {
        var outage = new Outage(false, false);
        SimNode node = outage.holders().getLast();
        SimDisk.Copy backup = node.disk().copy();
        outage.recover();
        outage.ledger.start();
        outage.payPastTheOldBranch();
        outage.packing.awaitSwept();

        node.rollBack(new SimDisk.Copy(node.disk().copy().entries(), backup.files()));

        outage.demandAllHistory();
    }

    /** Every node is down. The holders have packed, swept and perhaps pruned beyond the executors' last block. */
    private static final class Outage {
        final PackingLedger packing;
        final Simulation ledger;
        final SimWorld world;
        final long baseVolume;
        final long oldVolumes;
        final SimDisk.Copy lastOrderersDisk;

        Outage(boolean prunes, boolean inLaterEpoch) {
            packing = past(prunes, inLaterEpoch);
            ledger = packing.ledger;
            world = packing.world;
            baseVolume = packing.closedVolumes();
            world.nodes().forEach(SimNode::crash);

            PackingLedger lost = past(prunes, inLaterEpoch);
            lost.payFor(2000);
            lost.awaitSwept();
            if (prunes) {
                var proofs = new Name(Packs.PROOFS, baseVolume + 1);
                lost.world.pollUntil(
                        () -> "pruned proofs",
                        () -> lost.ledger.storage().stream()
                                .noneMatch(holder ->
                                        holder.disk().files().durable().containsKey(proofs)));
            }
            oldVolumes = lost.closedVolumes();
            lastOrderersDisk = lost.ledger.ordering().getLast().disk().copy();

            world.runFor(lost.world.elapsedMillis() - world.elapsedMillis());
            for (SimNode holder : lost.ledger.storage()) {
                holder.disk().writeBack();
                world.node(holder.id()).replaceDisk(holder.disk().copy());
            }
        }

        /** It ends early in a volume that already has a saved transfer. */
        private static PackingLedger past(boolean prunes, boolean inLaterEpoch) {
            var packing = new PackingLedger(
                    1, new TestGenesis(NetworkSize.SMALL).with(prunes ? Pruning.withFirst(2, 0) : Pruning.NONE));
            Simulation ledger = packing.ledger;
            ledger.checkers().chain().allowRecoveries();
            packing.world.allowWaitsOf(120_000);
            packing.payFor(1500);
            if (inLaterEpoch) {
                ledger.replacing(List.of(NodeId.ordering(0))).enact();
                ledger.awaitReady();
            }
            packing.payFor(1500);
            while (ledger.save(ledger.transfer(0, 1, 1)).height() % PackingLedger.VOLUME_BLOCKS != 2) {
                packing.world.runFor(packing.world.random().nextInt(200));
            }
            ledger.execution().forEach(executor -> executor.disk().writeBack());
            return packing;
        }

        List<SimNode> holders() {
            return ledger.storage();
        }

        void recover() {
            ledger.ordering().forEach(SimNode::wipe);
            ledger.execution().forEach(SimNode::start);
            BlockHeader opening = new SimRecovery(world, 1).carryOut(true).header();
            assertThat(world.genesis().volumes().of(opening.height())).isEqualTo(baseVolume);
        }

        void payPastTheOldBranch() {
            ledger.awaitReady();
            while (packing.closedVolumes() <= oldVolumes) {
                packing.payFor(500);
            }
        }

        /** The holders' synced bytes must give the whole chain, and executors with empty disks must be able to replay it. */
        void demandAllHistory() {
            payPastTheOldBranch();
            packing.awaitSwept();
            holders().forEach(packing::demandHistoryWith);
            long balance = ledger.balance(1);
            ledger.execution().forEach(SimNode::wipe);
            ledger.awaitReady();
            assertThat(ledger.balance(1)).isEqualTo(balance);
        }
    }
}
