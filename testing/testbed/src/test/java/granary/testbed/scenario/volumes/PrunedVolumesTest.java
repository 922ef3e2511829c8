package granary.testbed.scenario.volumes;

import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.ledger.Ledger;
import granary.member.audit.AuditReplay;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.Pruning;
import granary.protocol.genesis.Role;
import granary.protocol.message.Message;
import granary.protocol.message.NodeStatus;
import granary.protocol.message.StorageMessage;
import granary.protocol.port.ImmutableFiles.Name;
import granary.protocol.rows.ClosedChain;
import granary.protocol.state.Seal;
import granary.storage.pack.Packs;
import granary.testbed.byzantine.plan.Lie;
import granary.testbed.byzantine.plan.LieVariant;
import granary.testbed.byzantine.plan.Tactic;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.Observer;
import granary.testbed.sim.SimAdversary;
import granary.testbed.sim.SimAmendment;
import granary.testbed.sim.SimClient;
import granary.testbed.sim.SimDisk;
import granary.testbed.sim.SimFiles;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.Simulation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Holders delete their proof files and orderers their blocks, and nothing is lost. After every deletion, the simulator's checker rebuilds all
 * that anybody has pruned from the honest holders' synced packs and manifests.
 */
class PrunedVolumesTest {
    private static final Pruning AT_ONCE = Pruning.withFirst(2, 0);

    private PackingLedger packing;
    private Simulation ledger;
    private SimWorld world;

    PrunedVolumesTest() {
        packing = new PackingLedger(1, new TestGenesis(NetworkSize.SMALL).with(AT_ONCE));
        ledger = packing.ledger;
        world = packing.world;
    }

    @Test
    void anAuditAndNewExecutorsReplayALedgerThatOnlyThePacksHave() {
        orderWronglyCodedBatch();
        packing.payFor(4000);

        packing.awaitSwept();
        long volumes = awaitPruned();

        assertThat(ledger.storage())
                .allSatisfy(holder -> assertThat(lowest(holder, Packs.PROOFS)).isGreaterThanOrEqualTo(volumes));
        assertThat(ledger.ordering())
                .allSatisfy(
                        orderer -> assertThat(lowest(orderer, ClosedChain.KIND)).isGreaterThanOrEqualTo(volumes));
        new SimAdversary(world).begin(Lie.CORRUPT, ledger.storage().getFirst());
        audit();
        long balance = ledger.balance(1);
        ledger.execution().forEach(SimNode::wipe);
        ledger.awaitReady(ledger.execution());
        assertThat(ledger.balance(1)).isEqualTo(balance);
    }

    @ParameterizedTest
    @EnumSource(names = {"STORAGE", "ORDERING"})
    void aNodeThatIsWipedOrRolledBackLearnsTheFloorAndRegainsOnlyWhatItMustKeep(Layer layer) {
        SimNode node = world.nodes(layer).getLast();
        String pruned = layer == Layer.STORAGE ? Packs.PROOFS : ClosedChain.KIND;
        packing.payFor(2000);
        SimDisk.Copy backup = node.disk().copy();
        List<Supplier<SimDisk.Copy>> disks = List.of(
                () -> backup,
                () -> new SimDisk.Copy(List.of(), Map.of()),
                () -> node.disk().copy().onlyFiles(),
                () -> new SimDisk.Copy(backup.entries(), node.disk().copy().files()),
                () -> new SimDisk.Copy(node.disk().copy().entries(), backup.files()));
        for (Supplier<SimDisk.Copy> disk : disks) {
            packing.payFor(1500);
            long volumes = awaitPruned();

            node.rollBack(disk.get());

            ledger.awaitReady();
            world.pollUntil(() -> "no pruned file", () -> lowest(node, pruned) >= volumes);
            packing.demandHistoryWith(ledger.storage().getLast());
        }
        audit();
    }

