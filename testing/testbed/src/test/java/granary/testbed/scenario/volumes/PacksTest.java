package granary.testbed.scenario.volumes;

import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.index.ExecutionInventory;
import granary.ordering.OrderingInventory;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.NodeStatus;
import granary.protocol.message.StorageMessage;
import granary.protocol.port.Disk;
import granary.protocol.port.ImmutableFiles.Name;
import granary.protocol.port.Writes;
import granary.protocol.volume.FileScrubber;
import granary.storage.StorageInventory;
import granary.storage.pack.Packs;
import granary.storage.store.StorageTable;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.Observer;
import granary.testbed.sim.SimDisk;
import granary.testbed.sim.SimFiles;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.ledger.Simulation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Holders move closed volumes into files, and nothing is lost whatever happens on the way, or to the files afterwards. */
class PacksTest {
    private final PackingLedger packing = new PackingLedger(1, NetworkSize.SMALL);
    private final Simulation ledger = packing.ledger;
    private final SimWorld world = packing.world;
    private final SimNode node = ledger.storage().getLast();
    private final SimFiles files = node.disk().files();

    @Test
    void piecesLeaveTheDatabaseAndNewExecutorsReplayThemFromThePacks() {
        packing.payFor(3000);
        long balance = ledger.balance(1);
        world.pollUntil(
                () -> "empty databases",
                () -> ledger.storage().stream().allMatch(holder -> PackingLedger.piecesInDatabase(holder) == 0));

        ledger.execution().forEach(SimNode::wipe);

        packing.demandHistoryWith(node);
        assertThat(ledger.balance(1)).isEqualTo(balance);
        assertThat(node.monitor().metric("pieces_repaired")).isZero();
    }

    @ParameterizedTest
    @EnumSource
    void allHoldersLosePowerAtOneStepOfPacking(SimFiles.Step step) {
        for (int round = 0; round < 2; round++) {
            packing.payFor(1500);
            ledger.storage().forEach(holder -> holder.disk().files().crashAt(step));
            world.runUntil(() -> ledger.storage().stream().noneMatch(SimNode::isUp));
            ledger.start().awaitReady();
        }

        packing.demandHistoryWith(node);
        world.pollUntil(() -> "an empty database", () -> PackingLedger.piecesInDatabase(node) == 0);
        assertThat(node.monitor().metric("losses") + node.monitor().metric("volumes_repaired"))
                .isZero();
    }

    @ParameterizedTest
    @EnumSource
    void aHolderIsRolledBackOrLosesItsDatabaseOrItsFilesAtOneStep(SimFiles.Step step) {
        packing.payFor(1500);
        SimDisk.Copy backup = node.disk().copy();
        List<Supplier<SimDisk.Copy>> disks = List.of(
                () -> backup,
                () -> node.disk().copy().onlyFiles(),
                () -> new SimDisk.Copy(backup.entries(), node.disk().copy().files()),
                () -> new SimDisk.Copy(node.disk().copy().entries(), backup.files()));
        for (Supplier<SimDisk.Copy> disk : disks) {
            packing.payFor(1500);
            files.at(step, () -> node.replaceDisk(disk.get()));
            world.runUntil(() -> !node.isUp());
            node.start();

            packing.demandHistoryWith(node);
        }
    }

    @ParameterizedTest
    @CsvSource({"packs, 0", "packs, -700", "packs, -1", "proofs, 0", "proofs, -1"})
    void aBadSectorCostsTheRepairOfThatFileAlone(String kind, int offset) {
        packing.payFor(4000);
        packing.awaitPacked(List.of(node));
        Map<Name, SimFiles.Contents> before = node.disk().copy().files();
        var name = new Name(kind, 2);
        var replaced = new ArrayList<Name>();
        world.observe(new Observer() {
            @Override
            public void fileChanged(SimNode writer, Name file) {
                if (writer.equals(node) && before.containsKey(file)) {
                    replaced.add(file);
                }
            }
        });

        files.rot(name, offset);

        world.runUntil(() -> !node.isReady());
        assertThat(node.status().detail()).startsWith("lacks 1 of its volumes");
        world.runUntil(node::isReady, 1000);
        assertThat(replaced).containsExactly(name);
        assertThat(files.durable()).containsAllEntriesOf(before);
        assertThat(node.monitor().metric("pieces_repaired")).isLessThanOrEqualTo(PackingLedger.VOLUME_BLOCKS);
        assertThat(node.monitor().metric("losses")).isZero();
    }