    /**
     * The liars claim to have read everything back, and a third of the holders cannot write. So one honest notice is always lacking.
     * Without liars the packs can be read, and only the count of the notices holds the deletion back.
     */
    @ParameterizedTest
    @ValueSource(ints = {5, 0})
    void nothingIsDeletedUntilAQuorumHasReadItBack(int liars) {
        use(new PackingLedger(2, new TestGenesis(new NetworkSize(4, 15, 4)).with(AT_ONCE)));
        var adversary = new SimAdversary(world);
        ledger.storage().subList(0, liars).forEach(liar -> adversary.begin(Lie.CORRUPT, liar));
        List<SimNode> full = ledger.storage().subList(5, 11);
        full.forEach(holder -> holder.disk().files().setRoom(0));
        long before = packing.closedVolumes() + 1;

        packing.payFor(3000);
        world.runFor(40_000);
        assertThat(ledger.checkers().pruned().prunedVolumes()).isLessThanOrEqualTo(before);

        full.getFirst().disk().files().setRoom(Long.MAX_VALUE);
        world.runUntil(() -> ledger.checkers().pruned().prunedVolumes() > before + 2, 60_000);
        audit();
        full.forEach(holder -> holder.disk().files().setRoom(Long.MAX_VALUE));
        packing.demandHistoryWith(full.getLast());
    }

    /** The holder restarts, and later finds damage that it has no room to repair. */
    @Test
    void aHolderThatIsNotVerifiedVouchesForNothing() {
        packing.payFor(2000);
        awaitPruned();
        SimNode node = ledger.storage().getLast();
        world.observe(new Observer() {
            @Override
            public void sent(SimProcess from, Collection<? extends Peer> to, Message message) {
                if (from.equals(node) && message instanceof StorageMessage.ReadBack notice && notice.volumes() > 0) {
                    assertThat(node.isVerified()).isTrue();
                }
            }
        });
        node.restart();
        ledger.awaitReady();
        node.disk().files().setRoom(0);
        node.disk().files().rot(new Name(Packs.PACK, node.monitor().metric("volumes_pruned")), 0);
        world.runFor(30_000);
        assertThat(node.isVerified()).isFalse();
    }

    @Test
    void historyIsKeptForAsLongAsTheCharterSays() {
        use(new PackingLedger(3, new TestGenesis(NetworkSize.SMALL).with(Pruning.withFirst(2, 100))));
        packing.payFor(3000);
        world.runFor(90_000);
        assertThat(ledger.checkers().pruned().prunedVolumes()).isZero();
        world.runUntil(() -> ledger.checkers().pruned().prunedVolumes() > 0, 60_000);
    }

    /** B3391. Nobody answers for the first volumes, as for those that a recovery has given up. */
    @Test
    void aReadThatNeverEndsHoldsUpPruningOnlyUntilTheNextEpoch() {
        packing.payFor(2000);
        long lastHeight = world.genesis().volumes().lastHeight(packing.awaitPacked(ledger.storage()) - 1);
        world.links()
                .drop(sent ->
                        sent.message() instanceof StorageMessage.ShardRequest asked && asked.height() <= lastHeight);
        world.runFor(60_000);
        assertThat(ledger.checkers().pruned().prunedVolumes()).isZero();

        ledger.replacing(List.of()).enact();

        awaitPruned();
    }

    /** Every holder says that it has read back volumes that are a moment old. */
    @Test
    void anOrdererJudgesTheAgeItself() {
        use(new PackingLedger(3, new TestGenesis(NetworkSize.SMALL).with(Pruning.withFirst(2, 1000))));
        packing.payFor(3000);
        world.links()
                .rewrite(sent -> sent.to().isIn(Layer.ORDERING) && sent.carries(StorageMessage.ReadBack.class)
                        ? new StorageMessage.ReadBack(2, 2)
                        : sent.message());
        world.runFor(20_000);
        assertThat(ledger.ordering()).allMatch(orderer -> orderer.monitor().metric(NodeStatus.OLDEST_HEIGHT) == 1);
    }