    /** No holder has a sound pack of the volume, but the damage is in different places. */
    @Test
    void theSoundPartsOfDamagedPacksRepairEachOther() {
        packing.payFor(4000);
        packing.awaitPacked(ledger.storage());
        var name = new Name(Packs.PACK, 2);
        int length = files.durable().get(name).bytes().length();

        ledger.storage()
                .forEach(holder -> holder.disk()
                        .files()
                        .rot(name, length - 400 - 512L * holder.id().index()));

        packing.demandHistoryWith(node);
        assertThat(ledger.storage().stream()
                        .mapToLong(holder -> holder.monitor().metric("pieces_repaired"))
                        .sum())
                .isPositive();
    }

    @Test
    void aDeletedFileIsNoticedAndMadeAgain() {
        packing.payFor(3000);
        packing.awaitPacked(List.of(node));
        Map<Name, SimFiles.Contents> before = node.disk().copy().files();

        files.remove(new Name(Packs.PROOFS, 0));

        world.runUntil(() -> !node.isReady(), 2000);
        world.runUntil(node::isReady, 2000);
        assertThat(files.durable()).containsAllEntriesOf(before);
    }

    @Test
    void anotherSeatsFileRaisesTheAlarmAndIsKeptUntilItIsMovedAway() {
        packing.payFor(3000);
        packing.awaitPacked(ledger.storage());
        var name = new Name(Packs.PACK, 1);
        SimFiles.Contents own = files.durable().get(name);
        SimFiles.Contents foreign =
                ledger.storage().getFirst().disk().files().durable().get(name);
        node.markFaulty();

        files.tamper(name, foreign.bytes().array());
        world.runFor(20_000);

        assertThat(node.monitor().metric("alarm.wrong_file")).isEqualTo(1);
        assertThat(node.status().state()).isEqualTo(NodeStatus.State.REFILLING);
        assertThat(node.status().detail()).contains("volume 1 have wrong contents");
        assertThat(files.durable()).containsEntry(name, foreign);
        files.remove(name);
        world.runUntil(node::isReady, 3000);
        assertThat(files.durable()).containsEntry(name, own);
    }

    /** B1180. The scrubber goes on where it was, so it might not meet the file again for weeks. */
    @Test
    void aRestartDoesNotMakeAHolderWithAWrongFileReady() {
        packing.payFor(3000);
        packing.awaitPacked(ledger.storage());
        var name = new Name(Packs.PACK, 1);
        SimFiles.Contents foreign =
                ledger.storage().getFirst().disk().files().durable().get(name);
        node.markFaulty();
        files.tamper(name, foreign.bytes().array());
        world.runUntil(() -> node.monitor().metric("alarm.wrong_file") == 1);
        packing.payFor(1000);

        node.restart();

        assertThat(world.reaches(() -> !node.status().detail().contains("lacks 1 of its volumes"), 20_000))
                .isFalse();
        assertThat(files.durable()).containsEntry(name, foreign);
    }

    /** B1181. Every holder's pack is damaged, so the restored databases have the only copies. */
    @Test
    void aDatabaseFromBeforeTheFirstPackKeepsItsPiecesUntilThePacksHaveBeenRead() {
        ledger.storage().forEach(holder -> holder.disk().files().setRoom(0));
        packing.payFor(4000);
        byte[] catalogue = StorageTable.VOLUMES.first();
        List<List<Disk.Entry>> asOfTheLastRelease = ledger.storage().stream()
                .map(holder -> holder.disk().copy().entries().stream()
                        .filter(row -> !Arrays.equals(row.key().array(), catalogue))
                        .toList())
                .toList();
        ledger.storage().forEach(holder -> holder.disk().files().setRoom(Long.MAX_VALUE));
        world.runFor(15_000);
        packing.awaitPacked(ledger.storage());

        var name = new Name(Packs.PACK, 1);
        for (SimNode holder : ledger.storage()) {
            SimFiles own = holder.disk().files();
            for (int offset = 0; offset < own.durable().get(name).bytes().length(); offset += 512) {
                own.rot(name, offset);
            }
            holder.rollBack(new SimDisk.Copy(
                    asOfTheLastRelease.get(holder.id().index()),
                    holder.disk().copy().files()));
        }

        packing.demandHistoryWith(node);
    }

    @Test
    void aTornDraftIsNeverPublished() {
        files.tearNextDraft();

        packing.payFor(3000);

        assertThat(node.monitor().metric("packs_given_up")).isEqualTo(1);
        assertThat(files.hasRot()).isFalse();
        packing.demandHistoryWith(node);
    }

    /** Holders that had no room have all their history in the database, as after an upgrade. */
    @Test
    void aBacklogIsPackedInTheBackgroundAndDamageInItCostsOnlyThatPiece() {
        ledger.storage().forEach(holder -> holder.disk().files().setRoom(0));
        packing.payFor(6000);
        assertThat(node.status().detail()).contains("volumes left to pack", "no room");
        node.disk().rot(firstPiece().key().array());

        ledger.storage().forEach(holder -> holder.disk().files().setRoom(Long.MAX_VALUE));

        world.runUntil(() -> {
            assertThat(node.isReady()).isTrue();
            return !node.disk().hasRot();
        });
        packing.demandHistoryWith(node);
        assertThat(node.monitor().metric("pieces_repaired")).isEqualTo(1);
        assertThat(node.monitor().metric("losses")).isZero();
    }

    /** B2990. No peer answers at first, so the holder asks every seat for the damaged piece. */
    @Test
    void aHolderThatAsksItsOwnSeatForADamagedPieceKeepsItsDatabase() {
        files.setRoom(0);
        packing.payFor(6000);
        node.disk().rot(firstPiece().key().array());
        world.links()
                .drop(sent -> sent.to().equals(node)
                        && !sent.from().equals(node)
                        && sent.message() instanceof StorageMessage.PiecesAnswer);

        files.setRoom(Long.MAX_VALUE);

        assertThat(world.reaches(() -> !node.isUp(), 20_000)).isFalse();
        assertThat(node.monitor().metric("pieces.single_requests"))
                .isGreaterThanOrEqualTo(ledger.storage().size());
    }

    @Test
    void damageThatTheScrubberMeetsInABacklogCostsOnlyThatPiece() {
        files.setRoom(0);
        packing.payFor(6000);
        node.disk().rot(firstPiece().key().array());

        world.runUntil(
                () -> !node.disk().hasRot(), 20 * world.genesis().timing().batchLifetimeMillis());
        files.setRoom(Long.MAX_VALUE);
        world.runUntil(node::isUp);

        packing.demandHistoryWith(node);
        assertThat(node.monitor().metric("pieces_repaired"))
                .as("the pieces that were fetched again")
                .isEqualTo(1);
    }

    @Test
    void aPieceThatDoesNotMatchItsRootIsNeitherPublishedNorDeleted() {
        files.setRoom(0);
        packing.payFor(3000);
        Disk.Entry piece = firstPiece();
        byte[] altered = piece.value().array().clone();
        altered[altered.length - 1] ^= 1;
        node.markFaulty();
        node.disk().tamper(new Writes().put(piece.key().array(), altered));

        files.setRoom(Long.MAX_VALUE);

        world.runUntil(() -> node.monitor().metric("alarm.wrong_file") == 2);
        assertThat(files.durable()).doesNotContainKey(new Name(Packs.PACK, 0));
        assertThat(node.disk().inspect().get(piece.key().array())).isEqualTo(altered);
        assertThat(node.status().detail()).contains("did not match the chain");
    }

    /** Another run with the same keys stands for a history that a thief of the first epoch's keys has finalized and sealed. */
    @ParameterizedTest
    @ValueSource(ints = {2000, 12_000})
    void packsOfAForgedHistoryAreReplacedOnceAHandoverRulesItOut(int forgedMillis) {
        var forged = new PackingLedger(2, NetworkSize.SMALL);
        SimNode fooled = forged.ledger.storage().getLast();
        forged.payFor(forgedMillis);
        forged.awaitPacked(List.of(fooled));
        packing.payFor(6000);
        ledger.replacing(List.of(NodeId.ordering(0))).enact();
        packing.payFor(1000);

        node.rollBack(fooled.disk().copy());

        packing.demandHistoryWith(node);
    }