    /** It follows the chain all the while, so it has no reason to jump. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHolderThatLacksPiecesWhosePathsAreGoneRepairsTheirVolumes(boolean pruningEnds) {
        SimNode node = ledger.storage().stream()
                .filter(holder -> !world.genesis().dispersers().contains(holder.id()))
                .findFirst()
                .orElse(ledger.storage().getLast());
        // Until the end it hears no notice, by which it would learn that it is too late.
        SimNetwork.Rule deaf =
                world.links().drop(sent -> sent.to().equals(node) && sent.carries(StorageMessage.ReadBack.class));
        SimNetwork.Rule starved = world.links()
                .drop(sent -> sent.to().equals(node)
                        && !sent.from().equals(node)
                        && (sent.carries(StorageMessage.Store.class)
                                || sent.carries(StorageMessage.Forwarded.class)
                                || sent.carries(StorageMessage.PiecesAnswer.class)));
        packing.payFor(2000);
        long volumes = packing.closedVolumes();
        List<SimNode> others =
                ledger.storage().stream().filter(holder -> !holder.equals(node)).toList();
        world.runUntil(
                () -> others.stream()
                        .allMatch(holder -> lowest(holder, Packs.PROOFS) > volumes
                                && holder.monitor().metric("proof_files_deleted") > 0),
                120_000);
        if (pruningEnds) {
            ledger.replacing(List.of())
                    .change(terms -> terms.withPruning(Pruning.NONE))
                    .enact();
        }
        others.forEach(SimNode::restart);

        starved.lift();
        deaf.lift();

        packing.demandHistoryWith(node);
    }

    @Test
    void anOldLedgerIsPrunedAndThenOutlivesAllItsHoldersAndOrderers() {
        use(new PackingLedger(4, NetworkSize.SMALL));
        orderWronglyCodedBatch();
        packing.payFor(3000);
        world.runFor(30_000);
        assertThat(ledger.checkers().pruned().prunedVolumes()).isZero();

        ledger.replacing(List.of()).change(terms -> terms.withPruning(AT_ONCE)).enact();
        packing.payFor(1000);
        long volumes = awaitPruned();
        SimAmendment all = ledger.replacing(Stream.concat(ledger.storage().stream(), ledger.ordering().stream())
                        .map(SimNode::id)
                        .toList())
                .enact();
        world.runUntil(
                () -> all.leavers().stream().allMatch(leaver -> leaver.role() == Role.RETIRED || !leaver.isUp()),
                120_000);
        packing.payFor(1000);

        ledger.checkers().pruned().rebuildFirst(awaitPruned());
        assertThat(ledger.storage())
                .allSatisfy(holder -> assertThat(lowest(holder, Packs.PROOFS)).isGreaterThanOrEqualTo(volumes));
        audit();
    }

    /** B3150. The chain is too young for a jump, so the newcomers fetch every piece, and lack only their shares of the blocks. */
    @Test
    void leaversStayUntilTheNewcomersHavePackedWhatMayBePruned() {
        packing.payFor(2000);
        SimAmendment all = ledger.replacing(
                        ledger.storage().stream().map(SimNode::id).toList())
                .begin();
        all.newcomers().forEach(newcomer -> newcomer.disk().files().setRoom(0));
        world.runUntil(all::isEnacted);

        assertThat(world.reaches(
                        () -> all.leavers().stream().anyMatch(leaver -> leaver.role() == Role.RETIRED), 45_000))
                .isFalse();

        all.newcomers().forEach(newcomer -> newcomer.disk().files().setRoom(Long.MAX_VALUE));
        world.runUntil(() -> all.leavers().stream().allMatch(leaver -> leaver.role() == Role.RETIRED), 120_000);
        ledger.checkers().pruned().rebuildFirst(awaitPruned());
    }