    @Test
    void nothingIsPackedWithoutASeal() {
        ledger.execution().forEach(SimNode::crash);
        world.runFor(30_000);

        assertThat(node.height()).isGreaterThan(2 * PackingLedger.VOLUME_BLOCKS);
        assertThat(files.durable()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewcomerHasTheSameFilesAsItsLeaver(boolean leaverIsDead) {
        packing.payFor(8000);
        packing.awaitPacked(ledger.storage());
        if (leaverIsDead) {
            node.crash();
        }

        SimNode newcomer =
                ledger.replacing(List.of(node.id())).enact().newcomers().getFirst();
        world.runUntil(() -> newcomer.membership().complete());
        packing.payFor(2000);

        packing.demandHistoryWith(newcomer);
        assertThat(newcomer.disk().files().durable()).containsAllEntriesOf(files.durable());
        assertThat(newcomer.monitor().metric("pieces_copied") == 0).isEqualTo(leaverIsDead);
    }

    /** B2061. */
    @Test
    void aPackThatCannotBeOpenedIsKeptAndHoldsUpNoOther() {
        packing.payFor(3000);
        packing.awaitPacked(List.of(node));
        var name = new Name(Packs.PACK, 1);
        SimFiles.Contents before = files.durable().get(name);

        files.setAvailable(name, false);
        files.remove(new Name(Packs.PACK, 0));
        node.restart();
        packing.awaitPacked(List.of(node));
        world.runUntil(() -> node.status().detail().contains("cannot be opened"));

        assertThat(node.isReady()).isFalse();
        files.setAvailable(name, true);
        world.runUntil(node::isReady);
        assertThat(files.durable().get(name)).isSameAs(before);
    }

    /** B2062. The scrubber is resting, and would not read the file before the holder is ready. */
    @ParameterizedTest
    @CsvSource({"packs, 0", "packs, -1", "proofs, 0"})
    void aHolderReadsItsFilesBeforeItSaysThatItIsVerified(String kind, int offset) {
        world.runFor(1_500_000);
        packing.payFor(3000);
        var name = new Name(kind, packing.awaitPacked(List.of(node)) - 1);
        node.crash();
        // Padding makes a pass of the scrubber last longer than a start.
        for (long volume = 0; volume < name.number(); volume++) {
            var padded = new Name(kind, volume);
            files.tamper(
                    padded,
                    new LayoutWriter()
                            .raw(new byte[200_000])
                            .raw(files.durable().get(padded).bytes().array())
                            .toArray());
        }
        node.markFaulty();
        node.disk().tamper(new Writes().delete(FileScrubber.PLACE_KEY.array()));
        files.rot(name, offset);

        node.start();
        world.runUntil(node::isVerified);

        assertThat(files.hasRot()).isFalse();
    }

    @Test
    void aVolumeThatCannotBeRepairedHoldsUpNoOther() {
        packing.payFor(8000);
        world.runFor(20_000);
        packing.awaitPacked(ledger.storage());
        for (SimNode holder : ledger.storage()) {
            holder.markFaulty();
            holder.disk().files().remove(new Name(Packs.PACK, 3));
            holder.restart();
        }
        var older = new Name(Packs.PACK, 1);
        files.remove(older);
        var newer = new Name(Packs.PACK, world.genesis().volumes().of(node.height()) + 1);

        assertThat(world.reaches(() -> files.durable().keySet().containsAll(List.of(older, newer)), 200_000))
                .isTrue();
        assertThat(node.isReady()).isFalse();
    }

    /** B2242. The rows are nobody's, and only make their table large. */
    @Test
    void aHolderReadsAllOfALargeDatabaseBeforeItSaysThatItIsVerified() {
        node.crash();
        var large = new byte[1 << 20];
        byte[] key = {};
        for (int row = 0; row < 300; row++) {
            key = new LayoutWriter().u8(200).i32(row).toArray();
            node.disk().tamper(new Writes().put(key, large));
        }
        node.disk().rot(key);

        node.start();

        assertThat(world.reaches(node::isVerified, 20_000)).isFalse();
    }

    /** B2068. */
    @Test
    void anInspectionNamesAnotherNodesFiles() {
        packing.payFor(3000);
        world.runFor(30_000);
        SimNode executor = ledger.execution().getLast();
        assertThat(StorageInventory.flawedFiles(node.disk().inspect())).isEmpty();
        assertThat(ExecutionInventory.flawedFiles(executor.disk().inspect(), Optional.of(world.genesis())))
                .isEmpty();
        assertThat(OrderingInventory.flawedFiles(
                        ledger.ordering().getLast().disk().inspect()))
                .isEmpty();

        copy(new Name(Packs.PACK, 1), ledger.storage().getFirst(), node);
        copy(new Name("ids", 0), ledger.execution().getFirst(), executor);
        copy(new Name("chain", 1), ledger.ordering().getFirst(), executor);
        copy(new Name("attestations", 1), ledger.execution().getFirst(), executor);

        assertThat(StorageInventory.flawedFiles(node.disk().inspect()))
                .containsExactly("file 1 of the packs is not this node's");
        assertThat(ExecutionInventory.flawedFiles(executor.disk().inspect(), Optional.of(world.genesis())))
                .containsExactly(
                        "attestations 1 is not this node's", "chain 1 is not this node's", "ids 0 is not this node's");
    }

    private Disk.Entry firstPiece() {
        return node.disk()
                .inspect()
                .scan(StorageTable.PIECES.first(), StorageTable.PIECES.end(), 1)
                .getFirst();
    }

    private static void copy(Name name, SimNode from, SimNode to) {
        to.disk()
                .files()
                .tamper(name, from.disk().files().durable().get(name).bytes().array());
    }
}