    /** B3150. Holders that are wiped in turn would otherwise lose every share of the blocks. */
    @Test
    void aWipedHolderIsNotVerifiedUntilItHasPackedWhatMayBePruned() {
        packing.payFor(2000);
        SimNode node = ledger.storage().getLast();
        node.wipe();
        node.disk().files().setRoom(0);

        assertThat(world.reaches(node::isVerified, 60_000)).isFalse();

        long volumes = packing.closedVolumes();
        node.disk().files().setRoom(Long.MAX_VALUE);
        world.runUntil(node::isVerified, 120_000);
        assertThat(ledger.checkers().packs().hasPacked(node, volumes / 2)).isTrue();
    }

    /** B3248. */
    @Test
    void aHolderThatStopsPackingIsNotVerifiedOnceTheOthersHavePruned() {
        packing.payFor(1000);
        SimNode node = ledger.storage().getLast();
        node.disk().files().setRoom(0);
        long unpacked = packing.closedVolumes() + 1;

        world.runUntil(() -> ledger.checkers().pruned().prunedVolumes() > unpacked, 120_000);
        world.runFor(100);

        assertThat(node.isReady()).isTrue();
        assertThat(node.isVerified()).isFalse();
        node.disk().files().setRoom(Long.MAX_VALUE);
        packing.demandHistoryWith(node);
    }

    @ParameterizedTest
    @EnumSource
    void allHoldersLosePowerAtOneStepOfRepairingAPrunedVolume(SimFiles.Step step) {
        packing.payFor(2000);
        awaitPruned();
        SimNode node = ledger.storage().getLast();
        node.disk().files().at(step, () -> ledger.storage().forEach(SimNode::cutPower));
        node.disk().files().rot(new Name(Packs.MANIFESTS, 1), 0);
        world.runUntil(() -> !node.isUp());

        ledger.start();

        packing.demandHistoryWith(node);
        ledger.checkers().pruned().rebuildFirst(awaitPruned());
    }

    private void use(PackingLedger other) {
        packing = other;
        ledger = other.ledger;
        world = other.world;
    }

    private void orderWronglyCodedBatch() {
        var adversary = new SimAdversary(world);
        adversary.begin(Tactic.usual(Lie.BAD_ENCODING).with(LieVariant.PARITY_PIECE), new MemberId(2));
        world.runUntil(() -> ledger.execution().getFirst().monitor().metric("void_batches") > 0);
        adversary.end(Lie.BAD_ENCODING, new MemberId(2));
    }

    /** Waits until every holder and orderer has pruned all the volumes that have ended by now, and returns how many those are. */
    private long awaitPruned() {
        long volumes = packing.closedVolumes();
        world.runUntil(
                () -> ledger.storage().stream()
                                .allMatch(holder -> holder.monitor().metric("volumes_pruned") >= volumes
                                        && lowest(holder, Packs.PROOFS) >= volumes)
                        && ledger.ordering().stream()
                                .allMatch(orderer -> orderer.monitor().metric(NodeStatus.OLDEST_HEIGHT)
                                        > world.genesis().volumes().lastHeight(volumes - 1)),
                120_000);
        return volumes;
    }

    private static long lowest(SimNode node, String kind) {
        Name first = node.disk().files().durable().ceilingKey(new Name(kind, 0));
        return first != null && first.kind().equals(kind) ? first.number() : Long.MAX_VALUE;
    }

    /** The auditor hears nothing from any executor. */
    private void audit() {
        Seal seal = ledger.save(ledger.transfer(0, 1, 1)).receipt().seal();
        TestGenesis keys = world.keys();
        var replayed = new ArrayList<AuditReplay.Replayed>();
        SimClient<AuditReplay> auditor = world.startClient(0, host -> {
            var replay = new AuditReplay(
                    world.verifier(), host, Ledger.open(keys.genesis(), keys.accounts(), 1), replayed::add);
            replay.runTo(seal.height());
            return replay;
        });
        world.links().drop(sent -> sent.to().equals(auditor) && sent.from().isIn(Layer.EXECUTION));
        world.runUntil(() -> replayed.size() == seal.height(), 200_000);
        assertThat(replayed.getLast().attestation()).isEqualTo(seal.attestation());
        auditor.crash();
    }
}
